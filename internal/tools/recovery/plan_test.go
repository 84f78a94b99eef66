package recovery

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

var lowerSpans, upperSpans, allSpans = []keyspace.Span{{End: "m"}}, []keyspace.Span{{Start: "m"}}, []keyspace.Span{{}}

var planTime = time.Date(2027, time.January, 9, 0, 0, 0, 0, time.UTC)

// buildInput returns an empty coordinator 1, and a storage node 2 with the only replica of each shard.
func buildInput(summaries ...replica.Summary) ([]Report, Options) {
	reports := []Report{{Node: 1, Disk: 1}, {Node: 2, Disk: 2, ClusterID: 7, FormatVersion: codec.Version5}}
	for index, summary := range summaries {
		id := domain.NewReplicaID(uint32(index+1), 2)
		summary.StoredSpans = append(summary.StoredSpans, summary.OwnedSpans...)
		log := wire.ReplicaLog{ID: id, LastIndex: 5, LastTerm: 2, Voters: []domain.ReplicaID{id}}
		reports[1].Replicas = append(reports[1].Replicas, Replica{Shard: domain.ShardID(index + 1), Log: log, Summary: summary})
	}
	nodes := []cluster.Node{{ID: 1, Roles: []cluster.Role{cluster.RoleCoordinator}}, {ID: 2, Roles: []cluster.Role{cluster.RoleStorage}}}
	return reports, Options{Nodes: nodes, Settings: cluster.Settings{ReplicaCount: 1}, ClusterID: 9, Time: planTime}
}

func TestMovingKeysStayWithTheirLastOwner(t *testing.T) {
	moving, released := replica.Summary{OwnedSpans: allSpans, LastMove: 3, IsMoving: true}, replica.Summary{OwnedSpans: lowerSpans, LastMove: 3}
	copied := replica.Summary{StoredSpans: upperSpans, LastMove: 3, IsMoving: true}
	for name, test := range map[string]struct {
		destination, source replica.Summary
		expected            domain.ShardID
	}{
		"before the decision":          {copied, moving, 2},
		"released, but not activated":  {copied, released, 1},
		"activated, but not released":  {replica.Summary{OwnedSpans: upperSpans, LastMove: 3}, moving, 1},
		"in the destination's next":    {replica.Summary{OwnedSpans: upperSpans, LastMove: 4, IsMoving: true}, moving, 1},
		"with a source that missed it": {replica.Summary{OwnedSpans: upperSpans, LastMove: 3}, replica.Summary{OwnedSpans: allSpans, LastMove: 2}, 1},
	} {
		plan, err := BuildPlan(buildInput(test.destination, test.source))
		require.NoError(t, err, name)
		require.Equal(t, test.expected, findDataSource(plan, upperSpans[0]), name)
	}
}

func TestReplacedShardYieldsToItsSuccessor(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans, LastMove: 9}, replica.Summary{OwnedSpans: allSpans})
	reports[1].Recoveries = []cluster.Recovery{{Shard: 1, Successor: 2, Revision: 1 << 40}}
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.Equal(t, allSpans, plan.State.ListShardSpans(2))
	require.Greater(t, plan.State.Sequencer.Base, domain.Revision(1<<40))
}

func TestKeysWithoutAReplicaAreReportedAsLost(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: lowerSpans, IsMoving: true})
	rules := []cluster.PlacementRule{{Prefix: "a", Shards: []domain.ShardID{1}}, {Prefix: "z", Shards: []domain.ShardID{2}}}
	reports[0].Catalog = &cluster.State{Version: 1, LastShardID: 2, Settings: options.Settings, Rules: rules}
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.Equal(t, upperSpans, plan.State.FindShard(plan.State.Routing.FindRoute("z").Shard).InitialSpans)
	require.True(t, plan.State.IsRestoringKey("z"))
	require.False(t, plan.State.IsRestoringKey("a"))
	require.Contains(t, strings.Join(plan.Losses, "\n"), `LOST: all keys in [["m", "")]`)
	require.Equal(t, []cluster.PlacementRule{{Prefix: "a", Shards: []domain.ShardID{3}}}, plan.State.Rules)
}

