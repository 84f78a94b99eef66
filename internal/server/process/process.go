// Package process runs a node as an operating system process: it locks the data directory, opens
// the listeners, sizes the memory, and stops gracefully.
// Run owns those resources until it returns. Its goroutines reach the node's protocol state only by posting to
// the event loop.
package process

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/gateway/frontend"
	"github.com/rovana-cloud/kshard/internal/net/transport"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/monitoring"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/server/pki"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// ClusterStopSignal stops a node like SIGTERM, but without transferring its leaderships, which
// would only wait in vain when the whole cluster stops.
const ClusterStopSignal = syscall.SIGUSR1

const (
	clientDrainTimeout = 5 * time.Second
	// stopTimeout bounds the whole stop, since a stalled disk blocks the final flush.
	stopTimeout = 60 * time.Second
)

// Options configure a process.
type Options struct {
	File *config.File
	ID   domain.NodeID
	// Directory is the absolute path of the data directory.
	Directory string
	// The listen addresses default to the node's addresses in File.
	PeerListenAddress, ClientListenAddress, MetricsListenAddress string
	// ClientTLS covers the client and metrics addresses. Empty files turn TLS off.
	ClientTLS, PeerTLS pki.Files
	// IsInsecure allows listeners without TLS that are not on loopback.
	IsInsecure bool
	// MemoryLimit and CacheSize are in bytes. Zero selects the default.
	MemoryLimit, CacheSize int64
	IsProfilingEnabled     bool
	// MaxRequestBytes and SlowRequestThreshold are those of frontend.Options.
	SlowRequestThreshold time.Duration
	MaxRequestBytes      int64
	// MaxFormatVersion is the highest format version to whose activation the node agrees.
	MaxFormatVersion codec.Version
	// AcceptedCopyID is the value of --accept-copied-disk.
	AcceptedCopyID string
	// Command is the argument vector that restarts the node.
	Command []string
	Version string
	// Logger writes to LogOutput.
	Logger    *slog.Logger
	LogOutput *LogWriter
}

// process holds the running parts of a node.
type process struct {
	options     Options
	logger      *slog.Logger
	driver      *transport.Driver
	node        *node.Node
	memoryLimit int64
	cpu         *cpuMeter
	descriptors descriptorBudget
	// frontend and calls are nil without the gateway role.
	frontend *frontend.Frontend
	calls    *monitoring.CallRecorder
	// stopContext ends when the graceful stop begins.
	stopContext context.Context
}

// Run runs the node until ctx ends, and then stops it gracefully. If the node halts itself, Run
// returns the cause, and the caller must exit.
func Run(ctx context.Context, options Options) error {
	clusterStop, releaseSignal := signal.NotifyContext(context.Background(), ClusterStopSignal)
	defer releaseSignal()
	ctx, beginStop := context.WithCancel(ctx)
	defer beginStop()
	context.AfterFunc(clusterStop, beginStop)

	self := options.File.FindNode(options.ID)
	if self == nil {
		return fmt.Errorf("the cluster file has no node with id %d; add the node or correct --id", options.ID)
	}
	p := &process{options: options, logger: options.Logger.With("node", options.ID), stopContext: ctx, cpu: newCPUMeter()}
	budget, err := divideMemory(cmp.Or(options.MemoryLimit, max(GetDefaultMemoryLimit(), MinMemoryLimit)), options.CacheSize, self)
	if err != nil {
		return err
	}
	p.memoryLimit = budget.limit
	if p.descriptors, err = divideDescriptors(self); err != nil {
		return err
	}
	go growDescriptorTable(min(p.descriptors.tableFiles, initialDescriptorCount))
	loaded, err := loadCredentials(options, self, p.logger)
	if err != nil {
		return err
	}
	// The lock lasts until the process exits, because a halted node's files stay open.
	lock, err := LockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(lock)
	sockets, err := openListeners(options, self, loaded)
	if err != nil {
		return err
	}
	defer sockets.closeAll()
	prefaultHeap := budget.prepareHeap(ctx)
	// The receiver of a busy transport keeps a processor while it sleeps.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	go budget.tuneGarbageCollector(ctx)

	if err := p.startComponents(sockets, loaded, budget); err != nil {
		return err
	}
	// Each prefaulted page holds a lock of the address space, for which all mappings of the cache's load would wait.
	p.driver.Post(func() { p.startAfterCacheLoad(prefaultHeap) })
	p.logger.Info("node started", "version", options.Version, "roles", self.Roles, "peer_address", self.PeerAddress,
		"client_address", self.ClientAddress, "peer_tls", loaded.peer != nil, "client_tls", loaded.client != nil, "memory_limit", budget.limit)
	context.AfterFunc(ctx, func() { p.stopGracefully(clusterStop.Err() == nil) })
	if err := p.driver.Run(); err != nil {
		p.logger.Error("node halted", "error", err)
		return fmt.Errorf("node %d halted: %w", options.ID, err)
	}
	p.logger.Info("node stopped")
	return nil
}

