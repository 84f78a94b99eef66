package process

import "github.com/rovana-cloud/kshard/internal/base/cluster"

// warnOfIgnoredSettings logs each setting of the cluster file that applies only at creation and
// differs from the cluster's.
func (p *process) warnOfIgnoredSettings(actual cluster.Settings) {
	configured := p.options.File.GetInitialSettings()
	for _, setting := range []struct {
		name, command      string
		configured, actual any
	}{
		{"min_retention", "kshard settings", configured.MinRetention, actual.MinRetention},
		{"max_history_age", "kshard settings", configured.MaxHistoryAge, actual.MaxHistoryAge},
		{"replicas", "kshard settings", configured.ReplicaCount, actual.ReplicaCount},
		{"balancer", "kshard balancer", configured.IsBalancerEnabled, actual.IsBalancerEnabled},
	} {
		if setting.configured != setting.actual {
			p.logger.Warn("the cluster file's value is ignored after creation; run `"+setting.command+"` or correct the file",
				"setting", setting.name, "file_value", setting.configured, "cluster_value", setting.actual)
		}
	}
}
