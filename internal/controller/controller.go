// Package controller manages a cluster: it forms the shards, drives moves, repairs replica sets,
// balances load and serves the admin API.
//
// The controller runs on the catalog leader's event loop. Everything that it must finish is in the
// catalog, and every step is idempotent, so a successor resumes from the catalog alone. Its memory
// holds only measurements, which a successor takes again.
//
// Operator commands are declarative. A move, a split and a drain each record the requested end
// state, as a placement rule or a flag, and the controller works until the cluster matches it.
package controller

import (
	"cmp"
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// Catalog is the part of *catalog.Client that the controller uses.
type Catalog interface {
	AddLeadershipListener(listener func(isLeader bool))
	SetAdminHandler(handler catalog.AdminHandler)
	Execute(task *eventloop.Task, command catalog.Command) (catalog.Result, error)
	GetContact(node wire.NodeID) catalog.Contact
	ProbeVersions(task *eventloop.Task, nodes []wire.NodeID) []catalog.NodeVersion
	FindRevision(age time.Duration) wire.Revision
	GetHistoryAge() time.Duration
	GetElapsedTime() time.Duration
}

// ShardClient is the part of *shardclient.Client that the controller uses.
type ShardClient interface {
	CallLeader(task *eventloop.Task, request wire.ShardRequest, timeout time.Duration) wire.ShardReply
	Scan(task *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span)
}

// Sequencer is the part of *sequencer.Client that the controller uses.
type Sequencer interface {
	Allocate(count int, done func(sequencer.Range))
}

// Options configure a controller. A zero duration or rate selects its default.
type Options struct {
	View      *cluster.View
	Catalog   Catalog
	Shards    ShardClient
	Sequencer Sequencer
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
	DefaultMoveBytesPerSecond = 64 << 20
)

// MinDeadNodeTimeout is the silence after which a node counts as down at all.
const MinDeadNodeTimeout = liveNodeTimeout

// reconcileInterval is the longest time between two comparisons of the actual and requested state.
const reconcileInterval = time.Second

// controller is the state of one term of catalog leadership.
type controller struct {
	Options
	loop *eventloop.Loop
	// changed is broadcast when the catalog or a measurement changes.
	changed  eventloop.Signal
	services []*eventloop.Task

	moveSteps        taskSet[moveStepKey]
	reconfigurations taskSet[reconfigurationKey]

	// planLock is held from reading the rules until the resulting commands have executed, so that
	// no move starts from rules that an operator has just replaced.
	planLock taskLock

	shards       map[wire.ShardID]*shardObservation
	failures     map[wire.NodeID]cluster.NodeFailures
	usage        usageHistory
	survey       typeSurvey
	moveProgress map[wire.MoveID]int64
	// moveProgressTimes holds when each move last changed its phase or copied data.
	moveProgressTimes map[wire.MoveID]time.Duration
	// isFencing holds the undecided moves whose source this controller has asked to fence.
	isFencing   map[wire.MoveID]bool
	recentMoves []recentMove
	transfers   transferHistory

	completedMoveCount, failedMoveCount uint64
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

	r := &Runner{}
	options.Catalog.AddLeadershipListener(func(isLeader bool) {
		if r.current != nil {
			r.current.stop()
		}
		if r.current = nil; isLeader {
			r.current = startTerm(loop, options)
		}
	})
	options.View.AddListener(func(*cluster.State) {
		if r.current != nil {
			r.current.handleCatalogChange()
		}
	})
	options.Catalog.SetAdminHandler(func(task *eventloop.Task, method string, body []byte) ([]byte, error) {
		if r.current == nil {
			return nil, catalog.ErrUnavailable
		}
		return r.current.serveAdmin(task, method, body)
	})
	return r
}

func startTerm(loop *eventloop.Loop, options Options) *controller {
	c := &controller{
		Options: options, loop: loop,
		shards: map[wire.ShardID]*shardObservation{}, moveProgress: map[wire.MoveID]int64{}, isFencing: map[wire.MoveID]bool{},
		moveProgressTimes: map[wire.MoveID]time.Duration{}, transfers: transferHistory{}, failures: map[wire.NodeID]cluster.NodeFailures{},
	}
	for _, service := range []func(*eventloop.Task){
		c.formCluster, c.monitorShards, c.placeSpans, c.repairReplicas, c.spreadLeaders, c.relieveDiskPressure, c.repeatSurveys,
		c.activateVersionAfterDelay, c.moveReplicas, c.markSlowNodes, c.evacuateLeaders, c.recordFailures,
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
	c.moveSteps.synchronize(c.loop, nil, nil)
	c.reconfigurations.synchronize(c.loop, nil, nil)
}

func (c *controller) handleCatalogChange() {
	state := c.View.GetState()
	maps.DeleteFunc(c.moveProgressTimes, func(id wire.MoveID, _ time.Duration) bool { return state.FindMove(id) == nil })
	c.moveSteps.synchronize(c.loop, listMoveSteps(state), c.runMoveStep)
	c.reconfigurations.synchronize(c.loop, listReconfigurations(state), c.reconfigureGroup)
	c.changed.Broadcast()
}

// reconcileForever calls reconcile after every change, and at least every reconcileInterval. The
// calls are minDelay apart, which bounds their cost during a burst of changes.
func (c *controller) reconcileForever(task *eventloop.Task, minDelay time.Duration, reconcile func(*eventloop.Task)) {
	for {
		version := c.View.GetState().Version
		reconcile(task)
		if task.Sleep(minDelay); c.View.GetState().Version == version {
			c.changed.Wait(task, reconcileInterval)
		}
	}
}

// tryCommand executes a command that a later reconciliation repeats if it is still needed.
func (c *controller) tryCommand(task *eventloop.Task, command catalog.Command) bool {
	_, err := c.Catalog.Execute(task, command)
	if err != nil {
		c.loop.Logger.Warn("catalog command failed", "command", command, "error", err)
	}
	return err == nil
}

// isApplicable reports whether state meets the preconditions of command.
func isApplicable(state *cluster.State, command catalog.Command) bool {
	_, _, err := catalog.ApplyCommand(state, command)
	return err == nil
}

// listDataShards returns all shards but the catalog.
func listDataShards(state *cluster.State) []cluster.Shard {
	return state.Shards[min(1, len(state.Shards)):]
}
