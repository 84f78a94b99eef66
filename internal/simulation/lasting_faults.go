package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

const (
	// recoveryTimeout is the bound of P8: how long a request or a watch may stall while the fault lasts.
	// Slow links within the core add recoveryRoundTripCount of their round trips.
	recoveryTimeout        = 10 * time.Second
	recoveryRoundTripCount = 20
	healthTimeout          = 5 * time.Second
	countRecoveries        = "recoveries during a lasting fault"
)

func init() {
	registerFaults([]fault{{name: "lasting link faults", inject: injectLastingLinkFaults, isExclusive: true}})
}

// injectLastingLinkFaults checks P8 under a random pattern, which may begin at a step of a move or
// with a change of the sequencer's epoch.
func injectLastingLinkFaults(s *simulation, task *eventloop.Task) bool {
	s.clients.isCheckingRecovery = true
	defer func() { s.clients.isCheckingRecovery = false }()
	hasSlowCore := s.drawChance(0.25)
	if !s.pollUntil(task, healthTimeout, func() bool { return isHealthy(s) }) || hasSlowCore && (!waitUntilBacklogsHaveDrained(s, task) || !waitUntilReplicasHaveCaughtUp(s, task)) {
		return false
	}
	waitUntilDisksHaveSpace(s, task)
	if s.drawChance(0.5) {
		awaitMoveStep(s, task, drawElement(s.random, wire.StepFence, wire.StepConfirm, wire.StepActivate))
	} else if s.drawChance(0.5) {
		s.sealEpoch()
	}
	return checkRecovery(s, task, drawLinkPattern(s, hasSlowCore))
}

// waitUntilBacklogsHaveDrained waits until each gateway has at most a client's and the operator's request, unless the memory limits are those of production.
// A log entry otherwise returns one previous value, so each write of a hot key would take a round of the slow core. The result is false after healthTimeout.
func waitUntilBacklogsHaveDrained(s *simulation, task *eventloop.Task) bool {
	production, hasBacklog := tuning.NewDefault(), func(m *machine) bool { return m.process == nil || m.process.requestCount > 2 }
	return s.tuning.LargeValues == production.LargeValues && s.tuning.Replication == production.Replication ||
		s.pollUntil(task, healthTimeout, func() bool { return !slices.ContainsFunc(s.listMachines(cluster.RoleGateway), hasBacklog) })
}

// waitUntilReplicasHaveCaughtUp waits until each replica has applied all that its group has applied now, unless the chunks have the size of
// production. Over a slow link, a snapshot in smaller chunks outlasts recoveryTimeout. The result is false after healthTimeout.
func waitUntilReplicasHaveCaughtUp(s *simulation, task *eventloop.Task) bool {
	if s.chunkBytes == 0 {
		return true
	}
	appliedIndexes := map[domain.ShardID]uint64{}
	for _, shard := range s.getState().Shards {
		for _, m := range s.listReplicaMachines(&shard) {
			if group := m.process.Host.FindGroup(shard.ID); group != nil {
				appliedIndexes[shard.ID] = max(appliedIndexes[shard.ID], group.GetAppliedIndex())
			}
		}
	}
	isLagging := func(shard cluster.Shard) bool { return !haveOthersApplied(s, nil, shard.ID, appliedIndexes[shard.ID]) }
	return s.pollUntil(task, healthTimeout, func() bool { return isHealthy(s) && !slices.ContainsFunc(s.getState().Shards, isLagging) })
}

// isHealthy reports whether all nodes are ready, and no group changes its replicas.
func isHealthy(s *simulation) bool {
	return isRepaired(s) && !slices.ContainsFunc(s.getState().Shards, func(shard cluster.Shard) bool { return shard.IsReconfiguring() }) &&
		!slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process == nil || m.process.CheckReadiness() != nil })
}

// checkRecovery runs a client from each gateway, at once and again after the cluster has reacted. With half
// of the seeds, the gateways are busy. It then ends pattern. It returns false if a replica move has taken a majority out of the core meanwhile.
func checkRecovery(s *simulation, task *eventloop.Task, pattern *linkPattern) (isPromised bool) {
	defer pattern.restoreLinks()
	isPromised = true
	defer task.Loop.RunEvery(pollInterval, func() { isPromised = isPromised && pattern.hasAllMajorities(s) }).Stop()
	gateways, startTime := s.listMachines(cluster.RoleGateway), s.world.GetTime()
	// Random loss and delays are faults that change, and so is noise for a detector without a delay.
	checksSettling := s.tuning.Placement.SlowDelay > 0 && s.drawChance(0.1)
	if checksSettling {
		s.world.LossRate, s.world.DelayRate, s.world.DuplicationRate = 0, 0, 0
		defer func() { s.world.Conditions = s.conditions }()
	}
	for _, m := range gateways {
		// With a backlog of one value, the writes for a shard take their slow round trips in turn. The timeout is that of one write.
		if largeValues := &m.process.Loop.Tuning.LargeValues; pattern.coreDelay > 0 {
			largeValues.BacklogBytes = tuning.NewDefault().LargeValues.BacklogBytes
			defer func() { *largeValues = s.tuning.LargeValues }()
		}
		// A window of a few requests would carry only a fraction of that rate over a slow link.
		if s.tuning.ShardClient == tuning.NewDefault().ShardClient {
			if reads := &m.process.Loop.Tuning.PointReads; reads.MaxOpenCount > 0 {
				reads.MaxOpenCount = tuning.NewDefault().PointReads.MaxOpenCount
				defer func() { *reads = s.tuning.PointReads }()
			}
			defer startReads(s, task, m).Stop()
		}
	}
	task.RunParallel(len(gateways), func(task *eventloop.Task, index int) {
		client := &failoverClient{simulation: s, gateway: gateways[index].process, isPromised: &isPromised}
		client.timeout = recoveryTimeout + 2*recoveryRoundTripCount*pattern.coreDelay
		client.checkAllOperations(task)
		task.Sleep(s.world.DrawDuration(0, recoveryTimeout/2))
		client.checkAllOperations(task)
	})
	if checksSettling {
		checkSettling(s, task, startTime, &isPromised)
	}
	if isPromised {
		s.result.Counts[countRecoveries]++
	}
	return isPromised
}

