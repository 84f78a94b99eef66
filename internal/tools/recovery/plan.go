package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

const (
	// versionJump exceeds the catalog versions that can have followed the newest one in the reports.
	versionJump = 1 << 32
	// absentDisk is above every real identity, so the controller replaces the replicas that it names.
	absentDisk domain.DiskID = 1<<53 - 1
)

// Options are the inputs of a plan besides the reports.
type Options struct {
	// Nodes, KeyPrefix and Settings are those of the cluster file. A surviving catalog's settings take precedence.
	Nodes     []cluster.Node
	KeyPrefix string
	Settings  cluster.Settings
	// ClusterID is a new random number, from which the plan derives its ID.
	ClusterID uint64
	// Time is the wall clock. No node may start with the plan before cluster.FloorDelay has passed.
	Time time.Time
	// MinRevision is that of cluster.FloorEvidence.
	MinRevision domain.Revision
}

// Plan is the first catalog of a recovered cluster.
type Plan struct {
	State cluster.State `json:"state"`
	// Time has selected the first revision. It is zero if the operator has stated a minimum revision.
	Time time.Time `json:"time,omitzero"`
	// Sequences holds the sequence number of each inspected disk.
	Sequences map[domain.DiskID]uint64 `json:"sequences"`
	// Rollbacks holds the rolled-back disks that the plan needs, each with a sequence number that it has lost.
	Rollbacks map[domain.DiskID]uint64 `json:"rollbacks,omitempty"`
	// RefusedRollbacks holds the other rolled-back disks in the same way.
	RefusedRollbacks map[domain.DiskID]uint64 `json:"refused_rollbacks,omitempty"`
	// RequiredLogs names the replaced shards, and those that continue although a voter with a shorter log may be rolled back.
	RequiredLogs raftgroup.RequiredLogs `json:"required_logs,omitempty"`
	// Actions and Losses are sentences for the operator.
	Actions []string `json:"actions"`
	Losses  []string `json:"losses"`
	// MayLoseKeys is false if Losses names only settings and rules.
	MayLoseKeys bool `json:"may_lose_keys"`
	// Confirmation covers the reports and the cluster file.
	Confirmation string `json:"confirmation"`
	// Checksum covers all other fields.
	Checksum uint32 `json:"checksum"`
}

func (p *Plan) computeChecksum() uint32 {
	covered := *p
	covered.Checksum = 0
	return crc32.ChecksumIEEE(encodeJSON(&covered))
}

// Verify returns an error unless p is an unchanged result of BuildPlan.
func (p *Plan) Verify() error {
	if expected := p.computeChecksum(); p.Checksum != expected {
		return fmt.Errorf("its checksum is %08x, expected %08x", p.Checksum, expected)
	}
	return nil
}

// planner holds a plan under construction.
type planner struct {
	Plan
	options Options
	// previous is the newest surviving catalog, or has only the cluster file's settings. It has all known recoveries.
	previous cluster.State
	// hosts are the inspected storage nodes.
	hosts []placement.Node
}

