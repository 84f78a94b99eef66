package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/replica"
)

func TestPlanKeepsTheMonitoringOfBackups(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
	backups := []cluster.ContinuousBackup{{ArchiveID: 1, HeldRevision: 5, RestorableRevision: 5, ReportUnixTime: 100}}
	reports[0].Catalog = &cluster.State{
		ClusterID: 7, Version: 1, FormatVersion: codec.Version6, KeyPrefix: options.KeyPrefix, Settings: options.Settings, ContinuousBackups: backups, LastBackupUnixTime: 90,
	}
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.Equal(t, backups, plan.State.ContinuousBackups)
	require.EqualValues(t, 90, plan.State.LastBackupUnixTime)
}
