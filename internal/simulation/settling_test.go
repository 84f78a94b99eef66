package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// writeLoad records the writes that fail, or that take minStall or more.
type writeLoad struct {
	timer        *eventloop.Timer
	failureCount int
	// lastStallStart is when the last such write began, and totalStall how long a gateway with clients had one.
	longestStall, totalStall, lastStallStart time.Duration
}

const minStall = 100 * time.Millisecond

// startWrites sends 10 writes a second, of about valueSize bytes, through each of gateways that has not withdrawn.
func (c topology) startWrites(task *eventloop.Task, gateways []*machine, valueSize int) *writeLoad {
	load, openCounts := &writeLoad{}, map[*machine]int{}
	load.timer = task.Loop.RunEvery(minStall, func() {
		for _, gateway := range slices.DeleteFunc(slices.Clone(gateways), isWithdrawn) {
			if openCounts[gateway]++; openCounts[gateway] > 1 {
				load.totalStall += minStall
			}
			startTime, write := c.world.GetTime(), wire.Write{Key: drawElement(c.random, keys...), Mutation: wire.MutationPut, Value: c.clients.createValue(valueSize)}
			c.clients.sendWrite(gateway.process, write, func(_ *wire.WriteReply, err error) {
				if openCounts[gateway]--; err != nil {
					load.failureCount++
				}
				if duration := c.world.GetTime() - startTime; duration >= minStall {
					load.longestStall, load.lastStallStart = max(load.longestStall, duration), max(load.lastStallStart, startTime)
				}
			})
		}
	})
	return load
}

// runOnBalancedTopology runs body once the balancer has spread the leaders of six shards.
func runOnBalancedTopology(t *testing.T, seed uint64, body func(topology, *eventloop.Task)) {
	t.Helper()
	selected := newTopologyScenario()
	selected.shardCount, selected.hasZones, selected.isBalancerEnabled = 6, true, true
	runOnScenario(t, seed, selected, func(c topology, task *eventloop.Task) {
		task.Sleep(20 * time.Second)
		body(c, task)
	})
}

func (c topology) listZone(index int) []*machine {
	return []*machine{c.coordinators[index], c.storageNodes[index], c.gateways[index]}
}

func TestCutBetweenTwoZonesCausesOneShortStallAndNoElection(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("zone=", index), func(t *testing.T) {
			t.Parallel()
			runOnBalancedTopology(t, uint64(index+1), func(c topology, task *eventloop.Task) {
				load := c.startWrites(task, c.gateways, 0)
				defer load.timer.Stop()
				task.Sleep(2 * time.Second)
				expected, cutTime := countReactions(c.simulation), c.world.GetTime()
				defer c.network.partitionMachines(c.listZone(index), c.listZone((index+1)%3))()
				task.Sleep(5 * time.Minute)
				assert.Equal(t, expected, countReactions(c.simulation))
				assert.Zero(t, load.failureCount)
				assert.Less(t, load.lastStallStart-cutTime, 2*time.Second)
				assert.Less(t, load.longestStall, time.Second)
				t.Logf("longest write %v", load.longestStall)
			})
		})
	}
}

func TestLeadersStayWhileAllDisksAreSlow(t *testing.T) {
	for _, seed := range []uint64{1, 18, 23} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkLeadersWithSlowDisks(t, seed) })
	}
}

func checkLeadersWithSlowDisks(t *testing.T, seed uint64) {
	runOnBalancedTopology(t, seed, func(c topology, task *eventloop.Task) {
		defer c.startWrites(task, c.gateways[:1], 0).timer.Stop()
		expected := countReactions(c.simulation)
		for _, m := range slices.Concat(c.coordinators, c.storageNodes) {
			m.process.runner.MinDiskDelay = 2500 * time.Millisecond
			defer func() { m.process.runner.MinDiskDelay = 0 }()
		}
		task.Sleep(2 * time.Minute)
		assert.Equal(t, expected, countReactions(c.simulation))
	})
}