// BuildPlan takes the shards and the routing table from the storage nodes, because a surviving coordinator may
// have missed changes. Such a coordinator supplies only the settings, the placement rules and lower bounds.
func BuildPlan(reports []Report, options Options) (*Plan, error) {
	if err := checkReports(reports, options); err != nil {
		return nil, err
	}
	groups := listGroups(reports)
	if !slices.ContainsFunc(groups, func(g *group) bool { return len(g.survivors) > 0 }) {
		return nil, errors.New("no report has a replica with data; pass the reports of the storage nodes, or restore a backup into a new cluster")
	}
	p := &planner{Plan: Plan{Sequences: map[domain.DiskID]uint64{}, RequiredLogs: raftgroup.RequiredLogs{}}, options: options}
	p.selectPreviousState(reports)
	floor, err := p.selectFloor(reports)
	if err != nil {
		return nil, err
	}
	p.initializeState(reports, floor)
	p.addNodes(reports)
	p.foundCatalog(reports)
	p.acceptRollbacks(reports, groups)
	p.State.Routing = buildRouting(groups, &p.previous)
	p.keepUnfinishedIngest(groups)
	p.keepStandby(groups)
	p.finishSealedFills(groups)
	for _, g := range groups {
		p.checkMove(g, groups)
		if err := p.addGroup(g); err != nil {
			return nil, err
		}
	}
	p.reportUnverifiedDisks(groups)
	unowned := p.State.ListShardSpans(0)
	if len(unowned) > 0 {
		// The shard that owned them is unknown. A new ID stands for it.
		p.State.LastShardID++
		if err := p.addSuccessor(&group{id: p.State.LastShardID}, unowned); err != nil {
			return nil, err
		}
	}
	if len(unowned) > 0 && !p.State.IsIngesting {
		p.State.FindOrigin(p.State.LastShardID).IsRestoring = true
		p.addKeyLoss("LOST: all keys in %v, which no report has. They are refused until you run `kshard recover shard %d` with --backup or --empty.",
			unowned, p.State.LastShardID-1)
	}
	p.addAction("By confirming, you state that no node will run on a disk outside this plan. A majority of those could serve the former cluster.")
	for _, recovery := range p.State.Recoveries {
		p.RequiredLogs.ForbidElections(recovery.Shard) // Its replicas run until their nodes have received the catalog.
	}
	p.removeInvalidRules()
	p.decideDeletions(groups)
	slices.SortFunc(p.State.Shards, func(a, b cluster.Shard) int { return cmp.Compare(a.ID, b.ID) })
	p.Confirmation = admin.ComputeConfirmation(removeReportTimes(reports), options.Nodes, options.Settings, options.MinRevision)
	p.Checksum = p.computeChecksum()
	return &p.Plan, nil
}

func checkReports(reports []Report, options Options) error {
	for index, report := range reports {
		switch {
		case report.Disk == 0 || !slices.ContainsFunc(options.Nodes, func(node cluster.Node) bool { return node.ID == report.Node }):
			return fmt.Errorf("report %d names no disk, or its node %d is not in the cluster file", index+1, report.Node)
		case hasReport(reports[:index], report.Node):
			return fmt.Errorf("node %d has several reports; pass only the last", report.Node)
		case report.KeyPrefix != options.KeyPrefix:
			return fmt.Errorf("the report of node %d has key_prefix %q, but the cluster file has %q", report.Node, report.KeyPrefix, options.KeyPrefix)
		}
	}
	for _, node := range options.Nodes {
		if (node.HasRole(cluster.RoleCoordinator) || node.HasRole(cluster.RoleStorage)) && !hasReport(reports, node.ID) {
			return fmt.Errorf("node %d has no report; if its disk is lost, inspect an empty data directory or remove the node from the cluster file", node.ID)
		}
	}
	return checkClusterIDs(reports)
}

// checkClusterIDs requires one cluster in which each disk has last run, or whose plan it has received since.
func checkClusterIDs(reports []Report) (err error) {
	for _, member := range reports {
		if member.ClusterID == 0 {
			continue
		}
		index := slices.IndexFunc(reports, func(r Report) bool {
			return r.ClusterID != 0 && r.ClusterID != member.ClusterID && r.PlannedClusterID != member.ClusterID
		})
		if index < 0 {
			return nil
		}
		err = fmt.Errorf("node %d belongs to cluster %x, but node %d to cluster %x; if one of them has missed an earlier plan, apply that plan to it, "+
			"and else move the data directory of the wrong cluster aside and inspect an empty one", member.Node, member.ClusterID, reports[index].Node, reports[index].ClusterID)
	}
	return err
}

func findLatestClusterID(reports []Report) (id uint64) {
	for _, report := range reports {
		if id == 0 || cluster.IsReplacedCluster(id, report.ClusterID) {
			id = report.ClusterID
		}
	}
	for _, report := range reports {
		for _, laterID := range []uint64{report.PlannedClusterID, report.ReplacingClusterID} {
			if cluster.IsReplacedCluster(id, laterID) {
				id = laterID
			}
		}
	}
	return id
}

func hasReport(reports []Report, node domain.NodeID) bool {
	return slices.ContainsFunc(reports, func(report Report) bool { return report.Node == node })
}

func (p *planner) addAction(format string, arguments ...any) {
	p.Actions = append(p.Actions, fmt.Sprintf(format, arguments...))
}

func (p *planner) addLoss(format string, arguments ...any) {
	p.Losses = append(p.Losses, fmt.Sprintf(format, arguments...))
}

func (p *planner) addKeyLoss(format string, arguments ...any) {
	p.addLoss(format, arguments...)
	p.MayLoseKeys = true
}

