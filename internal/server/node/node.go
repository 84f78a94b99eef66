// Package node assembles the components of one node on an event loop. It opens no socket and reads
// no clock, so the same assembly runs in a real process and in a simulation.
//
// Unless stated otherwise, everything in this package belongs to the node's event loop.
package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/pointread"
	"github.com/rovana-cloud/kshard/internal/gateway/rangedelete"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/server/erasure"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Options configure a Node. Zero sizes select small defaults that suit a simulation.
type Options struct {
	// Nodes are the configured nodes, this one included. The catalog supplies any others.
	Nodes []cluster.Node
	// KeyPrefix must be the cluster's. Settings take effect only if this node founds the cluster.
	KeyPrefix string
	Settings  cluster.Settings
	// MaxVersion is the highest format version to whose activation the node agrees. Zero selects the newest.
	MaxVersion codec.Version
	// View, if set, is the empty view that the node keeps fresh.
	View *cluster.View

	// FS and Directory hold the data of a coordinator or a storage node.
	FS        vfs.FS
	Directory string
	// ProcessID and Command are reported by `kshard status`.
	ProcessID int
	Command   []string
	// GetCPUPercent, if set, returns catalog.Report.CPUPercent.
	GetCPUPercent func() int64
	// CountClientConnections, if set, returns catalog.Report.ClientConnectionCount. It runs on the loop.
	CountClientConnections func() int64

	// BlockCacheBytes and ValueCacheBytes are shared by the node's replicas.
	BlockCacheBytes, ValueCacheBytes int64
	// CacheSeed keys the hash function of the value cache, so that a client cannot choose colliding keys.
	CacheSeed uint64
	// AdjustPebbleOptions, if set, may change the options of each database before it opens.
	AdjustPebbleOptions func(*engine.Options)

	// The options of the components. Start sets the fields that connect them or are given above.
	Replication rafthost.Options
	Shard       replica.Options
	Controller  controller.Options
	Gateway     gateway.Options
}

// Node is a running node.
type Node struct {
	Loop      *eventloop.Loop
	View      *cluster.View
	Catalog   *catalog.Client
	Sequencer *sequencer.Client
	Shards    *shardclient.Client
	// Host is nil for a node that is only a gateway.
	Host *rafthost.Host
	// Gateway, Deleter and Erasure are nil without the gateway role.
	Gateway    *gateway.Gateway
	Deleter    *rangedelete.Deleter
	Erasure    *erasure.Driver
	Withdrawal health.Withdrawal

	options    Options
	self       cluster.Node
	service    *replica.Service
	controller *controller.Runner
	monitor    *health.Monitor
	meter      *health.Meter
	reader     *pointread.Reader
	prefixes   prefixDetector
	blockCache *engine.BlockCache
}

// Start assembles the node loop.ID. After an error, the loop must not run.
func Start(loop *eventloop.Loop, options Options) (*Node, error) {
	index := slices.IndexFunc(options.Nodes, func(node cluster.Node) bool { return node.ID == loop.ID })
	if index < 0 {
		return nil, fmt.Errorf("node %d is not among the %d configured nodes", loop.ID, len(options.Nodes))
	}
	n := &Node{Loop: loop, View: options.View, options: options, self: options.Nodes[index]}
	if n.View == nil {
		n.View = cluster.NewView()
	}
	n.View.AddListener(n.handleState)
	if !n.self.HasRole(cluster.RoleGateway) && !n.self.HasRole(cluster.RoleStorage) {
		loop.Tuning.Tick.MaxInterval = 0 // A coordinator forms no batches, and each request waits for its answer.
	}
	n.Sequencer = sequencer.NewClient(loop, n.View)
	n.Shards = shardclient.New(loop, n.View, n.Sequencer.GetKnownRevision)

	catalogOptions := catalog.Options{
		Node: n.self, KeyPrefix: options.KeyPrefix, Settings: options.Settings, Sequencer: n.Sequencer, GetReport: n.createReport,
		MaxVersion: options.MaxVersion, SelectVoters: placement.SelectFoundingVoters,
	}
	for _, node := range options.Nodes {
		if node.HasRole(cluster.RoleCoordinator) {
			catalogOptions.Coordinators = append(catalogOptions.Coordinators, node.ID)
		} else {
			catalogOptions.OtherNodes = append(catalogOptions.OtherNodes, node.ID)
			if !node.HasRole(cluster.RoleStorage) {
				catalogOptions.DisklessNodes = append(catalogOptions.DisklessNodes, node.ID)
			}
		}
	}
	if n.self.HasRole(cluster.RoleCoordinator) || n.self.HasRole(cluster.RoleStorage) {
		if err := n.startStorage(); err != nil {
			return nil, err
		}
		catalogOptions.Host, n.meter = n.Host, health.StartMeter(loop, n.View, n.Host)
	}
	var err error
	if n.Catalog, err = catalog.NewClient(loop, n.View, catalogOptions); err != nil {
		return nil, err
	}
	if n.Host != nil { // A node that has lost the coordinator role may lead the catalog until its replica has moved.
		settings := options.Controller
		settings.View, settings.Catalog, settings.Shards, settings.Sequencer = n.View, n.Catalog, n.Shards, n.Sequencer
		settings.Witness = n.Host.GetWitness()
		n.controller = controller.Start(loop, settings)
	}
	if n.self.HasRole(cluster.RoleGateway) {
		n.reader = pointread.NewReader(loop, n.View, n.Sequencer, n.Shards)
		n.Gateway = gateway.New(loop, gateway.Dependencies{
			View: n.View, Shards: gatewayShards{n.Shards, n}, Revisions: revisionSource{n.Sequencer}, FetchRevisionPromptly: n.Sequencer.ReadPromptly,
			Bounds: n.Sequencer, Compact: n.compactHistory,
		}, options.Gateway)
		n.Erasure = &erasure.Driver{View: n.View, Catalog: n.Catalog, Sequencer: n.Sequencer, IsUnchangedAt: n.Gateway.IsUnchangedAt}
		n.Deleter = rangedelete.NewDeleter(loop, n.View, n.Catalog, n.Sequencer, n.Shards, n.Gateway)
	}
	isGateway := n.Gateway != nil
	n.monitor = health.StartMonitor(health.StartProber(loop, n.View), n.Sequencer, isGateway || n.self.HasRole(cluster.RoleCoordinator), isGateway)
	n.monitor.Meter = n.meter
	if isGateway {
		n.Withdrawal.Start(n.monitor, n.listOtherGateways)
	}
	return n, nil
}