func (p *process) startComponents(sockets *listeners, loaded credentials, budget memoryBudget) (err error) {
	view := cluster.NewView()
	var firstState sync.Once
	view.AddListener(func(state *cluster.State) { firstState.Do(func() { p.warnOfIgnoredSettings(state.Settings) }) })
	transportOptions := transport.Options{
		ID: p.options.ID, ClusterName: p.options.File.Name, Listener: sockets.peer, Logger: p.logger,
		QueueSize: budget.getPeerQueueSize(), TotalQueueSize: int(budget.limit / 8),
		MaxHandshakes:  min(budget.getHandshakeCount(), p.descriptors.peerHandshakes),
		ResolveAddress: newAddressResolver(p.options.File, view).resolveAddress,
	}
	self := p.options.File.FindNode(p.options.ID)
	transportOptions.UsesParallelIO = !self.HasRole(cluster.RoleStorage) && !self.HasRole(cluster.RoleGateway)
	if loaded.peer != nil {
		transportOptions.ServerTLS, transportOptions.GetClientTLS = loaded.peer.NewServerConfig(pki.AuthorizePeer), loaded.peer.NewPeerDialConfig
	}
	if sockets.client != nil {
		transportOptions.ThrottleTransfer = newHeapThrottle(budget).throttleTransfer
	}
	p.driver = transport.New(transportOptions)
	if p.node, err = node.Start(p.driver.Loop, p.createNodeOptions(view, budget)); err != nil {
		return err
	}
	if sockets.client != nil {
		options := frontend.Options{
			KeyPrefix: p.options.File.Settings.KeyPrefix,
			Logger:    p.logger, Memory: budget.messages, CallMemory: budget.sessions, ThrottleTransfer: transportOptions.ThrottleTransfer,
			MaxConnections: min(budget.connections, p.descriptors.clientConnections), MaxStreams: budget.calls, MaxRequestBytes: int(p.options.MaxRequestBytes),
			SlowRequestThreshold: p.options.SlowRequestThreshold, MaxHandshakes: budget.getClientHandshakeCount(),
			IsAdmin:  func(certificate *x509.Certificate) bool { return pki.HasUnit(certificate, pki.AdminUnit) },
			IsReader: func(certificate *x509.Certificate) bool { return pki.HasUnit(certificate, pki.ReaderUnit) },
		}
		p.calls = monitoring.NewCallRecorder()
		options.ObserveCall = p.calls.ObserveCall
		if loaded.client != nil {
			options.TLSConfig = loaded.client.NewServerConfig(pki.AuthorizeClient)
		}
		if p.frontend, err = frontend.Start(sockets.client, frontend.Dependencies{
			Loop: p.driver.Loop, Driver: p.driver, View: view, Gateway: p.node.Gateway, CallAdmin: p.node.CallAdmin,
			EraseCompactedValues: p.node.Erasure.EraseCompactedValues,
			CallData:             p.node.NewIngestServer().HandleCall, Deleter: p.node.Deleter, ReserveLeases: p.node.Catalog.ReserveLeases,
		}, options); err != nil {
			return err
		}
		p.node.Withdrawal.AddListener(p.frontend.SetWithdrawn)
	}
	if sockets.metrics != nil {
		go p.serveMonitoring(sockets.metrics, min(budget.getHandshakeCount(), p.descriptors.metricsConnections), loaded)
	}
	return nil
}

func (p *process) countClientConnections() int64 {
	if p.frontend == nil || p.stopContext.Err() != nil {
		return catalog.NoClientService
	}
	return int64(p.frontend.GetStatistics().ConnectionCount)
}