func (p *planner) selectPreviousState(reports []Report) {
	var source domain.NodeID
	for _, report := range reports {
		if report.Catalog != nil && report.Catalog.Version > p.previous.Version {
			p.previous, source = *report.Catalog, report.Node
			if !slices.ContainsFunc(reports, func(r Report) bool { return r.ClusterID == report.Catalog.ClusterID }) {
				p.previous.Recoveries = nil // They belong to a plan that has never run.
			}
		}
	}
	if source == 0 {
		p.previous.Settings = p.options.Settings
		p.addLoss("LOST: the placement rules, and the settings that differ from the cluster file, because no coordinator has the catalog")
	} else {
		p.addAction("The settings and placement rules are those of node %d.", source)
	}
	for _, report := range reports {
		if cluster.AreRecoveriesNewer(report.Recoveries, p.previous.Recoveries) {
			p.previous.Recoveries = report.Recoveries
		}
	}
}

// initializeState sets each counter above its values on all disks.
func (p *planner) initializeState(reports []Report, base domain.Revision) {
	previous, s := &p.previous, &p.State
	*s = cluster.State{
		ClusterID: cluster.DeriveClusterID(findLatestClusterID(reports), p.options.ClusterID, p.options.Time),
		Version:   previous.Version, FormatVersion: p.selectFormatVersion(reports), KeyPrefix: p.options.KeyPrefix,
		Settings: previous.Settings, Rules: previous.Rules, Indexes: previous.Indexes, Recoveries: slices.Clone(previous.Recoveries), IngestID: previous.IngestID,
		LastShardID: previous.LastShardID, LastReplicaSerial: previous.LastReplicaSerial, LastMoveID: previous.LastMoveID,
		FormerClusterIDs: slices.Clone(previous.FormerClusterIDs), Leases: cluster.Leases{IsTracked: true, Counts: previous.Leases.Counts},
		ContinuousBackups: previous.ContinuousBackups, LastBackupUnixTime: previous.LastBackupUnixTime,
	}
	for _, recovery := range s.Recoveries {
		s.LastShardID, s.LastMoveID = max(s.LastShardID, recovery.Shard, recovery.Successor), max(s.LastMoveID, recovery.LastMoveID)
	}
	for _, report := range reports {
		s.Version, p.Sequences[report.Disk] = max(s.Version, report.CatalogVersion), report.Sequence
		if report.ClusterID != 0 && !slices.Contains(s.FormerClusterIDs, report.ClusterID) {
			s.FormerClusterIDs = append(s.FormerClusterIDs, report.ClusterID)
		}
		for _, replica := range report.Replicas {
			s.Version, s.IngestID = max(s.Version, replica.CatalogVersion), max(s.IngestID, replica.IngestID)
			s.LastShardID, s.LastMoveID = max(s.LastShardID, replica.Shard), max(s.LastMoveID, replica.LastMove)
			for _, id := range append([]domain.ReplicaID{replica.Log.ID}, replica.Log.Voters...) {
				s.LastReplicaSerial = max(s.LastReplicaSerial, uint32(id>>32))
			}
		}
	}
	s.Version, s.HistoryFloor, s.CompactRevision = s.Version+versionJump, base, base
	s.Sequencer = cluster.Sequencer{Epoch: 1, Base: base, Ceiling: base + s.GetCeilingStep(), HasBounds: true}
	if p.options.MinRevision == 0 {
		s.Sequencer.Epoch, s.Sequencer.IsSealed = 0, true // See cluster.State.NeedsFloor.
	}
	s.ChecksumRevision = cmp.Or(previous.ChecksumRevision, base+1)
	p.addAction("Revisions continue above %d. All watches and continue tokens expire.", base)
}

// selectFormatVersion keeps the active version, so that the nodes can still go back to the release before an upgrade.
// Plan.excludesFormat5Program has the exception.
func (p *planner) selectFormatVersion(reports []Report) codec.Version {
	version := p.previous.FormatVersion
	for _, report := range reports {
		version = max(version, report.FormatVersion)
	}
	if version < rafthost.MinOfflineVersion {
		p.addAction("Format version %d becomes active, so no node can go back to a release before v0.5.0.", rafthost.MinOfflineVersion)
	}
	return max(version, rafthost.MinOfflineVersion)
}

