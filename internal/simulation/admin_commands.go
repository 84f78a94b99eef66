package simulation

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// ruleRefusals can result from a concurrent change or a fault.
var ruleRefusals = []string{"would leave", "does not exist", "is draining", "--over is", "spread rule", "has a leader", "does not report its size", "could not list"}

// runAdminCommands uses the admin API one command at a time, beside runOperator and the faults.
func runAdminCommands(s *simulation, task *eventloop.Task) {
	commands := []func(*simulation, *eventloop.Task){func(s *simulation, task *eventloop.Task) { fetchStatus(s, task) }, sendInvalidRequest, checkSettings, checkBackupCalls, changeIndex}
	if commands = append(commands, commands[0], commands[0]); s.changesShards {
		commands = append(commands, slices.Repeat([]func(*simulation, *eventloop.Task){addOrRemoveShard, addOrRemoveShard, placeKeys, placeKeys, drainNode}, 3)...)
	}
	for ; !s.isStopping; task.Sleep(s.world.DrawDuration(0, time.Second)) {
		if !s.clients.isCheckingRecovery {
			s.clients.hasAdminCommand = true
			drawElement(s.random, commands...)(s, task)
			s.clients.hasAdminCommand = false
		}
	}
}

// addOrRemoveShard keeps two or three shards. The controller moves the keys off a draining one.
func addOrRemoveShard(s *simulation, task *eventloop.Task) {
	var goal, repeated admin.Goal
	switch state := s.getState(); {
	case slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool { return shard.IsDraining }):
	case len(state.Shards[1:]) < 3:
		request := admin.AddShardRequest{Token: s.random.Uint64()}
		s.clients.shardTokens = append(s.clients.shardTokens, request.Token)
		if nodes := listIDs(s.listMachines(cluster.RoleStorage)); s.drawChance(0.5) {
			s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			request.Nodes = nodes[:s.replicaCount]
		}
		if callAdmin(s, task, admin.MethodAddShard, request, &goal, "draining", "the next shard ID").err != nil {
			return
		}
		if callAdmin(s, task, admin.MethodAddShard, request, &repeated).err == nil {
			checkReply(s, repeated.AddedShard == goal.AddedShard, "one token added shards %d and %d", goal.AddedShard, repeated.AddedShard)
		}
		awaitGoal(s, task, goal, func(state *cluster.State) bool {
			return len(state.FindShard(goal.AddedShard).ListVoters()) == s.replicaCount
		})
	default:
		id := s.drawDataShard().ID
		if callAdmin(s, task, admin.MethodRemoveShard, admin.ShardRequest{Shard: id}, &goal, ruleRefusals...).err == nil &&
			!awaitGoal(s, task, goal, func(state *cluster.State) bool { return state.FindShard(id) == nil }) && s.drawChance(0.3) {
			callAdmin(s, task, admin.MethodCancel, admin.CancelRequest{Shard: id}, nil, "does not exist")
		}
	}
}

// placeKeys sets rules with one of the placement commands, waits for them or cancels them, and clears them.
func placeKeys(s *simulation, task *eventloop.Task) {
	target, shard := admin.Target{Name: drawElement(s.random, "pods", "pods", "events", "secrets")}, s.drawDataShard().ID
	call := drawElement(s.random, []struct {
		method  string
		request any
	}{
		{admin.MethodMove, admin.MoveRequest{Target: target, To: shard}},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: target, Kind: admin.RuleReserve, Shards: []domain.ShardID{shard}}},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: target, Kind: admin.RuleSpread, ShardCount: 2}},
		{admin.MethodSplit, admin.SplitRequest{Target: target, Parts: 2}},
		{admin.MethodSplit, admin.SplitRequest{Target: target, At: []string{"b"}, AtKeys: []string{"/registry/" + target.Name + "/a/1"}}},
	}...)
	var goal admin.Goal
	if callAdmin(s, task, call.method, call.request, &goal, ruleRefusals...).err == nil && !awaitGoal(s, task, goal, func(state *cluster.State) bool {
		return !slices.ContainsFunc(goal.Rules, func(rule admin.Rule) bool { return !isRuleSatisfied(rule, state.Routing) })
	}) {
		callAdmin(s, task, admin.MethodCancel, admin.CancelRequest{Target: &target}, nil)
	}
	var rules []admin.Rule
	if state := callAdmin(s, task, admin.MethodListRules, nil, &rules).state; state != nil {
		for _, rule := range rules {
			checkReply(s, !rule.IsSatisfied || isRuleSatisfied(rule, state.Routing), "rule %+v is reported for the routes %v", rule, state.Routing)
		}
	}
	callAdmin(s, task, admin.MethodClearRules, admin.ClearRulesRequest{Target: drawElement(s.random, &target, nil)}, nil)
}

// isRuleSatisfied covers the keys of the rule's own span.
func isRuleSatisfied(rule admin.Rule, routing keyspace.Table) bool {
	owners := map[domain.ShardID]bool{}
	for _, route := range routing.Partition(rule.Span) {
		if owners[route.Shard] = true; rule.Kind != admin.RuleSpread && !slices.Contains(rule.Shards, route.Shard) {
			return false
		}
	}
	return rule.Kind != admin.RuleSpread || len(owners) == rule.ShardCount
}

