package recovery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/replica"
)

func TestPlanRefusesAClockBehindItsReports(t *testing.T) {
	laterTime := planTime.Add(time.Minute)
	laterRevision := cluster.ComputeClockRevision(laterTime)
	for name, edit := range map[string]func(*Report){
		"inspection time":   func(r *Report) { r.Time = laterTime },
		"replica":           func(r *Report) { r.Replicas[0].LastRevision = laterRevision },
		"earlier plan":      func(r *Report) { r.PlannedRevision = laterRevision },
		"shard recovery":    func(r *Report) { r.Recoveries = []cluster.Recovery{{Shard: 5, Revision: laterRevision}} },
		"replacing cluster": func(r *Report) { r.ReplacingClusterID = cluster.DeriveClusterID(r.ClusterID, 1, laterTime) },
		"ceiling": func(r *Report) {
			r.Catalog = &cluster.State{Version: 1, Sequencer: cluster.Sequencer{Ceiling: laterRevision}}
		},
	} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
		edit(&reports[1])
		_, err := BuildPlan(reports, options)
		require.ErrorContains(t, err, "Correct the clocks", name)
		options.MinRevision = laterRevision
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err, name)
		require.Greater(t, plan.State.CompactRevision, laterRevision+1, "a watch from the next revision must expire")
		require.True(t, cluster.IsReplacedCluster(max(reports[1].ClusterID, reports[1].ReplacingClusterID), plan.State.ClusterID), name)
	}
}

// The surviving replica stores no revision of an earlier recovered cluster.
func TestSecondRecoveryReusesNoRevisionOfTheFirst(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
	disk := Disk{Node: 1, Time: planTime.Add(-time.Minute), FS: vfs.NewMem(), Directory: "data", Random: rand.New(rand.NewPCG(1, 1))}
	require.NoError(t, disk.FS.MkdirAll(disk.Directory, 0o700))
	buildPlan := func(now time.Time) (plan *Plan, err error) {
		reports[0], err = InspectDisk(disk)
		require.NoError(t, err)
		reports[0].Catalog, options.Time = nil, now // No replica of the catalog survives.
		return BuildPlan(reports, options)
	}
	first, err := buildPlan(planTime)
	require.NoError(t, err)
	require.ErrorContains(t, ApplyPlan(disk, first), "but the plan shows")

	disk.Time = planTime
	repeated, err := buildPlan(planTime.Add(time.Hour))
	require.NoError(t, err)
	require.Equal(t, first.Confirmation, repeated.Confirmation)
	require.NoError(t, ApplyPlan(disk, first))

	_, err = buildPlan(planTime)
	require.ErrorContains(t, err, "the data has reached revision")
	second, err := buildPlan(planTime.Add(cluster.FloorDelay))
	require.NoError(t, err)
	require.Greater(t, second.State.Sequencer.Base, first.State.Sequencer.Ceiling)
}