// addNodes registers the inspected nodes.
func (p *planner) addNodes(reports []Report) {
	for _, report := range reports {
		node := p.addNode(report.Node, report.Disk)
		if len(report.Replicas) == 0 {
			p.addAction("Node %d has no replica in the inspected directory.", node.ID)
		} else if isRolledBack(report, reports) || slices.ContainsFunc(report.Replicas, func(r Replica) bool { return r.IsSuspect }) {
			p.addAction("Node %d has a copied, rolled-back or damaged disk, whose replicas count toward no majority.", node.ID)
		}
		if node.HasRole(cluster.RoleStorage) {
			p.hosts = append(p.hosts, placement.Node{ID: node.ID, Zone: node.Zone, ReplicaCount: len(report.Replicas)})
		}
	}
}

// foundCatalog founds the catalog's group and the sequencer. Within a zone, it prefers disks that are not rolled back.
func (p *planner) foundCatalog(reports []Report) {
	var intact, rolledBack []cluster.Node
	for _, node := range p.State.Nodes {
		switch {
		case !node.HasRole(cluster.RoleCoordinator):
		case slices.ContainsFunc(reports, func(r Report) bool { return r.Node == node.ID && isRolledBack(r, reports) }):
			rolledBack = append(rolledBack, node)
		default:
			intact = append(intact, node)
		}
	}
	voters := placement.SelectFoundingVoters(slices.Concat(intact, rolledBack))
	p.foundShard(domain.CatalogShard, voters, nil)
	p.State.Sequencer.Members = p.State.ListSequencerCandidates()
	if p.excludesFormat5Program(voters[0]) {
		p.addAction("v0.5.0 will refuse the data directories of the coordinators %v. A plan with --min-revision lets them go back to it.", voters)
	}
}

func (p *planner) addNode(id domain.NodeID, disk domain.DiskID) cluster.Node {
	node := cluster.Node{ID: id, Roles: []cluster.Role{cluster.RoleStorage}}
	if index := slices.IndexFunc(p.options.Nodes, func(n cluster.Node) bool { return n.ID == id }); index >= 0 {
		node = p.options.Nodes[index]
	}
	node.Disk, node.RegistrationVersion = disk, p.State.Version
	p.State.Nodes = append(p.State.Nodes, node)
	slices.SortFunc(p.State.Nodes, func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) })
	return node
}

func (p *planner) foundShard(id domain.ShardID, nodes []domain.NodeID, spans []keyspace.Span) {
	shard := cluster.Shard{ID: id, InitialSpans: spans}
	for _, node := range nodes {
		p.State.LastReplicaSerial++
		shard.Replicas = append(shard.Replicas, cluster.Replica{ID: domain.NewReplicaID(p.State.LastReplicaSerial, node), Disk: p.State.FindNode(node).Disk})
	}
	shard.Founders = shard.ListVoters()
	p.State.Shards, p.State.Routing = append(p.State.Shards, shard), assignSpans(p.State.Routing, spans, id)
}

// checkMove reports a move of g that no other majority knows. If its other shard is lost, so are the writes that a
// source took after the copy, or that a destination took after the decision.
func (p *planner) checkMove(g *group, groups []*group) {
	spans, move := p.State.ListShardSpans(g.id), g.best.LastMove
	knowsMove := func(other *group) bool { return other != g && other.best.LastMove == move && other.hasMajority() }
	if g.best.IsMoving && len(spans) > 0 && !slices.ContainsFunc(groups, knowsMove) {
		p.addKeyLoss("MAY BE LOST: the last changes of the keys in %v which move %d was transferring, if its other shard has lost its majority", spans, move)
	}
}

