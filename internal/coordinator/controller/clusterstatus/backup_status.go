package clusterstatus

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// maxBackupLag is the lag above which a continuous backup is a problem.
const maxBackupLag = time.Minute

func describeBackups(state *cluster.State, now time.Time) (backups []admin.ContinuousBackup) {
	for _, backup := range state.ContinuousBackups {
		backups = append(backups, admin.ContinuousBackup{
			ID: fmt.Sprintf("%x", backup.ArchiveID), Location: backup.Location, RestorableRevision: backup.RestorableRevision, LagSeconds: backup.GetLag(now).Seconds(),
		})
	}
	return backups
}

func describeStandby(state *cluster.State, now time.Time) *admin.Standby {
	standby := state.GetStandby()
	if standby == nil {
		return nil
	}
	return &admin.Standby{Revision: standby.Stored.Revision, LagSeconds: max(now.Sub(standby.Stored.Time), 0).Seconds()}
}

// listBackupProblems is advisory, because the stop of a node loses nothing.
func listBackupProblems(state *cluster.State, now time.Time) (problems []admin.Problem) {
	for _, backup := range state.ContinuousBackups {
		if lag := backup.GetLag(now); lag > maxBackupLag {
			problems = append(problems, admin.Problem{IsAdvisory: true, Description: fmt.Sprintf(
				"the continuous backup to %q lacks the last %v; read the output of its command, or run `kshard cancel --backup %x` if it is retired",
				backup.Location, lag.Round(time.Second), backup.ArchiveID)})
		}
	}
	return problems
}

func describeIngestProblem(state *cluster.State) admin.Problem {
	if state.GetStandby() != nil {
		// Its nodes may be restarted and upgraded like those of any cluster.
		return admin.Problem{IsAdvisory: true, Description: "the cluster is a standby, so gateways refuse clients until `kshard restore --promote`"}
	}
	return admin.Problem{Description: "a restore or an import has not finished, so gateways refuse clients"}
}
