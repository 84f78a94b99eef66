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
//	nodeMonitor, groupMonitor  liveness and penalties of nodes; leaders, replicas and load of groups
//	replicaController          repairs, drains and replica moves
//	spanController             which spans move
//	moveController             the steps of each move
//	deletionController         the end of each range deletion
//	leaderController           leadership transfers
//	keySurveyor                key counts and sizes
//	statusReporter             status, problems and metrics
//	adminController            the admin API
//
// All parts read the two monitors, through observer. They see each other only through the interfaces
// in their fields.
package controller

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// Catalog is the part of *catalog.Client that the controller uses.
type Catalog interface {
	AddLeadershipListener(listener func(isLeader bool))
	SetAdminHandler(handler catalog.AdminHandler)
	EnterAdminScope(task *eventloop.Task, scope catalogstate.AdminScope)
	Execute(task *eventloop.Task, command catalogstate.Command) (catalogstate.Result, error)
	ExecuteWithReply(task *eventloop.Task, reply any, commands ...catalogstate.Command) error
	GetContact(node domain.NodeID) catalog.Contact
	ProbeVersions(task *eventloop.Task, nodes []domain.NodeID) []catalogstate.NodeVersion
	FindRevision(age time.Duration) domain.Revision
	FindAge(revision domain.Revision) time.Duration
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
	// ListAbsentWitnesses is that of the node's rafthost.Host.
	ListAbsentWitnesses func() []domain.NodeID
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
const MinDeadNodeTimeout = liveNodeTimeout

// controller connects the parts of one term of catalog leadership, and runs their tasks.
type controller struct {
	*term
	services  []*eventloop.Task
	replicas  *replicaController
	moves     *moveController
	deletions deletionController
	status    *statusReporter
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
	t := &term{Options: options, loop: loop}
	o := observer{
		term:   t,
		nodes:  &nodeMonitor{term: t, failures: map[domain.NodeID]cluster.NodeFailures{}},
		groups: &groupMonitor{term: t, shards: map[domain.ShardID]*shardObservation{}},
	}
	repairs := repairMonitor{observer: o, backoffEnds: map[domain.NodeID]time.Duration{}}
	c := &controller{term: t, replicas: &replicaController{observer: o, repairs: repairs}, moves: newMoveController(o, outages)}
	c.deletions = deletionController{term: t, startVersion: options.View.GetState().Version, progressDeadlines: map[deletionStepKey]time.Duration{}}
	formation, disks, versions, keys := &formationController{o}, &diskController{o}, &versionController{t}, &keySurveyor{observer: o}
	spans := &spanController{observer: o, moves: c.moves, planLock: &taskLock{}}
	leaders := &leaderController{observer: o, candidates: map[domain.NodeID]*leaderCandidate{}, leaderships: map[domain.ShardID]*leadership{}}
	c.status = &statusReporter{observer: o, replicas: c.replicas, moves: c.moves, keys: keys, versions: versions}
	c.admin = &adminController{observer: o, planLock: spans.planLock, status: c.status, replicas: c.replicas, moves: c.moves, keys: keys, versions: versions}
	for _, service := range []func(*eventloop.Task){
		formation.formCluster, o.groups.monitorShards, spans.placeSpans, c.replicas.repairReplicas, leaders.placeLeaders, disks.relieveDiskPressure,
		keys.repeatSurveys, versions.activateVersionAfterDelay, c.replicas.moveReplicas, leaders.publishSlowNodes, o.nodes.recordFailures,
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
	c.changed.Broadcast()
}
