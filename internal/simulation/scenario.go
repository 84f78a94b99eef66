package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// scenario is the configuration of a run. Each seed enables only some of the faults, so that those
// occur often enough to interact.
type scenario struct {
	coordinatorCount, storageNodeCount, gatewayCount int
	// The late nodes start after the cluster has formed. Two late coordinators make a catalog of three grow.
	lateCoordinatorCount, lateStorageNodeCount int
	// hasZones assigns the nodes to three zones in turn. The controller then undoes some replica moves of the operator.
	hasZones bool
	// coordinatorsHaveStorage gives the storage role to the founding coordinators too.
	coordinatorsHaveStorage  bool
	shardCount, replicaCount int

	// changesShards lets the operator add and remove shards, set rules and drain nodes.
	changesShards      bool
	isBalancerEnabled  bool
	hasProductionScrub bool

	tuning tuning.Values
	// maxLogBytes, when small, makes lagging replicas need snapshots.
	maxLogBytes int64
	// watchBufferBytes and valueCacheBytes, when small, force reads from the store.
	watchBufferBytes, valueCacheBytes int64
	// listMemoryBytes and scanConcurrency, unless zero, make lists wait for each other.
	listMemoryBytes int64
	scanConcurrency int
	// chunkBytes, unless zero, is the size of the parts of moves, snapshots, lists and history.
	chunkBytes         int
	moveBytesPerSecond int64
	blockKeyCount      int
	deadNodeTimeout    time.Duration

	conditions    world.Conditions
	faults        []fault
	injectorCount int
	// hotKeyCount is the number of keys that get most of the writes.
	hotKeyCount int
	// compactionInterval is the longest time between two compactions.
	compactionInterval time.Duration
}

func drawScenario(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	drawn := scenario{
		coordinatorCount: 3, storageNodeCount: drawElement(random, 3, 4, 5), gatewayCount: drawElement(random, 2, 3),
		shardCount: drawElement(random, 2, 2, 3), replicaCount: 3, hasZones: random.IntN(3) == 0,
		lateCoordinatorCount: drawElement(random, 0, 0, 0, 0, 1, 1, 2), lateStorageNodeCount: drawElement(random, 0, 0, 0, 1),
		changesShards: random.IntN(3) == 0, isBalancerEnabled: random.IntN(2) == 0,

		// Its own generator keeps a new threshold from changing the topology and the faults of each seed.
		tuning:             tuning.DrawValues(rand.New(rand.NewPCG(seed, 2))),
		maxLogBytes:        drawElement[int64](random, 1<<10, 8<<10, 1<<20),
		watchBufferBytes:   drawElement[int64](random, 2<<10, 1<<20),
		listMemoryBytes:    drawElement[int64](random, 0, 2<<10, 16<<10),
		scanConcurrency:    drawElement(random, 0, 0, 1),
		valueCacheBytes:    drawElement[int64](random, 1<<10, 8<<10, 1<<20, 1<<20),
		chunkBytes:         drawElement(random, 0, 80, 300),
		moveBytesPerSecond: drawElement[int64](random, 0, 0, 10<<10),
		blockKeyCount:      drawElement(random, 4, 4, 0),
		deadNodeTimeout:    drawElement(random, 2*time.Second, time.Minute),

		conditions: world.Conditions{
			MinLatency: 50 * time.Microsecond, MaxLatency: drawElement(random, 300*time.Microsecond, time.Millisecond, 4*time.Millisecond),
			LossRate: drawElement(random, 0, 0, 0.002, 0.01), DuplicationRate: drawElement(random, 0, 0.01, 0.05),
			DelayRate: drawElement(random, 0, 0.005, 0.03), MaxDelay: drawElement(random, 10*time.Millisecond, 100*time.Millisecond, time.Second),
			MaxBackgroundTime: drawElement(random, 100*time.Microsecond, time.Millisecond, 4*time.Millisecond),
			BatchRate:         drawElement(random, 0, 0.2, 0.7),
		},
		injectorCount: drawElement(random, 1, 2, 2), hotKeyCount: drawElement(random, 1, 3, len(keys)),
		compactionInterval: drawElement(random, 500*time.Millisecond, 3*time.Second),
	}
	switch random.IntN(8) {
	case 0:
		drawn.coordinatorCount = 5
	case 6:
		drawn.coordinatorCount = 6
	case 1:
		drawn.storageNodeCount, drawn.replicaCount, drawn.shardCount = 6, 5, 2
	case 2:
		drawn.storageNodeCount, drawn.coordinatorsHaveStorage = 1, true
	case 5:
		drawn.storageNodeCount, drawn.coordinatorsHaveStorage = drawElement(random, 0, 0, 0, 2), true
	case 3, 4:
		drawn.storageNodeCount, drawn.shardCount = 6, 2 // The replica sets start disjoint.
	}
	drawn.faults = slices.DeleteFunc(slices.Clone(optionalFaults), func(f fault) bool { return f.isExclusive && drawn.injectorCount > 1 })
	random.Shuffle(len(drawn.faults), func(i, j int) { drawn.faults[i], drawn.faults[j] = drawn.faults[j], drawn.faults[i] })
	// Some faults need a certain topology, so every scenario has a crash, which needs none.
	drawn.faults = append(drawn.faults[:2+random.IntN(5)], nodeCrash)
	return drawn
}
