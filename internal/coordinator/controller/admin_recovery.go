package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const (
	survivorTimeout      = time.Second
	survivorAttemptCount = 3
)

func (c *adminController) recoverShard(task *eventloop.Task, request admin.RecoverShardRequest) (admin.ShardRecovery, error) {
	state := c.View.GetState()
	if state.FindReplacement(request.Shard) != nil {
		return c.describeReplacement(request.Shard), nil
	}
	shard, err := findDataShard(state, request.Shard)
	if err != nil {
		return admin.ShardRecovery{}, err
	}
	survivors := c.listSurvivors(task, shard)
	plan, source, err := c.planRecovery(state, shard, survivors, c.Nodes.ListUnconfirmedHosts(task), request)
	if err != nil || request.Confirmation == "" {
		return plan, err
	}
	if request.Confirmation != plan.Confirmation {
		return plan, fmt.Errorf("the confirmation %q is not that of the current plan; run the command without --confirm", request.Confirmation)
	}
	command := catalogstate.RecoverShard{
		Shard: shard.ID, Source: source.ID, SourceTerm: source.LastTerm, SourceIndex: source.LastIndex, Nodes: plan.Nodes,
		IsRestoring: request.IsRestoring, Confirmation: request.Confirmation,
	}
	command.HasSpans, command.Spans = true, plan.Spans
	result, err := c.Catalog.Execute(task, command)
	if err != nil {
		return plan, err
	}
	c.Loop.Logger.Warn("replaced a shard without a majority", "shard", shard.ID, "successor", result.Value, "source_node", plan.SourceNode)
	return c.describeReplacement(shard.ID), nil
}

// describeReplacement requires that shard has a successor in the view.
func (c *adminController) describeReplacement(shard domain.ShardID) admin.ShardRecovery {
	state := c.View.GetState()
	done := state.FindReplacement(shard)
	reply := admin.ShardRecovery{
		Spans: done.Spans, Successor: done.Successor, SourceNode: done.Source.GetNode(),
		IsRestoring: done.IsRestoring, Confirmation: done.Confirmation, CatalogVersion: state.Version,
	}
	if fill := state.FindShardFill(done.Successor); fill != nil {
		reply.UnfilledShard = fill.Shard
	}
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleGateway) && !c.Nodes.IsLive(node.ID) {
			reply.UninformedGateways = append(reply.UninformedGateways, node.ID)
		}
	}
	return reply
}

// getGatewayProgress is done once every live gateway has the catalog's version. Only a gateway without
// a recovery in its view can pass on a late acknowledgement of the replaced shard.
func (c *adminController) getGatewayProgress(state *cluster.State, version uint64) admin.Progress {
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleGateway) && c.Nodes.IsLive(node.ID) && c.Catalog.GetContact(node.ID).CatalogVersion < version && !failpoint.IsEnabled("recovery-ignores-stale-gateways") {
			return admin.Progress{Remaining: fmt.Sprintf("gateway %d has not received catalog version %d", node.ID, version)}
		}
	}
	return admin.Progress{IsDone: true}
}

// listSurvivors returns the replicas of shard that answer and have data, with the longest log first.
func (c *adminController) listSurvivors(task *eventloop.Task, shard *cluster.Shard) []*wire.SurvivorReply {
	survivors := make([]*wire.SurvivorReply, len(shard.Replicas))
	task.RunParallel(len(shard.Replicas), func(task *eventloop.Task, index int) {
		id := shard.Replicas[index].ID
		var message wire.Message
		for attempt := 0; attempt < survivorAttemptCount && message == nil; attempt++ {
			message, _ = task.Call(id.GetNode(), &wire.SurvivorRequest{Target: wire.Target{Shard: shard.ID}}, survivorTimeout)
		}
		if reply, ok := message.(*wire.SurvivorReply); ok && reply.Log.ID == id && reply.Log.LastIndex > 0 {
			survivors[index] = reply
		}
	})
	survivors = slices.DeleteFunc(survivors, func(reply *wire.SurvivorReply) bool { return reply == nil })
	slices.SortStableFunc(survivors, func(a, b *wire.SurvivorReply) int { return wire.CompareLogs(b.Log, a.Log) })
	return survivors
}

