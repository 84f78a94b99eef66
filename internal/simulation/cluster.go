package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	dataDirectory   = "/data"
	logSegmentBytes = 8 << 10
	scrubInterval   = 3 * time.Second
)

// machine is a node across its restarts.
type machine struct {
	cluster.Node
	fs *vfs.MemFS
	// wrapFS, unless it is nil, wraps the file system of each new process.
	wrapFS func(vfs.FS) vfs.FS
	// process is nil while the machine is down.
	process *process
	// downCount is the number of faults that keep the machine down.
	downCount int
	// verifiedDisk is the identity of fs, or zero if no process has verified it yet.
	verifiedDisk domain.DiskID
	// fileIdentity is the identity of all files of fs. It rises when they are put back from a copy.
	fileIdentity int
	// bootRecord is that at the end of the last process.
	bootRecord world.BootRecord
	// acceptedCopyID is rafthost.Options.AcceptedCopyID.
	acceptedCopyID string
	// mayReplaceDisk is true while fs lacks writes that a witness may or may not know of.
	mayReplaceDisk bool
	// hasDamage is true from the damage of a file until its repair.
	hasDamage bool
	// hasForeignProcess is true while a process on a foreign disk uses the machine's ID. A second one
	// would crash it in World.StartNode, before it has closed its files.
	hasForeignProcess bool
	// maxVersion is node.Options.MaxVersion.
	maxVersion codec.Version
	readFaults world.ReadFaults
}

func (m *machine) isSuspect() bool {
	return m.process != nil && m.process.Host != nil && m.process.Host.IsSuspect()
}

// process is one start of a machine.
type process struct {
	*node.Node
	runner    *world.Node
	isStopped bool
	// bootRecord is a copy, since a stopped process still writes to its former file system.
	bootRecord world.BootRecord
	// requestCount is the number of client requests that await an answer.
	requestCount int
	// putStartTimes holds the latest start of a successful put of each key through this gateway.
	putStartTimes map[string]time.Duration
	// beforeFileOperation, if set, runs before each file operation of the log.
	beforeFileOperation func(errorfs.OpKind)
}

// observeFileOperation ignores the databases, since Pebble's goroutines use them at any time.
func (p *process) observeFileOperation(operation errorfs.Op) error {
	if strings.Contains(operation.Path, "/wal") && p.beforeFileOperation != nil {
		p.beforeFileOperation(operation.Kind)
	}
	return nil
}

// runOnProcess runs callback on the process's loop, outside the caller's stack, unless the process stops first.
func (s *simulation) runOnProcess(p *process, callback func()) {
	s.world.Schedule(0, func() {
		p.runner.Run(func() {
			if !p.isStopped {
				callback()
			}
		})
	})
}

func (s *simulation) addMachines(count int, roles ...cluster.Role) {
	for range count {
		id := domain.NodeID(len(s.machines) + 1)
		added := &machine{Node: cluster.Node{ID: id, Roles: roles, PeerAddress: fmt.Sprint("node", id, ":1")}, fs: vfs.NewCrashableMem(), downCount: 1}
		if s.hasZones {
			added.Zone = fmt.Sprint("zone-", id%3)
		}
		s.machines = append(s.machines, added)
	}
}

func (s *simulation) formCluster(task *eventloop.Task) {
	s.world.InitialVersion = 0
	if s.coordinatorsHaveStorage {
		s.addMachines(s.coordinatorCount, cluster.RoleCoordinator, cluster.RoleStorage)
	} else {
		s.addMachines(s.coordinatorCount, cluster.RoleCoordinator)
	}
	s.addMachines(s.storageNodeCount, cluster.RoleStorage)
	s.addMachines(s.gatewayCount, cluster.RoleGateway)
	s.limitVersion()
	s.restartMachines(s.machines...)
	s.waitUntil(task, "the cluster to form", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process.CheckReadiness() != nil })
	})
	s.startUpgrade(task)
	founderCount := len(s.machines)
	s.addMachines(s.lateCoordinatorCount, cluster.RoleCoordinator)
	s.addMachines(s.lateStorageNodeCount, cluster.RoleStorage)
	s.restartMachines(s.machines[founderCount:]...)
}

