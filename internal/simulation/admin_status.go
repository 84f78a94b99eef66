package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
)

func init() {
	registerFaults([]fault{{name: "stop that status allows", inject: injectAllowedStop, isExclusive: true}})
}

// fetchStatus checks the reply against the catalog and the machines. It returns nil if the call fails.
func fetchStatus(s *simulation, task *eventloop.Task) *admin.Status {
	// Each crash replaces a machine's file system, so an equal one shows that it has not run meanwhile.
	stoppedDisks := map[domain.NodeID]any{}
	for _, m := range s.machines {
		if m.process == nil {
			stoppedDisks[m.ID] = m.fs
		}
	}
	var status admin.Status
	outcome := callAdmin(s, task, admin.MethodStatus, admin.StatusRequest{WithKeyCounts: s.drawChance(0.5), AwaitsHeartbeats: s.drawChance(0.2)}, &status)
	if outcome.err != nil {
		return nil
	}
	wasDown := func(id domain.NodeID) bool {
		return s.getMachine(id).process == nil && stoppedDisks[id] == s.getMachine(id).fs
	}
	isSafe := !slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool { return !problem.IsAdvisory })
	for _, shard := range append(status.Shards, status.Catalog) {
		checkReply(s, shard.Leader == 0 || !wasDown(shard.Leader), "status names the stopped node %d as the leader of shard %d", shard.Leader, shard.ID)
		checkReply(s, !isSafe || !slices.ContainsFunc(shard.Replicas, wasDown), "status allows a stop, but one of the nodes %v of shard %d is down", shard.Replicas, shard.ID)
		if outcome.state != nil {
			expected := listIDs(s.listReplicaMachines(outcome.state.FindShard(shard.ID)))
			checkReply(s, slices.Equal(shard.Replicas, expected), "status lists nodes %v for shard %d, expected %v", shard.Replicas, shard.ID, expected)
		}
	}
	if state := outcome.state; state != nil {
		checkReply(s, slices.Equal(status.Spans, state.Routing) && len(status.Moves) == len(state.Moves) && len(status.Rules) == len(state.Rules),
			"status %+v differs from state %+v", status, state)
	}
	for _, resourceType := range status.Types {
		maxCount := len(slices.DeleteFunc(slices.Concat(keys, s.clients.extraKeys), func(key string) bool { return !strings.HasPrefix(key, resourceType.Prefix) }))
		checkReply(s, resourceType.KeyCount <= int64(maxCount), "status counts %d keys of %s, expected %d at most", resourceType.KeyCount, resourceType.Name, maxCount)
	}
	return &status
}

// injectAllowedStop stops one node or one zone once status has no problem. Every key must stay writable.
func injectAllowedStop(s *simulation, task *eventloop.Task) bool {
	s.clients.isCheckingRecovery = true
	defer func() { s.clients.isCheckingRecovery = false }()
	waitUntilDisksHaveSpace(s, task)
	if !s.pollUntil(task, 5*time.Second, func() bool {
		if s.isStopping {
			return true
		}
		shards := s.getState().Shards
		status := fetchStatus(s, task)
		// runOperator divides the leases, which matters only to Kubernetes.
		isRelevant := func(problem admin.Problem) bool {
			return !strings.Contains(problem.Description, clusterstatus.UnsafeSplitRisk)
		}
		return status != nil && !slices.ContainsFunc(status.Problems, isRelevant) &&
			slices.EqualFunc(shards, s.getState().Shards, func(a, b cluster.Shard) bool { return slices.Equal(a.Replicas, b.Replicas) }) &&
			!slices.ContainsFunc(s.listMachines(cluster.RoleCoordinator), func(m *machine) bool { return m.process.requestCount > 0 }) && !s.clients.hasAdminCommand
	}) || s.isStopping {
		return false
	}
	targetNodes := []*machine{drawTargetNode(s)}
	// A catalog that grows from three to five depends on one zone while it has four members.
	canGrow := len(s.getState().Shards[0].Replicas) < 5 && len(s.listMachines(cluster.RoleCoordinator)) >= 5
	if zone := targetNodes[0].Zone; s.hasZones && !canGrow {
		targetNodes = slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.Zone != zone })
	}
	s.crashMachines(targetNodes...)
	gateway := excludeMachines(s.listMachines(cluster.RoleGateway), targetNodes...)[0].process
	task.RunParallel(len(keys), func(task *eventloop.Task, index int) { checkWritable(s, task, gateway, keys[index]) })
	s.restartMachines(targetNodes...)
	return true
}
