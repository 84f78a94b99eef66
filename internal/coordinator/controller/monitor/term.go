// Package monitor holds the controller's measurements: the liveness and penalties of nodes, the leaders, replicas and load of
// groups, and the counts and sizes of keys. They last for one term of catalog leadership, and belong to its event loop.
package monitor

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// RetryInterval is the delay between two attempts of a step, and between two checks of a condition.
const RetryInterval = 100 * time.Millisecond

// ReconcileInterval is the longest time between two comparisons of the actual and requested state.
const ReconcileInterval = time.Second

// reconcileDelayPerNode keeps the reconciliations, each of which visits all nodes, to a fixed share of the loop.
const reconcileDelayPerNode = 100 * time.Microsecond

// Catalog is the part of *catalog.Client that the controller uses.
type Catalog interface {
	AddLeadershipListener(listener func(isLeader bool))
	SetAdminHandler(handler catalog.AdminHandler)
	EnterAdminScope(task *eventloop.Task, scope catalogstate.AdminScope)
	Execute(task *eventloop.Task, command catalogstate.Command) (catalogstate.Result, error)
	ExecuteWithReply(task *eventloop.Task, reply any, commands ...catalogstate.Command) error
	GetContact(node domain.NodeID) catalog.Contact
	ProbeVersions(task *eventloop.Task, nodes []domain.NodeID) []catalogstate.NodeVersion
	ProbeDisks(task *eventloop.Task, nodes []domain.NodeID) map[domain.NodeID]domain.DiskID
	FindRevision(age time.Duration) domain.Revision
	FindAge(revision domain.Revision) time.Duration
	GetHistoryAge() time.Duration
	GetElapsedTime() time.Duration
}

// ShardClient is the part of *shardclient.Client that the controller uses.
type ShardClient interface {
	CallLeader(task *eventloop.Task, request wire.ShardRequest, timeout time.Duration) wire.ShardReply
	Scan(task *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span)
	GetKnownLeader(shard domain.ShardID) domain.NodeID
}

// Sequencer is the part of *sequencer.Client that the controller uses.
type Sequencer interface {
	Allocate(count int, done func(sequencer.Range))
}

// Term is what all parts of the controller share during one term of catalog leadership.
type Term struct {
	View      *cluster.View
	Catalog   Catalog
	Shards    ShardClient
	Sequencer Sequencer
	// Witness and DeadNodeTimeout are those of controller.Options.
	Witness         *witness.Service
	DeadNodeTimeout time.Duration
	Loop            *eventloop.Loop
	// Changed is broadcast when the catalog or a measurement changes.
	Changed eventloop.Signal
}

// Observer adds the measurements from which all other parts decide.
type Observer struct {
	*Term
	Nodes  *nodeMonitor
	Groups *groupMonitor
}

// NewObserver returns the monitors of t, without a measurement.
func NewObserver(t *Term) Observer {
	return Observer{
		Term:   t,
		Nodes:  &nodeMonitor{Term: t, Failures: map[domain.NodeID]cluster.NodeFailures{}},
		Groups: &groupMonitor{Term: t, shards: map[domain.ShardID]*shardObservation{}},
	}
}

// ReconcileForever calls reconcile after every change, and at least every ReconcileInterval. The
// calls are minDelay apart, or further in a large cluster, which bounds their cost during a burst of changes.
func (t *Term) ReconcileForever(task *eventloop.Task, minDelay time.Duration, reconcile func(*eventloop.Task)) {
	for {
		version := t.View.GetState().Version
		reconcile(task)
		if task.Sleep(max(minDelay, time.Duration(len(t.View.GetState().Nodes))*reconcileDelayPerNode)); t.View.GetState().Version == version {
			t.Changed.Wait(task, ReconcileInterval)
		}
	}
}

// TryCommand executes a command that a later reconciliation repeats if it is still needed.
func (t *Term) TryCommand(task *eventloop.Task, command catalogstate.Command) bool {
	_, err := t.Catalog.Execute(task, command)
	if err != nil {
		t.Loop.Logger.Warn("catalog command failed", "command", command, "error", err)
	}
	return err == nil
}

// CommitCommand repeats command until it has been executed.
func (t *Term) CommitCommand(task *eventloop.Task, command catalogstate.Command) {
	task.WaitUntil(RetryInterval, func() bool { return t.TryCommand(task, command) })
}

// IsApplicable reports whether state meets the preconditions of command.
func IsApplicable(state *cluster.State, command catalogstate.Command) bool {
	_, _, err := catalogstate.ApplyCommand(state, command)
	return err == nil
}

// NameGroup returns the name of shard in a message to the operator.
func NameGroup(shard domain.ShardID) string {
	if shard == domain.CatalogShard {
		return "the catalog"
	}
	return fmt.Sprintf("shard %d", shard)
}
