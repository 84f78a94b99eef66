// Package controller manages a cluster: it forms the shards, drives moves, repairs replica sets,
// balances load and serves the admin API.
//
// The controller runs on the catalog leader's event loop. Everything that it must finish is in the
// catalog, and every step is idempotent, so a successor resumes from the catalog alone. Its memory
// holds only measurements, which a successor takes again.
//
// Operator commands are declarative. A move, a split and a drain each record the requested end
// state, as a placement rule or a flag, and the controller works until the cluster matches it.
//
// Each part owns its state, which only the event loop may touch:
//
//	replicaController   repairs, drains and replica moves
//	spanController      which spans move
//	moveController      the steps of each move
//	deletionController  the end of each range deletion
//	leaderController    leadership transfers
//	adminController     the admin API
//
// All parts read the measurements of package monitor, and see each other only through the interfaces in their
// fields. Packages balancer and placement compute their plans, and clusterstatus describes the result.
package controller

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// Options configure a controller. A zero duration or rate selects its default.
type Options struct {
	View      *cluster.View
	Catalog   monitor.Catalog
	Shards    monitor.ShardClient
	Sequencer monitor.Sequencer
	// Witness is that of the node's rafthost.Host.
	Witness *witness.Service
	// DeadNodeTimeout is the silence after which a node's replicas are replaced.
	DeadNodeTimeout time.Duration
	// FormationTimeout is how long a new cluster waits for absent storage nodes after the latest
	// registration.
	FormationTimeout time.Duration
	// ActivationDelay is how long all nodes must have accepted a new format version before it becomes active.
	ActivationDelay time.Duration
	// MoveBytesPerSecond throttles the copy of each move.
	MoveBytesPerSecond int64
}

// The defaults of Options.
const (
	DefaultDeadNodeTimeout    = time.Minute
	DefaultFormationTimeout   = time.Minute
	DefaultMoveBytesPerSecond = 192 << 20
)

// MinDeadNodeTimeout is the silence after which a node counts as down at all.
const MinDeadNodeTimeout = monitor.LiveNodeTimeout

// controller connects the parts of one term of catalog leadership, and runs their tasks.
type controller struct {
	*monitor.Term
	services  []*eventloop.Task
	replicas  *replicaController
	moves     *moveController
	deletions deletionController
	status    *clusterstatus.Reporter
	admin     *adminController
}

// Runner holds the controller of the current term, if the node leads the catalog.
type Runner struct {
	current *controller
}

// Start runs a controller on the loop whenever this node leads the catalog.
func Start(loop *eventloop.Loop, options Options) *Runner {
	options.DeadNodeTimeout = cmp.Or(options.DeadNodeTimeout, DefaultDeadNodeTimeout)
	options.ActivationDelay = cmp.Or(options.ActivationDelay, DefaultActivationDelay)
	options.FormationTimeout = cmp.Or(options.FormationTimeout, DefaultFormationTimeout)
	options.MoveBytesPerSecond = cmp.Or(options.MoveBytesPerSecond, DefaultMoveBytesPerSecond)

	r, outages := &Runner{}, &moveOutageMonitor{loop: loop, shards: options.Shards, outageStarts: map[domain.ShardID]time.Duration{}}
	options.View.AddListener(outages.synchronizeTasks)
	options.Catalog.AddLeadershipListener(func(isLeader bool) {
		if r.current != nil {
			r.current.stop()
		}
		if r.current = nil; isLeader {
			r.current = startTerm(loop, options, outages)
		}
	})
	options.View.AddListener(func(*cluster.State) {
		if r.current != nil {
			r.current.handleCatalogChange()
		}
	})
	options.Catalog.SetAdminHandler(func(task *eventloop.Task, method string, body []byte) ([]byte, error) {
		if r.current == nil {
			return nil, catalogstate.ErrUnavailable
		}
		return r.current.admin.serveAdmin(task, method, body)
	})
	return r
}

func startTerm(loop *eventloop.Loop, options Options, outages *moveOutageMonitor) *controller {
	t := &monitor.Term{
		Loop: loop, View: options.View, Catalog: options.Catalog, Shards: options.Shards, Sequencer: options.Sequencer,
		Witness: options.Witness, DeadNodeTimeout: options.DeadNodeTimeout,
	}
	o := monitor.NewObserver(t)
	repairs := repairMonitor{Observer: o, backoffEnds: map[domain.NodeID]time.Duration{}}
	c := &controller{Term: t, replicas: &replicaController{Observer: o, repairs: repairs}, moves: newMoveController(o, outages, options.MoveBytesPerSecond)}
	c.deletions = deletionController{Term: t, startVersion: options.View.GetState().Version, progressDeadlines: map[deletionStepKey]time.Duration{}}
	formation, disks, versions, keys := &formationController{Observer: o, timeout: options.FormationTimeout}, &diskController{o}, &versionController{t, options.ActivationDelay}, &monitor.KeySurveyor{Observer: o}
	spans := &spanController{Observer: o, moves: c.moves, planLock: &eventloop.TaskLock{}}
	leaders := &leaderController{Observer: o, candidates: map[domain.NodeID]*leaderCandidate{}, leaderships: map[domain.ShardID]*leadership{}}
	c.status = &clusterstatus.Reporter{Observer: o, Replicas: c.replicas, Moves: c.moves, Keys: keys, Versions: versions}
	c.admin = &adminController{Observer: o, planLock: spans.planLock, status: c.status, replicas: c.replicas, moves: c.moves, keys: keys, versions: versions}
	for _, service := range []func(*eventloop.Task){
		formation.formCluster, o.Groups.MonitorShards, spans.placeSpans, c.replicas.repairReplicas, leaders.placeLeaders, disks.relieveDiskPressure,
		keys.RepeatSurveys, versions.activateVersionAfterDelay, c.replicas.moveReplicas, leaders.publishSlowNodes, o.Nodes.RecordFailures,
	} {
		c.services = append(c.services, loop.StartTask(service))
	}
	c.handleCatalogChange()
	return c
}

func (c *controller) stop() {
	for _, task := range c.services {
		task.Cancel()
	}
	c.moves.synchronizeTasks(&cluster.State{})
	c.deletions.synchronizeTasks(&cluster.State{})
	c.replicas.synchronizeTasks(&cluster.State{})
}

func (c *controller) handleCatalogChange() {
	state := c.View.GetState()
	c.moves.synchronizeTasks(state)
	c.deletions.synchronizeTasks(state)
	c.replicas.synchronizeTasks(state)
	c.Changed.Broadcast()
}

// GetStatistics returns nil unless the node leads the catalog. It sends no message.
func (r *Runner) GetStatistics() *clusterstatus.Statistics {
	if r.current == nil {
		return nil
	}
	return r.current.status.GetStatistics()
}
