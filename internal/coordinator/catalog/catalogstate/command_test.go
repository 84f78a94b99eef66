package catalogstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

var (
	podSpan   = keyspace.NewPrefixSpan("/registry/pods/")
	eventSpan = keyspace.NewPrefixSpan("/registry/events/")
)

func newNode(id domain.NodeID, role cluster.Role) cluster.Node {
	return cluster.Node{ID: id, Roles: []cluster.Role{role}, Disk: domain.DiskID(id)}
}

// newPinCommand pins span to shard, which makes its bounds route boundaries.
func newPinCommand(span keyspace.Span, shard domain.ShardID) ReplaceRules {
	return ReplaceRules{Span: span, Rules: []cluster.PlacementRule{{Prefix: span.Start, End: span.End, Shards: []domain.ShardID{shard}}}}
}

// listSetupCommands founds a cluster with coordinator 1, storage nodes 2 to 4, and shards 1 to 3
// on nodes 2 and 3. Shard 1 owns all keys.
func listSetupCommands() []Command {
	return []Command{
		BootstrapCluster{ClusterID: 7, Settings: cluster.NewDefaultSettings(), Coordinators: []cluster.Node{newNode(1, cluster.RoleCoordinator)}},
		RegisterNode{newNode(4, cluster.RoleStorage)}, RegisterNode{newNode(2, cluster.RoleStorage)}, RegisterNode{newNode(3, cluster.RoleStorage)},
		AddShards{FirstID: 1, Nodes: [][]domain.NodeID{{2, 3}, {2, 3}, {2, 3}}},
	}
}

// applyChecked applies command and verifies what holds for every command: the input is unchanged,
// the records reproduce the result, and the routing table is complete.
func applyChecked(t testing.TB, state *cluster.State, command Command) (*cluster.State, Result, error) {
	before := EncodeJSON(state)
	next, result, err := ApplyCommand(state, command)
	require.Equal(t, before, EncodeJSON(state), "%T modified a published state", command)
	if next == state {
		return next, result, err
	}
	rebuilt, decodeErr := ApplyRecords(state, DiffStates(state, next))
	require.NoError(t, decodeErr)
	// Records do not tell a nil list from an empty one.
	require.Equal(t, DiffStates(&cluster.State{}, next), DiffStates(&cluster.State{}, rebuilt))
	start := ""
	for _, route := range next.Routing {
		require.Equal(t, start, route.Start)
		require.NotNil(t, next.FindShard(route.Shard))
		start = route.End
	}
	require.Empty(t, start)
	return next, result, err
}

func applyAll(t testing.TB, state *cluster.State, commands ...Command) *cluster.State {
	for _, command := range commands {
		var err error
		state, _, err = applyChecked(t, state, command)
		require.NoError(t, err, "%#v", command)
	}
	return state
}

func newTestState(t testing.TB, commands ...Command) *cluster.State {
	return applyAll(t, &cluster.State{}, append(listSetupCommands(), commands...)...)
}