// drainNode empties a node, or starts to, and then lets it host replicas again.
func drainNode(s *simulation, task *eventloop.Task) {
	id := drawElement(s.random, drawGroup(s).Replicas...).ID.GetNode()
	var goal admin.Goal
	if callAdmin(s, task, admin.MethodDrainNode, admin.NodeRequest{Node: id}, &goal, "no other live").err == nil {
		awaitGoal(s, task, goal, func(state *cluster.State) bool {
			return !slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool { return shard.HasReplicaOn(id) || len(shard.ListVoters()) < 3 })
		})
	}
	callAdmin(s, task, admin.MethodCancel, admin.CancelRequest{Node: id}, nil)
}

func sendInvalidRequest(s *simulation, task *eventloop.Task) {
	const absentID = 999
	pods := admin.Target{Name: "pods"}
	call := drawElement(s.random, []struct {
		method          string
		request         any
		expectedRefusal string
	}{
		{"absent", nil, "unknown admin method"},
		{admin.MethodMove, "text", "malformed admin request"},
		{admin.MethodMove, admin.MoveRequest{Target: pods, To: absentID}, "does not exist"},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: pods}, "unknown rule kind"},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: pods, Kind: admin.RulePin}, "at least one shard"},
		{admin.MethodSetRule, admin.SetRuleRequest{Target: pods, Kind: admin.RuleSpread, ShardCount: 99}, "--over is 99"},
		{admin.MethodSplit, admin.SplitRequest{Target: pods, Parts: 1}, "--parts is 1"},
		{admin.MethodSplit, admin.SplitRequest{Target: pods, Parts: 2, At: []string{"b"}}, "pass either"},
		{admin.MethodSplit, admin.SplitRequest{Target: pods, AtKeys: []string{"/other"}}, "must be a key under"},
		{admin.MethodAddShard, admin.AddShardRequest{ReplicaCount: 2}, "3 or 5 replicas"},
		{admin.MethodAddShard, admin.AddShardRequest{Nodes: []domain.NodeID{absentID, 1, 2}}, "not a live storage node"},
		{admin.MethodRemoveShard, admin.ShardRequest{Shard: domain.CatalogShard}, "does not exist"},
		{admin.MethodDrainNode, admin.NodeRequest{Node: absentID}, "does not exist"},
		{admin.MethodRemoveNode, admin.NodeRequest{Node: absentID}, "not registered"},
		{admin.MethodCancel, admin.CancelRequest{Node: absentID}, "does not exist"},
		{admin.MethodProgress, admin.Goal{Index: &domain.Index{Prefix: "/registry/secrets/", Name: "type"}}, "was cancelled"},
		{admin.MethodSettings, admin.SettingsRequest{ReplicaCount: new(2)}, "replica count is 2"},
		{admin.MethodProgress, admin.Goal{AddedShard: absentID}, "was cancelled"},
	}...)
	checkReply(s, callAdmin(s, task, call.method, call.request, nil, call.expectedRefusal).err != nil, "%s %+v succeeded", call.method, call.request)
}

// checkSettings writes the scenario's values, so that a delayed copy of a request changes nothing.
func checkSettings(s *simulation, task *eventloop.Task) {
	callAdmin(s, task, admin.MethodSetBalancer, admin.BalancerRequest{IsEnabled: s.isBalancerEnabled}, nil)
	var settings admin.Settings
	if callAdmin(s, task, admin.MethodSettings, admin.SettingsRequest{ReplicaCount: &s.replicaCount}, &settings).err == nil {
		checkReply(s, settings.ReplicaCount == s.replicaCount && settings.IsBalancerEnabled == s.isBalancerEnabled && len(settings.Warnings) == 0,
			"settings %+v differ from the scenario", settings)
	}
}

// checkBackupCalls checks that the revision for a past time precedes a write that started after that time.
func checkBackupCalls(s *simulation, task *eventloop.Task) {
	p, startTime := s.drawProcess(cluster.RoleGateway), s.world.GetTime()
	if p == nil || !s.clients.hasClients {
		return
	}
	var written, found domain.Revision
	s.clients.sendWrite(p, wire.Write{Key: keys[len(keys)-2], Mutation: wire.MutationPut, Value: s.clients.createValue(0)}, func(reply *wire.WriteReply, err error) {
		if err == nil {
			written = reply.Revision
		}
	})
	task.Sleep(time.Second / 2)
	// The controller applies the age at some time during the call.
	const maxCallDuration = 100 * time.Millisecond
	deadline := s.world.GetTime() + maxCallDuration
	if callAdmin(s, task, admin.MethodFindRevision, admin.FindRevisionRequest{Age: deadline - startTime}, &found, "no retained revision").err == nil {
		checkReply(s, written == 0 || s.world.GetTime() > deadline || found < written, "revision %d for the time %v includes the later write %d", found, startTime, written)
	}
	if outcome := callAdmin(s, task, admin.MethodRecordBackup, admin.RecordBackupRequest{StartTime: time.Unix(1, 0)}, nil); outcome.err == nil {
		checkReply(s, s.getState().LastBackupUnixTime == 1, "the catalog lacks the recorded backup")
	}
}