// addGroup keeps a settled group, and replaces any other as `kshard recover shard` does.
func (p *planner) addGroup(g *group) error {
	spans, isCurrent := p.State.ListShardSpans(g.id), p.previous.FindRecovery(g.id) == nil
	if g.best.IsIngesting && !p.State.IsIngesting && len(spans) > 0 {
		p.addKeyLoss("MAY BE LOST: keys in %v, because shard %d has not seen the end of a restore or an import", spans, g.id)
	}
	// A replica on an accepted disk may lack entries that it has acknowledged, so it must never vote.
	hasRollback := slices.ContainsFunc(g.replicas, func(r Replica) bool { return p.Rollbacks[p.State.FindNode(r.Log.ID.GetNode()).Disk] != 0 })
	// A refused disk is set aside, so the moves that it has missed do not matter.
	remaining := *g
	remaining.survivors = slices.DeleteFunc(slices.Clone(g.survivors), func(r Replica) bool {
		return p.RefusedRollbacks[p.State.FindNode(r.Log.ID.GetNode()).Disk] != 0
	})
	switch {
	case isCurrent && !hasRollback && remaining.isSettled(spans) && remaining.canElectRequiredLog():
		p.keepGroup(g)
		p.requireLongestLog(g)
		return nil
	case isCurrent && g.hasMajority():
		p.addAction("Shard %d was in a move or a repair, or has a copied or rolled-back replica. It continues as shard %d, with all its writes.", g.id, p.State.LastShardID+1)
	case len(spans) > 0:
		p.addAction("Shard %d has no majority. It continues as shard %d, from the replica of node %d.", g.id, p.State.LastShardID+1, g.best.Log.ID.GetNode())
		p.addKeyLoss("MAY BE LOST: changes of %v after revision %d", spans, g.best.LastRevision)
	default:
		p.addAction("Shard %d has no majority and owns no known key. It is removed, and its files are kept.", g.id)
		p.State.Recoveries = append(p.State.Recoveries, cluster.Recovery{Shard: g.id, Revision: p.State.Sequencer.Base})
		return nil
	}
	return p.addSuccessor(g, spans)
}

func (p *planner) keepGroup(g *group) {
	shard := cluster.Shard{ID: g.id}
	for _, voter := range g.best.Log.Voters {
		replica := cluster.Replica{ID: voter, Disk: absentDisk}
		if node := p.State.FindNode(voter.GetNode()); node == nil {
			p.addNode(voter.GetNode(), absentDisk)
		} else if slices.ContainsFunc(g.replicas, func(r Replica) bool { return r.Log.ID == voter }) {
			replica.Disk = node.Disk
		}
		shard.Replicas = append(shard.Replicas, replica)
	}
	p.State.Shards = append(p.State.Shards, shard)
	p.addAction("Shard %d continues with all its writes.", g.id)
}

func (p *planner) addSuccessor(g *group, spans []keyspace.Span) error {
	s, source := &p.State, placement.Node{ID: g.best.Log.ID.GetNode()}
	if node := s.FindNode(source.ID); node != nil {
		source.Zone = node.Zone
	}
	var holders []domain.NodeID
	replicaCount := max(s.Settings.ReplicaCount, (len(g.best.Log.Voters)-1)|1)
	// The node of a shorter log gets the space for its copy by deleting that replica, and another node may have none.
	for _, survivor := range slices.SortedStableFunc(slices.Values(g.survivors), func(a, b Replica) int { return wire.CompareLogs(b.Log, a.Log) }) {
		if wire.CompareLogs(survivor.Log, g.best.Log) == 0 || len(holders) < replicaCount {
			holders = append(holders, survivor.Log.ID.GetNode())
		}
	}
	hosts, err := p.listFounderHosts(replicaCount)
	if err != nil {
		return err
	}
	nodes, err := placement.SelectSuccessorNodes(hosts, source, holders, replicaCount)
	if err != nil {
		return err
	}
	s.LastShardID++
	p.foundShard(s.LastShardID, nodes, spans)
	s.Rules = catalogstate.RenameShardInRules(s.Rules, g.id, s.LastShardID)
	s.Recoveries = append(s.Recoveries, cluster.Recovery{
		Shard: g.id, Successor: s.LastShardID, Source: g.best.Log.ID, Spans: spans, Revision: s.Sequencer.Base, LastMoveID: s.LastMoveID,
		SourceTerm: g.best.Log.LastTerm, SourceIndex: g.best.Log.LastIndex,
	})
	return nil
}

func (p *planner) removeInvalidRules() {
	p.State.Rules = slices.DeleteFunc(slices.Clone(p.State.Rules), func(rule cluster.PlacementRule) bool {
		isInvalid := slices.ContainsFunc(rule.Shards, func(id domain.ShardID) bool {
			return !slices.ContainsFunc(p.State.Shards, func(shard cluster.Shard) bool { return shard.ID == id })
		})
		if isInvalid {
			p.addLoss("LOST: the placement rule for %v, which names a shard that no longer exists", rule.GetSpan())
		}
		return isInvalid
	})
}