func TestRefusedCommands(t *testing.T) {
	movePods := StartMove{Span: podSpan, Source: 1, Destination: 2}
	commit, abort := DecideMove{Move: 1, Phase: cluster.MoveCommitted}, DecideMove{Move: 1, Phase: cluster.MoveAborted}
	pinPods := newPinCommand(podSpan, 2)
	member := cluster.SequencerMember{Node: 1, Disk: 1}
	for name, test := range map[string]struct {
		// All commands but the last succeed.
		commands []Command
		expected error
	}{
		"second founding":           {listSetupCommands()[:1], ErrConflict},
		"delayed registration":      {[]Command{RegisterNode{newNode(2, cluster.RoleStorage)}}, ErrConflict},
		"removal of a used node":    {[]Command{RemoveNode{Node: 2}}, ErrConflict},
		"even replica count":        {[]Command{UpdateSettings{ReplicaCount: new(2)}}, ErrInvalid},
		"repeated shard creation":   {listSetupCommands()[4:], ErrConflict},
		"two replicas on one node":  {[]Command{AddShards{FirstID: 4, Nodes: [][]domain.NodeID{{2, 2}}}}, ErrConflict},
		"replica on a coordinator":  {[]Command{ReplaceReplica{Shard: 1, Node: 1}}, ErrInvalid},
		"replacement on same disk":  {[]Command{ReplaceReplica{Shard: 1, Old: domain.NewReplicaID(2, 2), Node: 2}}, ErrConflict},
		"removal of last replica":   {[]Command{ReplaceReplica{Old: domain.NewReplicaID(1, 1)}}, ErrConflict},
		"drop of a voter":           {[]Command{DropReplica{Shard: 1, Replica: domain.NewReplicaID(2, 2)}}, ErrConflict},
		"removal of an owner":       {[]Command{SetShardDraining{1, true}, RemoveShard{1}}, ErrConflict},
		"removal during a copy":     {[]Command{movePods, SetShardDraining{2, true}, RemoveShard{2}}, ErrConflict},
		"removal of the catalog":    {[]Command{RemoveShard{domain.CatalogShard}}, ErrInvalid},
		"drain of all shards":       {[]Command{SetShardDraining{1, true}, SetShardDraining{2, true}, SetShardDraining{3, true}}, ErrConflict},
		"drain of a pinned shard":   {[]Command{pinPods, SetShardDraining{2, true}}, ErrConflict},
		"move from a non-owner":     {[]Command{StartMove{Span: podSpan, Source: 2, Destination: 3}}, ErrConflict},
		"second move of a shard":    {[]Command{movePods, StartMove{Span: eventSpan, Source: 1, Destination: 3}}, ErrConflict},
		"move before activation":    {[]Command{movePods, commit, StartMove{Span: podSpan, Source: 2, Destination: 3}}, ErrConflict},
		"move to a draining shard":  {[]Command{SetShardDraining{2, true}, movePods}, ErrConflict},
		"move during an ingest":     {[]Command{BeginIngest{ID: 1}, movePods}, ErrConflict},
		"abort after commit":        {[]Command{movePods, commit, commit, abort}, ErrConflict},
		"commit after abort":        {[]Command{movePods, abort, abort, commit}, ErrConflict},
		"finish before decision":    {[]Command{movePods, FinishMove{1, 1}}, ErrConflict},
		"pin inside a spread":       {[]Command{ReplaceRules{Rules: []cluster.PlacementRule{{Prefix: "/registry/", SpreadCount: 2}}}, pinPods}, ErrConflict},
		"reservation of all shards": {[]Command{ReplaceRules{Rules: []cluster.PlacementRule{{Prefix: "/a/", Shards: []domain.ShardID{1, 2, 3}, IsExclusive: true}}}}, ErrConflict},
		"concurrent ingest":         {[]Command{BeginIngest{ID: 1}, BeginIngest{ID: 2}}, ErrConflict},
		"end of a replaced ingest":  {[]Command{BeginIngest{ID: 1}, BeginIngest{ID: 2, Replaces: 1}, FinishIngest{ID: 1}}, ErrConflict},
		"delayed ingest start":      {[]Command{BeginIngest{ID: 1}, FinishIngest{ID: 1}, BeginIngest{ID: 1}}, ErrConflict},
		"unreserved history floor":  {[]Command{BeginIngest{ID: 1}, FinishIngest{ID: 1, HistoryFloor: 1 << 40}}, ErrInvalid},
		"reservation near 2^53":     {[]Command{ReserveRevisions{Through: cluster.MaxRevision}}, ErrInvalid},
		"lower compaction":          {[]Command{RequestCompaction{9}, RequestCompaction{8}}, ErrAlreadyCompacted},
		"start on another disk":     {[]Command{StartMember{1, cluster.SequencerMember{Node: 1, Disk: 2}}}, ErrConflict},
		"start after the seal":      {[]Command{SealEpoch{1}, StartMember{1, member}}, ErrConflict},
		"raise after the seal":      {[]Command{SealEpoch{1}, RaiseCeiling{Epoch: 1}}, ErrConflict},
		"opening without a seal":    {[]Command{OpenEpoch{1}}, ErrConflict},
		"delayed opening":           {[]Command{SealEpoch{1}, OpenEpoch{1}, SealEpoch{2}, OpenEpoch{1}}, ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			last := len(test.commands) - 1
			state := newTestState(t, test.commands[:last]...)
			next, _, err := applyChecked(t, state, test.commands[last])
			require.ErrorIs(t, err, test.expected)
			require.Same(t, state, next)
		})
	}
}

func TestMoveSidesFinishSeparately(t *testing.T) {
	state := newTestState(t, StartMove{Span: podSpan, Source: 1, Destination: 2}, DecideMove{1, cluster.MoveCommitted})
	require.Equal(t, state.Version, state.FindMove(1).RoutingVersion)
	require.Equal(t, keyspace.Route{Span: podSpan, Shard: 2}, state.Routing.FindRoute(podSpan.Start))

	state = applyAll(t, state, FinishMove{1, 1}, StartMove{Span: eventSpan, Source: 1, Destination: 3})
	require.Equal(t, domain.MoveID(1), state.FindActiveMove(2).ID)
	state = applyAll(t, state, FinishMove{1, 2}, DecideMove{2, cluster.MoveAborted}, FinishMove{2, 1}, SetShardDraining{3, true}, RemoveShard{3})
	require.Empty(t, state.Moves)
	require.Equal(t, domain.ShardID(1), state.Routing.FindRoute(eventSpan.Start).Shard)
}