func (p *process) createNodeOptions(view *cluster.View, budget memoryBudget) node.Options {
	file, fileCache := p.options.File, engine.NewFileCache(p.descriptors.tableFiles)
	writeBuffers := engine.NewPool(budget.writeBuffers)
	writeBuffers.EnablePacing()
	options := node.Options{
		KeyPrefix: file.Settings.KeyPrefix, Settings: file.GetInitialSettings(), View: view, MaxVersion: p.options.MaxFormatVersion,
		FS: logFS{vfs.Default}, Directory: p.options.Directory, ProcessID: os.Getpid(), Command: p.options.Command,
		BlockCacheBytes: max(budget.blockCache, budget.offHeap), ValueCacheBytes: budget.valueCache, CacheSeed: rand.Uint64(),
		AdjustPebbleOptions: func(options *engine.Options) {
			options.FS, options.FileCache = NewFailStopFS(options.FS, p.exitAfterFailedWrite), fileCache
		},
	}
	for _, configured := range file.Nodes {
		options.Nodes = append(options.Nodes, configured.GetRecord())
	}
	options.Replication.GetFileIdentity, options.Replication.AcceptedCopyID = raftstore.GetFileIdentity, p.options.AcceptedCopyID
	if record, err := openBootRecord(sharedMemoryDirectory, bootIDPath); err == nil {
		options.Replication.BootRecord = record
	} else {
		p.options.Logger.Warn("shared memory is unusable, so each restart of the process counts as a restart of the machine", "error", err)
	}
	options.Replication.WAL.CacheSize, options.Replication.WriteBuffers = budget.logCache, writeBuffers
	options.Shard.LoadConcurrency, options.Shard.LoadStepCount = max(runtime.GOMAXPROCS(0)*7/8, 1), 16
	contention := contentionMeter{root: os.DirFS("/")}
	options.Shard.IsCPUContended = func() bool { return contention.checkContention(time.Now(), measure.ReadCPUTime) }
	options.Shard.IsCPUContended() // This starts the first window.
	options.GetCPUPercent, options.CountClientConnections = p.cpu.getPercent, p.countClientConnections
	options.Shard.ScanConcurrency, options.Shard.ReadAheadBytes = min(max(runtime.GOMAXPROCS(0)/2, 1), 8), min(budget.limit/32, 256<<20)
	options.Controller.DeadNodeTimeout, options.Controller.MoveBytesPerSecond = file.Settings.DeadNodeTimeout, file.Settings.MoveBytesPerSecond
	options.Shard.FeedBytes = budget.feeds
	options.Gateway.ListMemoryBytes = budget.lists
	watch := &options.Gateway.Watch
	watch.Memory = budget.sessions
	watch.MaxWatches, watch.BufferBytes, watch.ProgressInterval = budget.watches, budget.watchBuffer, file.Settings.ProgressNotifyInterval
	watch.BookmarkPrefixes, watch.BookmarkInterval = file.Settings.BookmarkPrefixes, file.Settings.BookmarkInterval
	return options
}

// startAfterCacheLoad runs on the loop. It starts a goroutine for work once the node's replicas are open and warm.
func (p *process) startAfterCacheLoad(work func()) {
	statistics, isCold := p.node.GetStatistics(), func(shard replica.ShardStatistics) bool { return !shard.IsWarm }
	if statistics.Host != nil && (!statistics.Host.IsVerified || slices.ContainsFunc(statistics.Shards.Replicas, isCold)) {
		p.driver.Loop.RunAfter(time.Second, func() { p.startAfterCacheLoad(work) })
	} else {
		go work()
	}
}

// stopGracefully runs off the loop and ends with the driver stopping.
func (p *process) stopGracefully(shouldTransferLeaderships bool) {
	p.logger.Info("node is stopping", "transfers_leaderships", shouldTransferLeaderships)
	time.AfterFunc(stopTimeout, func() { p.driver.Halt(errors.New("the graceful stop timed out; check the disk")) })
	if p.frontend != nil {
		ctx, cancel := context.WithTimeout(context.Background(), clientDrainTimeout)
		defer cancel()
		if err := p.frontend.Shutdown(ctx); err != nil {
			p.logger.Warn("closed client connections with calls in progress", "timeout", clientDrainTimeout)
		}
	}
	closeNode := func() { p.node.Close(p.driver.Stop) }
	if shouldTransferLeaderships {
		p.driver.Post(func() { p.node.Drain(closeNode) })
	} else {
		p.driver.Post(closeNode)
	}
}