func (s *simulation) buildNodeOptions(fs vfs.FS) node.Options {
	options := node.Options{
		KeyPrefix: keyspace.DefaultPrefix, FS: fs, Directory: dataDirectory, ValueCacheBytes: s.valueCacheBytes,
		Settings: cluster.Settings{
			ReplicaCount: s.replicaCount, InitialShardCount: s.shardCount, InitialStorageNodeCount: len(s.listMachines(cluster.RoleStorage)),
		},
	}
	for _, configured := range s.machines {
		options.Nodes = append(options.Nodes, configured.Node)
	}
	options.Replication.MaxLogBytes, options.Replication.WAL.SegmentSize = s.maxLogBytes, logSegmentBytes
	options.Shard.BlockKeyCount, options.Controller.DeadNodeTimeout = s.blockKeyCount, s.deadNodeTimeout
	options.Shard.MoveChunkBytes, options.Shard.PageBytes, options.Replication.SnapshotChunkBytes = s.chunkBytes, 2*int64(s.chunkBytes), 4*s.chunkBytes
	options.Gateway.ListMemoryBytes, options.Gateway.ScanConcurrency = s.listMemoryBytes, s.scanConcurrency
	options.Settings.IsBalancerEnabled = s.isBalancerEnabled
	options.Controller.MoveBytesPerSecond = s.moveBytesPerSecond
	options.Shard.IsCPUContended = func() bool { return s.world.GetTime()%(4*time.Second) < 3*time.Second }
	options.Gateway.Watch.BufferBytes, options.Gateway.Watch.ProgressInterval = s.watchBufferBytes, 300*time.Millisecond
	options.Replication.ScrubInterval, options.Replication.WriteBuffers = scrubInterval, engine.NewPool(world.MemTableBytes)
	if s.hasProductionScrub {
		options.Replication.ScrubInterval = 0
	}
	options.AdjustPebbleOptions = world.DisableBackgroundWork
	return options
}

// restartMachines undoes one crashMachines or graceful stop for each of machines.
func (s *simulation) restartMachines(machines ...*machine) {
	for _, m := range machines {
		if m.downCount--; m.downCount > 0 {
			continue
		}
		s.logger.Debug("starting", "node", m.ID)
		p := &process{runner: s.world.StartNode(m.ID), bootRecord: m.bootRecord, putStartTimes: map[string]time.Duration{}}
		p.runner.Loop.Tuning = s.tuning
		p.runner.OnHalt = func(err error) { s.reportViolation(RuleHalt, "node %d: %v", m.ID, err) }
		p.runner.Run(func() {
			var err error
			options := s.buildNodeOptions(errorfs.Wrap(m.fs, errorfs.InjectorFunc(p.observeFileOperation)))
			if m.wrapFS != nil {
				options.FS = m.wrapFS(options.FS)
			}
			options.MaxVersion, options.Controller.ActivationDelay = m.maxVersion, activationDelay
			options.Replication.ObserveMessage = s.newRaftObserver(p)
			options.Replication.GetFileIdentity = func(string, string) (string, error) { return fmt.Sprint(m.fileIdentity), nil }
			options.Replication.BootRecord, options.Replication.AcceptedCopyID = &p.bootRecord, m.acceptedCopyID
			options.FS = m.readFaults.WrapFS(options.FS)
			if p.Node, err = node.Start(p.runner.Loop, options); err != nil {
				panic(fmt.Sprintf("start node %d: %v", m.ID, err))
			}
			p.View.AddListener(s.checkVersions)
			p.View.AddListener(s.clients.observeDeletions)
			if p.Host != nil {
				p.Host.AddDiskListener(func() { s.verifyDiskCheck(m, p) })
			}
		})
		m.process = p
	}
}

// verifyDiskCheck checks that a node keeps an intact disk and never serves from a rolled-back one.
func (s *simulation) verifyDiskCheck(m *machine, p *process) {
	switch disk := p.Host.GetDisk(); {
	case disk == 0 || p.isStopped:
	case s.lostDisks[disk]:
		s.reportViolation(RuleDiskCheck, "node %d accepted the rolled-back disk %x", m.ID, disk)
	case m.verifiedDisk != 0 && disk != m.verifiedDisk && !m.mayReplaceDisk:
		s.reportViolation(RuleDiskCheck, "node %d replaced the intact disk %x", m.ID, m.verifiedDisk)
	default:
		m.verifiedDisk = disk
	}
}

// crashMachines stops machines at one instant. Usually all their unsynced writes are lost, and their boot records.
func (s *simulation) crashMachines(machines ...*machine) {
	for _, m := range machines {
		if s.killProcess(m); s.drawChance(0.7) {
			m.bootRecord.RestartMachine()
		}
	}
}

// killProcess is crashMachines for a machine that keeps its boot record.
func (s *simulation) killProcess(m *machine) {
	if m.downCount++; m.process != nil {
		s.logger.Debug("crashing", "node", m.ID)
		// Any other percentage would depend on the order of a map inside CrashClone.
		keptPercent := drawElement(s.random, 0, 0, 0, 100)
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(0, 0))})
		s.closeProcess(m)
	}
}