func TestSplitAndMergeKeepOwners(t *testing.T) {
	state := newTestState(t, newPinCommand(keyspace.Span{Start: "d", End: "e"}, 1), newPinCommand(keyspace.Span{Start: "a", End: "b"}, 1),
		StartMove{Span: keyspace.Span{Start: "c", End: "d"}, Source: 1, Destination: 2}, DecideMove{1, cluster.MoveCommitted},
		ReplaceRules{}, MergeRoutes{Span: keyspace.Span{Start: "a"}})
	require.Equal(t, keyspace.Table{
		{Span: keyspace.Span{End: "a"}, Shard: 1}, {Span: keyspace.Span{Start: "a", End: "c"}, Shard: 1},
		{Span: keyspace.Span{Start: "c", End: "d"}, Shard: 2}, {Span: keyspace.Span{Start: "d"}, Shard: 1},
	}, state.Routing)

	_, _, err := EncodeCommand(MergeRoutes{Span: keyspace.Span{Start: "a\xff"}})
	require.ErrorIs(t, err, ErrInvalid)
	_, _, err = EncodeCommand(MergeRoutes{Span: keyspace.Span{Start: "a\x00" + `\ufffd`, End: "\ufffd"}})
	require.NoError(t, err)
}

func TestReplicaSerialsAreNotReused(t *testing.T) {
	first, second := domain.NewReplicaID(2, 2), domain.NewReplicaID(8, 4)
	state := newTestState(t, ReplaceReplica{1, first, 4}, DropReplica{1, first}, ReplaceReplica{1, second, 2}, DropReplica{1, second}, RemoveNode{4})
	require.Equal(t, []domain.ReplicaID{domain.NewReplicaID(3, 3), domain.NewReplicaID(9, 2)}, state.FindShard(1).ListVoters())
	require.Equal(t, []domain.ReplicaID{first, domain.NewReplicaID(3, 3)}, state.FindShard(1).Founders)
}

func TestMemberRestartsAtOldCeiling(t *testing.T) {
	start := StartMember{Epoch: 1, Member: cluster.SequencerMember{Node: 1, Disk: 1}}
	state, result, _ := ApplyCommand(newTestState(t), start)
	require.Equal(t, uint64(1), result.Value)
	ceiling := state.Sequencer.Ceiling
	state, result, _ = ApplyCommand(state, start)
	require.Equal(t, uint64(ceiling), result.Value)
	require.Equal(t, ceiling+cluster.CeilingStep, applyAll(t, state, SealEpoch{1}, OpenEpoch{1}).Sequencer.Base)
}

func TestTimelineNeverOverestimatesAge(t *testing.T) {
	var samples Timeline
	const lastSecond = 20_000
	for second := 10; second <= lastSecond; second += 10 {
		samples = samples.AddSample(Sample{Elapsed: time.Duration(second) * time.Second, Revision: domain.Revision(second)}, 0)
	}
	require.Len(t, samples.Samples, maxSampleCount)
	for age := 100; age < lastSecond-100; age += 100 {
		actualAge := lastSecond - int(samples.FindRevision(time.Duration(age)*time.Second))
		require.GreaterOrEqual(t, actualAge, age)
		require.LessOrEqual(t, actualAge, age+age/20)
	}
}

func TestForcedCompactionIgnoresRetention(t *testing.T) {
	samples := Timeline{Elapsed: 3 * time.Minute, Samples: []Sample{{time.Minute, 10}, {2 * time.Minute, 20}}}
	state := newTestState(t, RequestCompaction{15})
	require.Zero(t, state.CompactRevision)
	for command, expected := range map[ForceCompaction]domain.Revision{
		{Age: time.Hour}: 0, {Age: 2 * time.Minute}: 10, {Age: time.Minute}: 20, {Age: time.Minute, IsRequestedOnly: true}: 15,
	} {
		result, _, err := runCommand(state, samples, command)
		require.NoError(t, err)
		require.Equal(t, expected, result.CompactRevision, "%+v", command)
	}
}

func FuzzCommand(f *testing.F) {
	state := newTestState(f, StartMove{Span: podSpan, Source: 1, Destination: 2}, newPinCommand(eventSpan, 3))
	for _, command := range append(listSetupCommands(), commandTypes...) {
		f.Add(GetCommandName(command), EncodeJSON(command))
	}
	f.Fuzz(func(t *testing.T, name string, body []byte) {
		if command, err := DecodeCommand(name, body); err == nil {
			_, _, _ = applyChecked(t, state, command)
		}
	})
}
