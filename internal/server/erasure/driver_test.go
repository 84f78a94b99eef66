package erasure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

func TestCompactionDelayNamesItsCause(t *testing.T) {
	reportTime := time.Unix(1000, 0)
	state := &cluster.State{ContinuousBackups: []cluster.ContinuousBackup{{ArchiveID: 0xab, Location: "archive", HeldRevision: 50, ReportUnixTime: reportTime.Unix()}}}

	step, err := describeCompactionDelay(state, 50, reportTime.Add(time.Hour))
	require.NoError(t, err, "a stopped backup that does not need the erased history")
	require.Contains(t, step, "min_retention")

	step, err = describeCompactionDelay(state, 51, reportTime.Add(backupTimeout))
	require.NoError(t, err)
	require.Contains(t, step, `the continuous backup to "archive"`)

	_, err = describeCompactionDelay(state, 51, reportTime.Add(backupTimeout+time.Second))
	require.ErrorContains(t, err, "kshard cancel --backup ab")

	_, err = describeCompactionDelay(&cluster.State{IsIngesting: true}, 51, reportTime)
	require.ErrorContains(t, err, "during a restore or an import")
}