func TestInconsistentReportsAreRefused(t *testing.T) {
	for expected, edit := range map[string]func([]Report) []Report{
		"node 1 has no report":       func(r []Report) []Report { return r[1:] },
		"node 2 has several reports": func(r []Report) []Report { return append(r, r[1]) },
		"not in the cluster file":    func(r []Report) []Report { return append(r, Report{Node: 3, Disk: 3}) },
		"node 1 to cluster 8":        func(r []Report) []Report { r[0].ClusterID = 8; return r },
		`key_prefix "/other"`:        func(r []Report) []Report { r[0].KeyPrefix = "/other"; return r },
		"no report has a replica":    func(r []Report) []Report { r[1].Replicas = nil; return r },
	} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
		_, err := BuildPlan(edit(reports), options)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzPlanRoutesEveryKey(f *testing.F) {
	seed, options := buildInput(replica.Summary{OwnedSpans: lowerSpans}, replica.Summary{StoredSpans: upperSpans, IsMoving: true})
	f.Add(encodeJSON(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var reports []Report
		_ = json.Unmarshal(data, &reports) // A partial result is an input too.
		plan, err := BuildPlan(reports, options)
		for index := 0; err == nil && index < len(plan.State.Routing); index++ {
			require.NotZero(t, plan.State.Routing[index].Shard)
			require.NotNil(t, plan.State.FindShard(plan.State.Routing[index].Shard))
		}
	})
}

func TestMoveWithoutItsOtherShardIsReportedAsALoss(t *testing.T) {
	const expected = "which move 3 was transferring"
	source := replica.Summary{OwnedSpans: allSpans, LastMove: 3, IsMoving: true}
	destination := replica.Summary{StoredSpans: allSpans, LastMove: 3, IsMoving: true}
	for _, summaries := range [][]replica.Summary{{source}, {destination}, {source, destination}} {
		plan, err := BuildPlan(buildInput(summaries...))
		require.NoError(t, err)
		require.Equal(t, len(summaries) == 1, strings.Contains(strings.Join(plan.Losses, "\n"), expected), plan.Losses)
	}
}

func TestFinishedFillStaysFinished(t *testing.T) {
	for _, staleIndex := range []int{0, 1} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
		for index := range reports {
			reports[index].Recoveries = []cluster.Recovery{{Shard: 5, Successor: 1, Spans: allSpans, IsRestoring: index == staleIndex}}
		}
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err)
		require.False(t, plan.State.IsRestoringKey("a"))
	}
}

// No node has stored the end of the fill.
func TestOnlyASealedFillIsFinished(t *testing.T) {
	for expectedText, sealedSpans := range map[string][]keyspace.Span{"has written all its objects": allSpans, "stay refused until you run `kshard recover shard 5`": lowerSpans} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans, SealedSpans: sealedSpans})
		reports[1].Recoveries = []cluster.Recovery{{Shard: 5, Successor: 1, Spans: allSpans, IsRestoring: true}}
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err)
		require.Equal(t, slices.Equal(sealedSpans, lowerSpans), plan.State.IsRestoringKey("a"))
		require.Contains(t, strings.Join(plan.Actions, "\n"), expectedText)
	}
}

