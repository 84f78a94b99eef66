package simulation

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	countStallTransfers = "log: transferring a leadership that makes no progress"
	withdrawalTimeout   = 5 * time.Second
)

func TestRecoveryUnderLastingLinkFaults(t *testing.T) {
	recoveryCount := 0
	RunSeeds(Options{Seed: 1, Fault: "lasting link faults"}, scaleSeedCount(20), runtime.GOMAXPROCS(0), func(result *Result) bool {
		recoveryCount += result.Counts[countRecoveries]
		return assert.Empty(t, result.FormatViolations())
	})
	assert.Positive(t, recoveryCount)
}

func TestFifthCoordinatorCountsTowardTheCoreOnceItIsAWitness(t *testing.T) {
	selected := newTopologyScenario()
	selected.lateCoordinatorCount = 2
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		pattern := &linkPattern{core: excludeMachines(c.machines, c.coordinators[:2]...)}
		c.waitUntil(task, "the fifth coordinator to vote", func() bool { return pattern.hasMajority(c.simulation, c.getState().Shards[0]) })
		assert.Len(t, c.getState().ListWitnessCoordinators(), 4)
		assert.False(t, pattern.hasAllMajorities(c.simulation))
		c.waitUntil(task, "the fifth coordinator to attest", func() bool { return pattern.hasAllMajorities(c.simulation) })
		pattern.undoes = []func(){c.network.partitionMachines(c.coordinators[:2], pattern.core)}
		assert.True(t, checkRecovery(c.simulation, task, pattern))
	})
}

// topology is a cluster with three machines of each role.
type topology struct {
	*simulation
	coordinators, storageNodes, gateways []*machine
}

func newTopologyScenario() scenario {
	return scenario{
		coordinatorCount: 3, storageNodeCount: 3, gatewayCount: 3, shardCount: 2, replicaCount: 3,
		tuning: tuning.NewDefault(), conditions: world.New(1).Conditions,
	}
}

func runOnTopology(t *testing.T, body func(topology, *eventloop.Task)) *Result {
	t.Helper()
	return runOnScenario(t, 1, newTopologyScenario(), body)
}

func runOnScenario(t *testing.T, seed uint64, selected scenario, body func(topology, *eventloop.Task)) *Result {
	t.Helper()
	result := runScenario(Options{Seed: seed}, selected, func(s *simulation, task *eventloop.Task) {
		checkAllKeysWritable(s, task)
		task.Sleep(time.Second)
		body(topology{s, s.listMachines(cluster.RoleCoordinator), s.listMachines(cluster.RoleStorage), s.listMachines(cluster.RoleGateway)}, task)
	})
	requireNoViolations(t, result)
	return result
}

// checkPartition checks P8 while targetNode is cut off from peers.
func (c topology) checkPartition(task *eventloop.Task, targetNode *machine, peers []*machine) {
	checkRecovery(c.simulation, task, &linkPattern{core: excludeMachines(c.machines, targetNode), undoes: []func(){c.network.partitionMachines([]*machine{targetNode}, peers)}})
}

func TestLeaderTransfersWorkThatItCannotFinish(t *testing.T) {
	for name, body := range map[string]func(topology, *eventloop.Task){
		"a shard leader reaches one coordinator": func(c topology, task *eventloop.Task) {
			state := c.getState()
			c.checkPartition(task, c.findLeader(&state.Shards[1]), excludeMachines(c.coordinators, c.findLeader(&state.Shards[0])))
		},
		"the catalog leader loses the storage nodes after a fence": func(c topology, task *eventloop.Task) {
			_, controller, _ := awaitMoveStep(c.simulation, task, wire.StepConfirm)
			c.checkPartition(task, controller, c.storageNodes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			result := runOnTopology(t, body)
			assert.Equal(t, 1, result.Counts[countRecoveries])
			assert.Positive(t, result.Counts[countStallTransfers])
		})
	}
}

// The leader's quorum latency is high, but not far above that of its followers, so only the controller can replace it.
func TestDistantCatalogLeaderThatLacksAllShardsIsReplaced(t *testing.T) {
	for seed := uint64(1); seed <= scaleSeedCount(4); seed++ {
		result := runOnScenario(t, seed, newTopologyScenario(), func(c topology, task *eventloop.Task) {
			_, leader, _ := awaitMoveStep(c.simulation, task, wire.StepActivate)
			followers := excludeMachines(c.coordinators, leader)
			near, far := followers[seed%2], followers[1-seed%2]
			pattern := &linkPattern{core: excludeMachines(c.machines, leader), coreDelay: 165 * time.Millisecond}
			pattern.undoes = []func(){
				delayLinks(c.simulation, leader, []*machine{near}, 443*time.Millisecond),
				delayLinks(c.simulation, far, pattern.core, pattern.coreDelay),
				c.network.blockLinks([]*machine{leader}, []*machine{far}),
				c.network.partitionMachines([]*machine{leader}, c.storageNodes),
			}
			assert.True(t, c.pollUntil(task, recoveryTimeout, func() bool { return c.countLedShards(near)+c.countLedShards(far) > 0 }), "seed %d", seed)
			checkRecovery(c.simulation, task, pattern)
		})
		assert.Equal(t, 1, result.Counts[countRecoveries])
	}
}