// The replicas of a shard notice the start and the end of the outage at different times.
func TestLeadersStayWhileAllStorageNodesLackTheCoordinators(t *testing.T) {
	runOnBalancedTopology(t, 1, func(c topology, task *eventloop.Task) {
		defer c.startWrites(task, c.gateways[:1], 0).timer.Stop()
		expected := countReactions(c.simulation)
		for range 3 {
			undo := c.network.partitionMachines(c.coordinators, c.storageNodes)
			task.Sleep(time.Second)
			undo()
			task.Sleep(5 * time.Second)
		}
		assert.Equal(t, expected, countReactions(c.simulation))
	})
}

func (c topology) countLedShards(m *machine) (count int) {
	if m.process != nil {
		for _, group := range m.process.Host.ListGroups() {
			if group.IsLeader() {
				count++
			}
		}
	}
	return count
}

func TestRepeatedFaultDoesLessHarmEachTime(t *testing.T) {
	const repetitionCount = 8
	for name, startFault := range map[string]func(topology) (undo func()){
		"crash loop": func(c topology) func() {
			c.crashMachines(c.storageNodes[0])
			return func() { c.restartMachines(c.storageNodes[0]) }
		},
		"link between zones":      func(c topology) func() { return c.network.partitionMachines(c.listZone(0), c.listZone(1)) },
		"links of a storage node": func(c topology) func() { return c.network.partitionMachines(c.storageNodes[:1], c.machines) },
		"links of a gateway":      func(c topology) func() { return c.network.partitionMachines(c.gateways[:1], c.machines) },
	} {
		for _, period := range []time.Duration{2 * time.Second, 8 * time.Second, 30 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprint(name, "/", period), func(t *testing.T) {
				t.Parallel()
				runOnBalancedTopology(t, 1, func(c topology, task *eventloop.Task) {
					load := c.startWrites(task, c.gateways, 0)
					defer load.timer.Stop()
					// The harm is the time that writes have stalled. Each leadership that the first storage node loses counts as minStall.
					var harms []time.Duration
					for range repetitionCount {
						ledCount, undo := c.countLedShards(c.storageNodes[0]), startFault(c)
						task.Sleep(min(period/2, 20*time.Second))
						lostCount := max(ledCount-c.countLedShards(c.storageNodes[0]), 0)
						undo()
						task.Sleep(period - min(period/2, 20*time.Second))
						harms = append(harms, load.totalStall+time.Duration(lostCount)*minStall)
						load.totalStall = 0
					}
					t.Log(harms)
					assert.Less(t, 2*slices.Max(harms[repetitionCount/2:]), slices.Max(harms[:2]))
					assert.Less(t, 2*(harms[5]+harms[6]+harms[7]), harms[0]+harms[1]+harms[2])
				})
			})
		}
	}
}

// The gateway only writes, so it reads the sequencer just for its health checks.
func TestShortStallsOfAGatewayCountInEveryPhaseOfItsChecks(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * time.Millisecond {
		runOnTopology(t, func(c topology, task *eventloop.Task) {
			defer c.startWrites(task, c.gateways, 0).timer.Stop()
			task.Sleep(3*time.Second + phase)
			for range 4 {
				undo := c.network.partitionMachines(c.gateways[:1], c.machines)
				task.Sleep(time.Second)
				undo()
				task.Sleep(time.Second)
			}
			assert.True(t, isWithdrawn(c.gateways[0]), "phase %v", phase)
		})
	}
}

func TestIdleClusterSendsFewMessages(t *testing.T) {
	const measuredSeconds, maxRate = 20, 2200
	selected := newTopologyScenario()
	selected.gatewayCount, selected.storageNodeCount, selected.shardCount = 80, 12, 32
	selected.hasProductionScrub = true
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		task.Sleep(10 * time.Second)
		counts, totalCount := map[string]int{}, 0
		c.network.awaitMessage(task, measuredSeconds*time.Second, func(_, _ domain.NodeID, message wire.Message) bool {
			counts[fmt.Sprintf("%T", message)]++
			totalCount++
			return false
		})
		t.Logf("%d messages/s; counts: %v", totalCount/measuredSeconds, counts)
		assert.LessOrEqual(t, totalCount, maxRate*measuredSeconds)
	})
}