func TestOldDiskCountsTowardNoMajority(t *testing.T) {
	for name, test := range map[string]struct {
		isSuspect         bool
		witnessedSequence uint64
		expectsLoss       bool
	}{"current": {false, 8, false}, "copied": {true, 8, true}, "rolled back": {false, 9, true}} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
		log := &reports[1].Replicas[0].Log
		log.Voters = append(log.Voters, domain.NewReplicaID(2, 3), domain.NewReplicaID(3, 4))
		second := reports[1].Replicas[0]
		second.Log.ID, second.IsSuspect = log.Voters[1], test.isSuspect
		reports = append(reports, Report{Node: 3, Disk: 3, Sequence: 8, ClusterID: 7, Replicas: []Replica{second}})
		reports[1].WitnessedSequences = map[domain.DiskID]uint64{3: test.witnessedSequence}
		for _, id := range []domain.NodeID{3, 4} {
			options.Nodes = append(options.Nodes, cluster.Node{ID: id, Roles: []cluster.Role{cluster.RoleStorage}})
		}
		plan, err := BuildPlan(append(reports, Report{Node: 4, Disk: 4}), options)
		require.NoError(t, err, name)
		require.Equal(t, test.expectsLoss, plan.MayLoseKeys, name)
	}
}

func TestUnfinishedIngestStaysClosedToClients(t *testing.T) {
	for _, isIngesting := range []bool{true, false} {
		plan, err := BuildPlan(buildInput(
			replica.Summary{OwnedSpans: lowerSpans, IngestID: 4, IsIngesting: true}, replica.Summary{OwnedSpans: upperSpans, IngestID: 4, IsIngesting: isIngesting}))
		require.NoError(t, err)
		require.Equal(t, isIngesting, plan.State.IsIngesting)
	}
}

func TestUnfinishedIngestWithoutAMajorityStaysClosedToClients(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans, IngestID: 4, IsIngesting: true})
	log := &reports[1].Replicas[0].Log
	log.Voters = append(log.Voters, domain.NewReplicaID(2, 3))
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.True(t, plan.State.IsIngesting)
}

func TestRepeatedIngestThatNoShardHasSeenStaysClosedToClients(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans, LastMove: 1, IngestID: 4, IsIngesting: true})
	reports[0].Catalog = &cluster.State{Version: 9, Settings: options.Settings, IngestID: 5, IsIngesting: true}
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.True(t, plan.State.IsIngesting)
}

func TestRolledBackDiskWithTheLongestLogIsTheSource(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
	log := &reports[1].Replicas[0].Log
	log.Voters = append(log.Voters, domain.NewReplicaID(2, 3))
	longest := reports[1].Replicas[0]
	longest.Log.ID, longest.Log.LastIndex = log.Voters[1], log.LastIndex+1
	reports[1].WitnessedSequences = map[domain.DiskID]uint64{3: 9}
	options.Nodes = append(options.Nodes, cluster.Node{ID: 3, Roles: []cluster.Role{cluster.RoleStorage}})
	plan, err := BuildPlan(append(reports, Report{Node: 3, Disk: 3, Sequence: 8, ClusterID: 7, Replicas: []Replica{longest}}), options)
	require.NoError(t, err)
	require.Equal(t, longest.Log.ID, plan.State.FindRecovery(1).Source)
	require.Negative(t, wire.CompareLogs(longest.Log, plan.RequiredLogs[1]), "an election could change the source's log")
}

// buildRollbackInput adds two replicas to the shard. That of node 4 is on a rolled-back disk, and ends at lastIndex.
func buildRollbackInput(lastIndex uint64) ([]Report, Options) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
	log := &reports[1].Replicas[0].Log
	log.Voters = append(log.Voters, domain.NewReplicaID(2, 3), domain.NewReplicaID(3, 4))
	for _, voter := range log.Voters[1:] {
		node, copied := voter.GetNode(), reports[1].Replicas[0]
		copied.Log.ID = voter
		reports = append(reports, Report{Node: node, Disk: domain.DiskID(node), Sequence: 8, ClusterID: 7, Replicas: []Replica{copied}})
		options.Nodes = append(options.Nodes, cluster.Node{ID: node, Roles: []cluster.Role{cluster.RoleStorage}})
	}
	reports[0].WitnessedSequences, reports[3].Replicas[0].Log.LastIndex = map[domain.DiskID]uint64{4: 9}, lastIndex
	return reports, options
}

func TestIntactMajorityContinuesWithoutARolledBackDisk(t *testing.T) {
	plan, err := BuildPlan(buildRollbackInput(5))
	require.NoError(t, err)
	require.Empty(t, plan.State.Recoveries)
}