// The coordinators that reach the shards have a far slower quorum than the leader, which therefore refuses each transfer.
func TestFastCatalogLeaderThatLacksAllShardsFinishesAMove(t *testing.T) {
	selected := newTopologyScenario()
	selected.coordinatorCount = 5
	result := runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		_, leader, _ := awaitMoveStep(c.simulation, task, wire.StepConfirm)
		followers := excludeMachines(c.coordinators, leader)
		minority, distant := []*machine{leader, followers[0]}, followers[1]
		pattern := &linkPattern{core: excludeMachines(c.machines, minority...), coreDelay: 180 * time.Millisecond}
		pattern.undoes = []func(){
			delayLinks(c.simulation, distant, pattern.core, pattern.coreDelay),
			c.network.partitionMachines(minority, slices.Concat(followers[2:], c.storageNodes)),
			c.network.blockLinks([]*machine{distant}, followers[:1]),
		}
		checkRecovery(c.simulation, task, pattern)
	})
	assert.Equal(t, 1, result.Counts[countRecoveries])
}

func TestOnlyGatewaysThatAloneCannotServeWithdraw(t *testing.T) {
	for name, cut := range map[string]struct {
		getSides func(topology) (side, otherSide []*machine)
		// expectedCount is the number of gateways that withdraw, starting with the first.
		expectedCount int
	}{
		"one from everything":           {func(c topology) (_, _ []*machine) { return c.gateways[:1], c.machines }, 1},
		"one from storage":              {func(c topology) (_, _ []*machine) { return c.gateways[:1], c.storageNodes }, 1},
		"one from coordinators":         {func(c topology) (_, _ []*machine) { return c.gateways[:1], c.coordinators[1:] }, 1},
		"one from storage and gateways": {func(c topology) (_, _ []*machine) { return c.gateways[:1], slices.Concat(c.storageNodes, c.gateways) }, 1},
		"two from all others": {func(c topology) (_, _ []*machine) {
			return c.gateways[:2], excludeMachines(c.machines, c.gateways[:2]...)
		}, 2},
		"two with a minority of the nodes": {func(c topology) (_, _ []*machine) {
			side := slices.Concat(c.gateways[:2], c.coordinators[:1], c.storageNodes[:1])
			return side, excludeMachines(c.machines, side...)
		}, 2},
		"one from a shard leader": {func(c topology) (_, _ []*machine) {
			return c.gateways[:1], []*machine{c.findLeader(&c.getState().Shards[1])}
		}, 0},
		"all from storage":                     {func(c topology) (_, _ []*machine) { return c.gateways, c.storageNodes }, 0},
		"all from storage and each other":      {func(c topology) (_, _ []*machine) { return c.gateways, slices.Concat(c.storageNodes, c.gateways) }, 0},
		"all from coordinators and each other": {func(c topology) (_, _ []*machine) { return c.gateways, slices.Concat(c.coordinators, c.gateways) }, 0},
		"all from the rest":                    {func(c topology) (_, _ []*machine) { return c.gateways, slices.Concat(c.coordinators, c.storageNodes) }, 0},
		"no shard has a majority":              {func(c topology) (_, _ []*machine) { return c.storageNodes, c.storageNodes }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			result := runOnTopology(t, func(c topology, task *eventloop.Task) {
				undo := c.network.partitionMachines(cut.getSides(c))
				for range 3 {
					task.Sleep(withdrawalTimeout)
					for index, m := range c.gateways {
						assert.Equal(t, index < cut.expectedCount, m.process.CheckReadiness() != nil, "gateway %d is unready", m.ID)
					}
				}
				undo()
				task.Sleep(withdrawalTimeout)
			})
			require.Equal(t, cut.expectedCount, result.Counts[countWithdrawals])
		})
	}
}

func TestGatewayThatStartsCutOffWithdraws(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.network.partitionMachines(c.gateways[:1], c.machines)()
		c.crashMachines(c.gateways[0])
		c.restartMachines(c.gateways[0])
		task.Sleep(withdrawalTimeout)
		assert.True(t, c.gateways[0].process.Withdrawal.IsWithdrawn())
	})
}

func TestBurstOfReadsOverASlowLinkEndsWithinTheRecoveryTimeout(t *testing.T) {
	const readCount, roundTrip = 6000, 150 * time.Millisecond
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		p, successCount := c.gateways[0].process, 0
		defer delayLinks(c.simulation, c.gateways[0], excludeMachines(c.machines, c.gateways[0]), roundTrip/2)()
		task.Sleep(2 * time.Second)
		c.runOnProcess(p, func() {
			for range readCount {
				p.Gateway.Read(keys[0], func(_ *wire.ReadReply, err error) {
					if err == nil {
						successCount++
					}
				})
			}
		})
		assert.True(t, c.pollUntil(task, recoveryTimeout, func() bool { return successCount == readCount }))
	})
}

func TestRequestsEndWhileCoordinatorsAreUnreachable(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.network.partitionMachines(c.coordinators, c.machines)()
		p := c.gateways[0].process
		c.clients.sendRead(p, "/registry/health", func(*wire.ReadReply, error) {})
		c.clients.sendRead(p, keys[0], func(*wire.ReadReply, error) {})
		c.clients.sendList(p, gateway.ListRequest{}, func(oracle.Page, error) {})
		c.waitUntil(task, "the requests to fail", func() bool { return p.requestCount == 0 })
		assert.Equal(t, 3, c.result.Counts["answer: unavailable"])
	})
}