// closeProcess detaches the machine's process, which then closes the files of the file system that
// it started with. Otherwise Pebble's memory and goroutines would leak.
func (s *simulation) closeProcess(m *machine) (isClosed *bool) {
	p := m.process
	s.getState() // Its view may be the newest one.
	m.process, m.bootRecord, p.isStopped, isClosed = nil, p.bootRecord, true, new(false)
	s.closeNode(p.runner, p.Node, func() { *isClosed = true })
	return isClosed
}

func (s *simulation) closeNode(runner *world.Node, closing *node.Node, done func()) {
	s.closingCount++
	runner.Detach()
	s.world.Schedule(0, func() {
		runner.Run(func() {
			closing.Close(func() {
				s.world.Schedule(0, func() {
					runner.Crash()
					s.closingCount--
					done()
				})
			})
		})
	})
}

func (s *simulation) closeCluster() {
	s.isStopping = true
	s.driver.Crash()
	for _, m := range s.machines {
		if m.process != nil {
			s.closeProcess(m)
		}
	}
	if !s.world.RunUntil(10*time.Second, func() bool { return s.closingCount == 0 }) {
		s.reportViolation(RuleLiveness, "%d processes have not closed their files", s.closingCount)
	}
	s.world.Close()
}

func (s *simulation) getMachine(id domain.NodeID) *machine { return s.machines[id-1] }

func (s *simulation) listMachines(role cluster.Role) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.HasRole(role) })
}

// drawProcess returns a running process with role, or nil.
func (s *simulation) drawProcess(role cluster.Role) *process {
	running := slices.DeleteFunc(s.listMachines(role), func(m *machine) bool { return m.process == nil })
	if len(running) == 0 {
		return nil
	}
	return drawElement(s.random, running...).process
}

// getState returns the newest catalog state that any process has had.
func (s *simulation) getState() *cluster.State {
	for _, m := range s.machines {
		if m.process != nil && (s.newestState == nil || m.process.View.GetState().Version > s.newestState.Version) {
			s.newestState = m.process.View.GetState()
		}
	}
	return s.newestState
}

// listReplicaMachines returns the machines of a group's replicas, each once.
func (s *simulation) listReplicaMachines(shard *cluster.Shard) (machines []*machine) {
	for _, replica := range shard.Replicas {
		if m := s.getMachine(replica.ID.GetNode()); !slices.Contains(machines, m) {
			machines = append(machines, m)
		}
	}
	return machines
}

// findLeader returns the machine that leads the highest term of shard, or else any of its machines.
func (s *simulation) findLeader(shard *cluster.Shard) *machine {
	getLeadingTerm := func(m *machine) uint64 {
		if m.process != nil {
			if group := m.process.Host.FindGroup(shard.ID); group != nil && group.IsLeader() {
				return group.GetTerm()
			}
		}
		return 0
	}
	return slices.MaxFunc(s.listReplicaMachines(shard), func(a, b *machine) int { return cmp.Compare(getLeadingTerm(a), getLeadingTerm(b)) })
}

// describeCluster lists the state that explains most failures to converge.
func (s *simulation) describeCluster() string {
	var text strings.Builder
	state := s.getState()
	fmt.Fprintf(&text, "catalog version %d, moves %+v, sequencer %+v\n", state.Version, state.Moves, state.Sequencer)
	for _, shard := range state.Shards {
		fmt.Fprintf(&text, "shard %d:", shard.ID)
		for _, replica := range shard.Replicas {
			fmt.Fprintf(&text, " %x (lost %t, leaving %t)", replica.ID, s.lostDisks[replica.Disk], replica.IsLeaving)
		}
		text.WriteByte('\n')
	}
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		fmt.Fprintf(&text, "node %d: view %d, requests %d, readiness %v", m.ID, m.process.View.GetState().Version, m.process.requestCount, m.process.CheckReadiness())
		for _, other := range s.machines {
			if peer := m.process.Loop.GetPeer(other.ID); peer.IsRelayed {
				fmt.Fprintf(&text, "; %v to node %d through %d", peer.Relayed.GetLatency().Round(time.Millisecond), other.ID, peer.Relay)
			} else if latency := peer.Direct.GetLatency(); peer.IsProbed && latency > maxCoreDelay {
				fmt.Fprintf(&text, "; %v to node %d", latency.Round(time.Millisecond), other.ID)
			}
		}
		if m.process.Host != nil {
			for _, group := range m.process.Host.ListGroups() {
				fmt.Fprintf(&text, "; shard %d (%x): term %d, leader %d, applied %d, voters %d",
					group.Shard, group.ID, group.GetTerm(), group.GetLeader(), group.GetAppliedIndex(), group.GetVoterCount())
			}
		}
		text.WriteByte('\n')
	}
	return text.String()
}