func TestSuccessorHasAMajorityWithoutRefusedDisks(t *testing.T) {
	for spareCount, expectedNodes := range [][]domain.NodeID{nil, {2, 3, 5}, {2, 5, 6}} {
		reports, options := buildRollbackInput(4)
		reports[0].WitnessedSequences[3] = 9
		for node := domain.NodeID(5); int(node) < 5+spareCount; node++ {
			reports = append(reports, Report{Node: node, Disk: domain.DiskID(node)})
			options.Nodes = append(options.Nodes, cluster.Node{ID: node, Roles: []cluster.Role{cluster.RoleStorage}})
		}
		plan, err := BuildPlan(reports, options)
		if expectedNodes == nil {
			require.ErrorContains(t, err, "node 3 has a rolled-back disk")
			continue
		}
		require.NoError(t, err)
		var nodes []domain.NodeID
		for _, founder := range plan.State.FindShard(2).Founders {
			nodes = append(nodes, founder.GetNode())
		}
		require.ElementsMatch(t, expectedNodes, nodes)
	}
}

// Nodes 2 and 4 have acknowledged entry 6, and only the lost coordinators have the LSN of node 4.
func TestUnwitnessedRollbackCannotOutvoteTheLongestLog(t *testing.T) {
	reports, options := buildRollbackInput(5)
	reports[0].WitnessedSequences, reports[1].Replicas[0].Log.LastIndex = nil, 6
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.Equal(t, reports[1].Replicas[0].Log, plan.RequiredLogs[1])
	require.Empty(t, plan.State.Recoveries, "a successor needs the space of a second copy")
	require.Contains(t, strings.Join(plan.Actions, "\n"), "disks of nodes [2 3 4] are current")

	reports[2].Replicas[0].IsCurrent, reports[3].Replicas[0].IsCurrent = true, true
	plan, err = BuildPlan(reports, options)
	require.NoError(t, err)
	require.Empty(t, plan.RequiredLogs)
	require.NotContains(t, strings.Join(plan.Actions, "\n"), "are current")
}

func TestLossOfTheRequiredLogIsReported(t *testing.T) {
	for _, lastIndex := range []uint64{5, 6} {
		reports, options := buildRollbackInput(5)
		reports[0].WitnessedSequences, reports[1].Replicas[0].Log.LastIndex = nil, lastIndex
		for _, report := range reports[1:] {
			report.Replicas[0].RequiredLog = wire.ReplicaLog{LastIndex: 6, LastTerm: 2}
		}
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err)
		require.Equal(t, lastIndex == 5, plan.MayLoseKeys)
	}
}

func TestRepeatedPlanAcceptsNoNeedlessRollback(t *testing.T) {
	reports, options := buildRollbackInput(5)
	reports[1].PlannedClusterID = 8
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.Empty(t, plan.State.Recoveries)
	require.Contains(t, plan.RefusedRollbacks, reports[3].Disk)
}

func TestPlanKeepsTheActiveFormatVersion(t *testing.T) {
	for active, expected := range map[codec.Version]codec.Version{codec.Version3: codec.Version5, codec.Version4: codec.Version5, codec.Version6: codec.Version6, codec.Version5: codec.Version5} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
		reports[1].FormatVersion = active
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err)
		require.Equal(t, expected, plan.State.FormatVersion)
		require.LessOrEqual(t, codec.FindJSONVersion(plan.State), expected)
		require.Equal(t, active != expected, strings.Contains(strings.Join(plan.Actions, "\n"), "becomes active"))
	}
}