// listOtherGateways returns the registered gateways or, before the catalog is known, the configured ones.
func (n *Node) listOtherGateways() (gateways []domain.NodeID) {
	nodes := n.View.GetState().Nodes
	if len(nodes) == 0 {
		nodes = n.options.Nodes
	}
	for _, node := range nodes {
		if node.HasRole(cluster.RoleGateway) && node.ID != n.Loop.ID {
			gateways = append(gateways, node.ID)
		}
	}
	return gateways
}

func (n *Node) handleState(state *cluster.State) {
	n.Loop.ValueVerifier.RequireChecksums(state.ChecksumRevision)
	if err := n.checkKeyPrefix(state.KeyPrefix); err != nil {
		n.Loop.Halt(err)
	} else if n.Host != nil {
		n.saveKeyPrefix()
		n.Host.Reconcile(state)
	}
}

func (n *Node) checkKeyPrefix(actual string) error {
	if actual != n.options.KeyPrefix {
		return fmt.Errorf("key_prefix is %q, but the cluster was created with %q; correct the cluster file", n.options.KeyPrefix, actual)
	}
	return nil
}

func (n *Node) createReport() catalog.Report {
	report := catalog.Report{Process: catalogstate.Process{ProcessID: n.options.ProcessID, DataDirectory: n.options.Directory, Command: n.options.Command}}
	report.LacksSequencer, report.IsWithdrawn = n.monitor.LacksSequencer(), n.Withdrawal.IsWithdrawn()
	report.ForeignKeyPrefix = n.prefixes.getForeignPrefix(n.Loop.GetTime())
	report.UnreachablePeers = n.monitor.ListUnreachablePeers()
	if n.Host != nil {
		report.IsLowOnSpace, report.IsNearFull = n.Host.IsLowOnSpace(), n.Host.IsNearFull()
		report.SpareBytes, report.UsableBytes = n.Host.GetDiskUsage().GetSpareBytes(), n.Host.GetDiskUsage().GetUsableBytes()
		report.Latencies, report.LacksLSNs = n.meter.GetSample(), n.Host.GetWitness().NeedsMerge()
		report.Alarms, report.IsCold = n.Host.ListAlarms(), !n.service.IsWarm()
		report.RemovedShardDirectories = n.Host.ListRemovedShardDirectories()
	}
	if n.Gateway != nil {
		report.WatchLag = n.Gateway.MeasureWatchLag().History
	}
	if n.options.GetCPUPercent != nil {
		report.CPUPercent = n.options.GetCPUPercent()
	}
	if n.options.CountClientConnections != nil && n.Gateway != nil {
		report.ClientConnectionCount = n.options.CountClientConnections()
	}
	return report
}

// CheckMembership returns nil once the node has a verified disk and is registered in the catalog.
func (n *Node) CheckMembership() error {
	switch {
	case n.Host != nil && n.Host.GetDisk() == 0:
		if wait := n.Host.GetWitness().GetWait(); wait != nil {
			return fmt.Errorf("the disk is being opened or checked against other nodes: %w", wait)
		}
		return errors.New("the disk is being opened or checked against other nodes")
	case n.View.GetState().Version == 0:
		return errors.New("no coordinator has supplied the catalog")
	case !n.Catalog.IsRegistered():
		return errors.New("the node is not registered in the catalog")
	}
	return nil
}

// CheckReadiness returns nil if the node performs its roles. That of a gateway depends on no single shard.
func (n *Node) CheckReadiness() error {
	if n.Withdrawal.IsWithdrawn() {
		return errors.New("the gateway is cut off from the coordinators or from a shard, and has sent its clients to other gateways")
	}
	err := n.CheckMembership()
	if err == nil && n.Gateway == nil {
		return n.checkReplicas()
	}
	if err == nil && n.Gateway != nil && !n.Gateway.IsReady() {
		return errors.New("the gateway has no routing table or revision, or a restore or an import is in progress")
	}
	return err
}

// Drain announces the node's stop and transfers its leaderships, waiting a bounded time for each, and then calls done.
func (n *Node) Drain(done func()) {
	const announcementTimeout = time.Second
	n.Loop.StartTask(func(task *eventloop.Task) {
		task.Wait(func(resolve func()) {
			n.Loop.RunAfter(announcementTimeout, resolve)
			n.Loop.StartTask(func(child *eventloop.Task) {
				n.Catalog.AnnounceStop(child)
				resolve()
			})
		})
		if n.Host != nil {
			task.Wait(n.Host.Drain)
		}
		done()
	})
}

// Close flushes and closes the node's files, and then calls done.
func (n *Node) Close(done func()) {
	if n.Host == nil {
		done()
		return
	}
	n.Host.Close(func() {
		n.blockCache.Unref()
		done()
	})
}