func (c *adminController) planRecovery(state *cluster.State, shard *cluster.Shard, survivors []*wire.SurvivorReply, unconfirmed []domain.NodeID,
	request admin.RecoverShardRequest,
) (admin.ShardRecovery, wire.ReplicaLog, error) {
	plan := admin.ShardRecovery{Spans: state.ListShardSpans(shard.ID)}
	var survivorIDs []domain.ReplicaID
	var holders []domain.NodeID
	for _, survivor := range survivors {
		if !request.IsEmpty && wire.CompareLogs(survivor.Log, survivors[0].Log) == 0 {
			holders = append(holders, survivor.Log.ID.GetNode())
		}
		survivorIDs = append(survivorIDs, survivor.Log.ID)
		plan.Survivors = append(plan.Survivors, admin.Survivor{Node: survivor.Log.ID.GetNode(), KeyCount: survivor.KeyCount, LastRevision: survivor.LastRevision})
	}
	for _, voter := range shard.ListVoters() {
		if !slices.Contains(survivorIDs, voter) {
			plan.LostNodes = append(plan.LostNodes, voter.GetNode())
		}
	}
	source := &wire.SurvivorReply{}
	switch {
	case failpoint.IsEnabled("recovery-of-a-healthy-shard"):
	case c.Groups.ObserveShard(shard.ID).HasLeader() || (len(survivors) > 0 && survivors[0].Log.HasMajority(survivorIDs)):
		return plan, source.Log, fmt.Errorf("shard %d has a leader or a majority of its replicas, and repairs itself; see `kshard status`", shard.ID)
	case request.IsEmpty:
	case len(survivors) == 0:
		return plan, source.Log, fmt.Errorf("no replica of shard %d with data answers; start one of the nodes %v, or pass --backup or --empty%s",
			shard.ID, plan.LostNodes, clusterstatus.DescribeMissingSource(state, shard.ID))
	default:
		source = survivors[0]
	}
	plan.SourceNode, plan.EmptySpans = source.Log.ID.GetNode(), keyspace.SubtractSpans(plan.Spans, source.Spans)
	plan.MovedSpans = keyspace.SubtractSpans(source.Spans, plan.Spans)
	plan.Confirmation = admin.ComputeConfirmation(state.ClusterID, shard.ID, request.IsRestoring, plan.Spans, survivorIDs, source.Log)
	sourceHost := placement.Node{ID: plan.SourceNode}
	if node := state.FindNode(plan.SourceNode); node != nil {
		sourceHost.Zone = node.Zone
	}
	remaining := *state
	remaining.Shards = slices.DeleteFunc(slices.Clone(state.Shards), func(other cluster.Shard) bool { return other.ID == shard.ID })
	hosts := c.Nodes.ListFounderHosts(&remaining, unconfirmed)
	for index, host := range hosts {
		// The operator has just replaced this disk. Only a repeated failure shows that the node is unreliable.
		if slices.Contains(plan.LostNodes, host.ID) && host.Penalty.GetLevel() <= 1 {
			hosts[index].Penalty = backoff.Penalty{}
		}
	}
	if !request.IsEmpty || request.IsRestoring {
		// A controller that has started since the shard lost its leader has no size from that leader.
		usage := &c.Groups.ObserveShard(shard.ID).Usage
		for _, survivor := range survivors {
			usage.DiskBytes = max(usage.DiskBytes, survivor.DiskBytes)
		}
		hosts = c.omitSmallHosts(state, shard, hosts, survivorIDs)
	}
	var err error
	plan.Nodes, err = placement.SelectSuccessorNodes(hosts, sourceHost, holders, len(shard.ListVoters()))
	return plan, source.Log, err
}

// omitSmallHosts omits the hosts on which a copy of shard is known not to fit, the smallest first, while enough remain.
// A survivor's node reuses the space of its replica.
func (c *adminController) omitSmallHosts(state *cluster.State, shard *cluster.Shard, hosts []placement.Node, survivors []domain.ReplicaID) []placement.Node {
	usableBytes := c.ListUsableBytes(state)
	small := slices.DeleteFunc(slices.Clone(hosts), func(host placement.Node) bool {
		byteCount, isKnown := usableBytes[host.ID]
		return !isKnown || byteCount >= c.GetReplicaBytes(shard.ID) || slices.ContainsFunc(survivors, func(id domain.ReplicaID) bool { return id.GetNode() == host.ID })
	})
	slices.SortStableFunc(small, func(a, b placement.Node) int { return cmp.Compare(usableBytes[a.ID], usableBytes[b.ID]) })
	small = small[:min(len(small), max(len(hosts)-len(shard.ListVoters()), 0))]
	return slices.DeleteFunc(hosts, func(host placement.Node) bool { return slices.Contains(small, host) })
}