func TestRepeatedPlanStillKnowsOfARollback(t *testing.T) {
	reports, options := buildRollbackInput(6)
	disk := Disk{Node: 1, Time: planTime, FS: vfs.NewMem(), Directory: "data", Random: rand.New(rand.NewPCG(1, 1))}
	require.NoError(t, disk.FS.MkdirAll(disk.Directory, 0o700))
	for round := range 3 {
		report, err := InspectDisk(disk)
		require.NoError(t, err)
		if round == 0 {
			report.WitnessedSequences = reports[0].WitnessedSequences
		}
		disk.Time = disk.Time.Add(cluster.FloorDelay)
		reports[0], options.Time = report, disk.Time
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err)
		require.NotNil(t, plan.State.FindRecovery(1), "round %d", round)
		require.NoError(t, ApplyPlan(disk, plan))
		reports[1].Replicas[0].Log.LastIndex++ // A corrected report makes the disk unnecessary.
	}
}

func TestBootRecordShowsTheAgeOfAnInspectedDisk(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
	disk := Disk{Node: 1, Time: planTime, FS: vfs.NewMem(), Directory: "data", Random: rand.New(rand.NewPCG(1, 1)), BootRecord: &world.BootRecord{}}
	require.NoError(t, disk.FS.MkdirAll(disk.Directory, 0o700))
	inspectDisk := func() Report {
		report, err := InspectDisk(disk)
		require.NoError(t, err)
		return report
	}
	reports[0] = inspectDisk()
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.NoError(t, ApplyPlan(disk, plan))
	unverified := inspectDisk().Replicas[0]
	require.False(t, unverified.IsSuspect || unverified.IsCurrent)
	require.NoError(t, disk.BootRecord.WriteSequence(reports[0].Disk, reports[0].Sequence+1))
	require.True(t, inspectDisk().Replicas[0].IsSuspect)
}

func TestClusterIDOfAPlanShowsTheRecovery(t *testing.T) {
	reports, options := buildInput(replica.Summary{OwnedSpans: allSpans})
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.True(t, cluster.IsReplacedCluster(reports[1].ClusterID, plan.State.ClusterID))
}

func TestNewCoordinatorRefusesARolledBackDisk(t *testing.T) {
	reports, options := buildRollbackInput(5)
	reports[1].WitnessedSequences = reports[0].WitnessedSequences
	disk := Disk{Node: 1, Time: planTime, FS: vfs.NewMem(), Directory: "data", Random: rand.New(rand.NewPCG(1, 1))}
	require.NoError(t, disk.FS.MkdirAll(disk.Directory, 0o700))
	var err error
	reports[0], err = InspectDisk(disk)
	require.NoError(t, err)
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	require.NoError(t, ApplyPlan(disk, plan))
	reports[0], err = InspectDisk(disk)
	require.NoError(t, err)
	require.True(t, isRolledBack(reports[3], reports[:1]))
}

func TestSuspectReplicaWithTheRequiredLogFoundsASuccessorIfAVoterIsLost(t *testing.T) {
	for _, hasLostVoter := range []bool{false, true} {
		reports, options := buildRollbackInput(5)
		suspect, intact := &reports[1].Replicas[0], reports[2].Replicas[0]
		reports[0].WitnessedSequences, suspect.Log.LastIndex, suspect.IsSuspect = nil, 6, true
		if hasLostVoter {
			intact.Log.ID = domain.NewReplicaID(4, 5)
			reports = append(reports, Report{Node: 5, Disk: 5, ClusterID: 7, Replicas: []Replica{intact}}, Report{Node: 6, Disk: 6})
			for _, report := range reports[4:] {
				options.Nodes = append(options.Nodes, cluster.Node{ID: report.Node, Roles: []cluster.Role{cluster.RoleStorage}})
			}
			for _, report := range reports[1:5] {
				report.Replicas[0].Log.Voters = append(slices.Clone(intact.Log.Voters), intact.Log.ID, domain.NewReplicaID(5, 6))
			}
		}
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err)
		require.False(t, plan.MayLoseKeys)
		require.Equal(t, hasLostVoter, plan.State.FindRecovery(1) != nil)
		if hasLostVoter {
			require.Equal(t, suspect.Log.ID, plan.State.FindRecovery(1).Source)
		}
	}
}