// startReads sends 200 reads a second through gateway, unless that has withdrawn.
func startReads(s *simulation, task *eventloop.Task, gateway *machine) *eventloop.Timer {
	return task.Loop.RunEvery(5*time.Millisecond, func() {
		if p := gateway.process; !p.Withdrawal.IsWithdrawn() {
			s.runOnProcess(p, func() { p.Gateway.Read(drawElement(s.random, keys...), func(*wire.ReadReply, error) {}) })
		}
	})
}

// failoverClient leaves a gateway only when that withdraws, like a watch of etcd's client.
type failoverClient struct {
	*simulation
	gateway *process
	timeout time.Duration
	// isPromised is false once the condition of P8 no longer holds.
	isPromised *bool
}

func (c *failoverClient) checkAllOperations(task *eventloop.Task) {
	stream := &watchStream{watches: []*oracle.Watch{c.history.AddWatch(keyspace.Span{}, c.history.GetFloor())}}
	selected := c.selectKeys()
	task.RunParallel(len(selected), func(task *eventloop.Task, index int) { c.checkKey(task, selected[index]) })
	c.requireSuccess(task, "a catalog command", func(p *process, done func(error)) {
		c.history.AddCompaction(1)
		c.runOnProcess(p, func() {
			p.Loop.StartTask(func(task *eventloop.Task) {
				err := p.Catalog.Compact(task, 1)
				if errors.Is(err, catalogstate.ErrAlreadyCompacted) {
					err = nil
				}
				done(err)
			})
		})
	})
	c.checkWatch(task, stream, c.history.GetFloor())
}

// selectKeys returns a random key of each shard and of each moving span.
func (c *failoverClient) selectKeys() (selected []string) {
	state, shuffled := c.getState(), slices.Clone(keys)
	c.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	addFirstKey := func(isMatch func(string) bool) {
		if index := slices.IndexFunc(shuffled, isMatch); index >= 0 {
			selected = append(selected, shuffled[index])
		}
	}
	for _, shard := range state.Shards {
		addFirstKey(func(key string) bool { return state.Routing.FindRoute(key).Shard == shard.ID })
	}
	for _, move := range state.Moves {
		addFirstKey(move.Span.ContainsKey)
	}
	return selected
}

func (c *failoverClient) checkKey(task *eventloop.Task, key string) {
	c.requireSuccess(task, "a write of "+key, func(p *process, done func(error)) {
		c.clients.sendWrite(p, wire.Write{Key: key, Mutation: wire.MutationPut, Value: c.clients.createValue(0)}, func(_ *wire.WriteReply, err error) { done(err) })
	})
	c.requireSuccess(task, "a read of "+key, func(p *process, done func(error)) {
		c.clients.sendRead(p, key, func(_ *wire.ReadReply, err error) { done(err) })
	})
	c.requireSuccess(task, "a list of "+key, func(p *process, done func(error)) {
		c.clients.sendList(p, gateway.ListRequest{Span: keyspace.NewKeySpan(key)}, func(_ oracle.Page, err error) { done(err) })
	})
}

// checkWatch requires each response within the timeout, until the only watch of stream has reached target.
func (c *failoverClient) checkWatch(task *eventloop.Task, stream *watchStream, target domain.Revision) {
	defer c.clients.disconnectStream(stream)
	for *c.isPromised && !stream.hasReached(target) {
		next := stream.watches[0].Position + 1
		c.requireSuccess(task, fmt.Sprint("a watch from revision ", next), func(p *process, done func(error)) {
			stream.onResponse = func() {
				if stream.hasReached(next) {
					done(nil)
				}
			}
			if stream.connection == nil || stream.connection.process != p {
				c.clients.connectStreamTo(stream, p)
			}
			c.clients.callStream(stream, (*watch.Stream).RequestProgress)
			stream.onResponse()
		})
	}
}

// requireSuccess repeats start until it succeeds, and fails the run if that takes the timeout.
func (c *failoverClient) requireSuccess(task *eventloop.Task, description string, start func(p *process, done func(error))) {
	var pending *process
	hasSucceeded := false
	if !c.pollUntil(task, c.timeout, func() bool {
		switch p := c.gateway; {
		case hasSucceeded || !*c.isPromised:
			return true
		case p.Withdrawal.IsWithdrawn():
			c.gateway, pending = c.drawProcess(cluster.RoleGateway), nil
		case pending != p:
			pending = p
			start(p, func(err error) {
				hasSucceeded = hasSucceeded || err == nil
				if pending == p {
					pending = nil
				}
			})
		}
		return false
	}) {
		c.failTask(task, RuleLiveness, "%s through gateway %d has stalled for %v under lasting link faults\n%s", description, c.gateway.Loop.ID, c.timeout, c.describeCluster())
	}
}
