// Package scale runs the production protocol code of a large cluster on simulated time, and counts its messages and packets.
//
// Unlike package simulation, it injects no random faults, and it models what a packet costs: a node batches, defers and polls
// as package transport does, and each socket call occupies its loop. The network and background work take time too. Protocol code
// takes none, except with Options.ChargesCoordinators, so latencies are lower bounds. Without that option, a seed determines a run.
//
// A Cluster is not safe for concurrent use.
package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	zoneCount    = 3
	replicaCount = 3
	// waitTimeout bounds the simulated time of a step that waits for the cluster.
	waitTimeout = 2 * time.Minute
	// startPeriod is the time over which the starts of nodes are spread. Their periodic messages would otherwise all coincide.
	startPeriod          = time.Second
	totalValueCacheBytes = 1 << 30
)

// Options describe a Cluster. Its nodes have one role each, and are spread evenly over three zones.
type Options struct {
	Seed                                                         uint64
	CoordinatorCount, StorageNodeCount, GatewayCount, ShardCount int
	// WideShardCount is the number of shards of the type pods. Each other type has four.
	WideShardCount int
	// RoundTrip and DiskDelay are the means of a network round trip and of a piece of background work.
	RoundTrip, DiskDelay time.Duration
	// Jitter is the mean of a further, heavy-tailed part of each round trip.
	Jitter time.Duration
	// PacketCost is the time that each sent or received packet takes of one network thread of its node, beside the loop.
	PacketCost time.Duration
	// ChargesCoordinators makes each batch of a coordinator last as long in simulated time as its code has taken on this machine.
	ChargesCoordinators bool
	// BalancerTrafficFactor is tuning.Balancer.TrafficFactor. Zero disables the balancer.
	BalancerTrafficFactor int64
}

// NewOptions returns the options of a cluster with six coordinators and three storage nodes for each shard.
func NewOptions(shardCount, gatewayCount int) Options {
	return Options{
		Seed: 1, CoordinatorCount: 6, StorageNodeCount: replicaCount * shardCount, GatewayCount: gatewayCount, ShardCount: shardCount,
		WideShardCount: min(shardCount, 100), RoundTrip: 500 * time.Microsecond, DiskDelay: 500 * time.Microsecond,
	}
}

// Cluster is a simulated cluster and its clients.
type Cluster struct {
	options Options
	world   *world.World
	records []cluster.Node
	// processes holds the latest process of node i+1 at index i, and retiredProcesses the earlier ones.
	processes, retiredProcesses []*process
	encodingBuffer              []byte
	// err is the first halt or wrong answer.
	err error
	workload
	measurement
}

// Start schedules the starts of all nodes. WaitUntilReady must precede the first request.
func Start(options Options) (*Cluster, error) {
	if min(options.CoordinatorCount, options.GatewayCount, options.ShardCount) < 1 || options.StorageNodeCount < replicaCount {
		return nil, fmt.Errorf("a cluster needs a coordinator, a gateway, a shard and %d storage nodes", replicaCount)
	}
	if min(options.RoundTrip, options.Jitter, options.DiskDelay, options.PacketCost) < 0 {
		return nil, errors.New("the round trip, the jitter, the disk delay and the packet cost must not be negative")
	}
	c := &Cluster{options: options, world: world.New(options.Seed), workload: workload{acknowledgedRevisions: map[string]domain.Revision{}}}
	c.addRecords(cluster.RoleCoordinator, options.CoordinatorCount)
	c.addRecords(cluster.RoleStorage, options.StorageNodeCount)
	c.addRecords(cluster.RoleGateway, options.GatewayCount)
	c.StartMeasurement()
	for _, record := range c.records {
		c.processes = append(c.processes, c.startProcess(record, vfs.NewCrashableMem(), world.BootRecord{}))
	}
	c.RunEvery(loadInterval, c.generateLoad)
	return c, nil
}

func (c *Cluster) addRecords(role cluster.Role, count int) {
	for range count {
		id := domain.NodeID(len(c.records) + 1)
		c.records = append(c.records, cluster.Node{ID: id, Roles: []cluster.Role{role}, Zone: getZone(int(id)), PeerAddress: fmt.Sprint("node", id, ":1")})
	}
}

func getZone(index int) string { return fmt.Sprint("zone-", index%zoneCount) }

