package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestBackupFromBeforeTwoRestoresContinuesAboveThem(t *testing.T) {
	harness.SkipOnEtcd(t)
	t.Parallel()
	directory, lastRevision := t.TempDir(), int64(0)
	for _, step := range []struct{ source, output string }{{"", "first"}, {"first", "second"}, {"second", "third"}, {"first", "fourth"}} {
		cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1, GatewayCount: 1})
		if step.source != "" {
			cluster.RequireSubcommand(t, "restore", filepath.Join(directory, step.source))
		}
		response, err := harness.NewClient(t, cluster.Endpoints).Put(harness.NewContext(t), "/registry/pods/default/a", step.output)
		require.NoError(t, err)
		require.Greater(t, response.Header.Revision, lastRevision, "the %s cluster", step.output)
		lastRevision = response.Header.Revision
		cluster.RequireSubcommand(t, "backup", filepath.Join(directory, step.output))
		cluster.Crash(t)
	}
}