func (c *Cluster) startProcess(record cluster.Node, fs *vfs.MemFS, bootRecord world.BootRecord) *process {
	p := &process{cluster: c, record: record, fs: fs, bootRecord: bootRecord, links: map[domain.NodeID]*link{}}
	p.profileLabels = pprof.WithLabels(context.Background(), pprof.Labels("role", fmt.Sprint(record.Roles[0])))
	p.loop = eventloop.New(record.ID, p, rand.New(rand.NewPCG(c.world.Random.Uint64(), 0)), slog.New(logCounter{&c.measurement}))
	p.loop.Tuning.Balancer.TrafficFactor = max(c.options.BalancerTrafficFactor, 1)
	options := node.Options{
		Nodes: c.records, KeyPrefix: keyspace.DefaultPrefix, FS: fs, Directory: "/data",
		ValueCacheBytes: totalValueCacheBytes / int64(max(c.options.StorageNodeCount, 256)), AdjustPebbleOptions: world.DisableBackgroundWork,
		Settings: cluster.Settings{
			ReplicaCount: replicaCount, InitialShardCount: c.options.ShardCount, InitialStorageNodeCount: c.options.StorageNodeCount,
			MinRetention: 30 * time.Minute, IsBalancerEnabled: c.options.BalancerTrafficFactor > 0,
		},
	}
	options.Replication.WriteBuffers, options.Replication.BootRecord = engine.NewPool(world.MemTableBytes), &p.bootRecord
	options.Replication.GetFileIdentity = func(string, string) (string, error) { return "0", nil }
	if record.HasRole(cluster.RoleGateway) {
		p.loop.SetTickSource(p)
	}
	c.world.Schedule(c.world.DrawDuration(0, startPeriod), func() {
		var err error
		if p.state != stateStarting {
			return
		}
		if p.node, err = node.Start(p.loop, options); err != nil {
			p.Halt(err)
			return
		}
		p.state = stateRunning
		p.postEvent(func() {})
	})
	return p
}

func (c *Cluster) recordError(err error) { c.err = cmp.Or(c.err, err) }

func (c *Cluster) listGateways() []*process {
	return c.processes[c.options.CoordinatorCount+c.options.StorageNodeCount:]
}

// RunFor advances the simulated time. It returns the first halt of a node or wrong answer since Start.
func (c *Cluster) RunFor(duration time.Duration) error {
	c.world.RunUntil(duration, func() bool { return c.err != nil })
	return c.err
}

// RunEvery runs action outside any node, at each interval of simulated time.
func (c *Cluster) RunEvery(interval time.Duration, action func()) {
	c.world.Schedule(interval, func() {
		action()
		c.RunEvery(interval, action)
	})
}

// waitUntil advances the simulated time in steps of interval until check returns nil.
func (c *Cluster) waitUntil(interval time.Duration, check func() error) error {
	deadline := c.world.GetTime() + waitTimeout
	for err := check(); err != nil; err = check() {
		if c.world.GetTime() >= deadline {
			return fmt.Errorf("timeout after %v: %w", waitTimeout, err)
		}
		if err := c.RunFor(interval); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilReady returns once all running nodes are ready.
func (c *Cluster) WaitUntilReady() error {
	return c.waitUntil(100*time.Millisecond, func() error {
		for _, p := range c.processes {
			if p.state == stateStarting {
				return fmt.Errorf("node %d has not started", p.record.ID)
			} else if p.state != stateRunning {
				continue
			}
			if err := p.node.CheckReadiness(); err != nil {
				return fmt.Errorf("node %d is not ready: %w", p.record.ID, err)
			}
		}
		return nil
	})
}

// StopNodes stops the selected coordinators and storage nodes. Silent ones drop packets instead of refusing connections.
// The gateways stay up, since clients would carry their load over to the others.
func (c *Cluster) StopNodes(isSilent bool, isSelected func(cluster.Node) bool) {
	for _, p := range c.processes {
		if !p.record.HasRole(cluster.RoleGateway) && isSelected(p.record) {
			if p.state = stateKilled; isSilent {
				p.state = stateSilent
			}
		}
	}
}

// IsInFirstZone selects one of the three zones for StopNodes.
func IsInFirstZone(record cluster.Node) bool { return record.Zone == getZone(0) }

// RestartNodes starts all stopped nodes as after a loss of power.
func (c *Cluster) RestartNodes() {
	for index, p := range c.processes {
		if p.state == stateKilled || p.state == stateSilent {
			p.bootRecord.RestartMachine()
			restarted := c.startProcess(p.record, p.fs.CrashClone(vfs.CrashCloneCfg{}), p.bootRecord)
			c.processes[index], c.retiredProcesses = restarted, append(c.retiredProcesses, p)
		}
	}
}

// Close releases the databases and goroutines of all processes.
func (c *Cluster) Close() {
	c.SetLoad(0, 0)
	processes := slices.Concat(c.processes, c.retiredProcesses)
	openCount := 0
	for _, p := range processes {
		if p.startClosing(); p.node != nil {
			openCount++
			p.postEvent(func() { p.node.Close(func() { openCount-- }) })
		}
	}
	c.world.RunUntil(time.Second, func() bool { return openCount == 0 })
	for _, p := range processes {
		p.loop.Close()
	}
}
