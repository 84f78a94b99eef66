package controller

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// reconcileInterval is the longest time between two comparisons of the actual and requested state.
const reconcileInterval = time.Second

// term is what all parts of the controller share during one term of catalog leadership.
type term struct {
	Options
	loop *eventloop.Loop
	// changed is broadcast when the catalog or a measurement changes.
	changed eventloop.Signal
}

// observer adds the measurements from which all other parts decide.
type observer struct {
	*term
	nodes  *nodeMonitor
	groups *groupMonitor
}

// reconcileForever calls reconcile after every change, and at least every reconcileInterval. The
// calls are minDelay apart, which bounds their cost during a burst of changes.
func (t *term) reconcileForever(task *eventloop.Task, minDelay time.Duration, reconcile func(*eventloop.Task)) {
	for {
		version := t.View.GetState().Version
		reconcile(task)
		if task.Sleep(minDelay); t.View.GetState().Version == version {
			t.changed.Wait(task, reconcileInterval)
		}
	}
}

// tryCommand executes a command that a later reconciliation repeats if it is still needed.
func (t *term) tryCommand(task *eventloop.Task, command catalogstate.Command) bool {
	_, err := t.Catalog.Execute(task, command)
	if err != nil {
		t.loop.Logger.Warn("catalog command failed", "command", command, "error", err)
	}
	return err == nil
}

// commitCommand repeats command until it has been executed.
func (t *term) commitCommand(task *eventloop.Task, command catalogstate.Command) {
	task.WaitUntil(retryInterval, func() bool { return t.tryCommand(task, command) })
}

// isApplicable reports whether state meets the preconditions of command.
func isApplicable(state *cluster.State, command catalogstate.Command) bool {
	_, _, err := catalogstate.ApplyCommand(state, command)
	return err == nil
}

// listDataShards returns all shards but the catalog.
func listDataShards(state *cluster.State) []cluster.Shard {
	return state.Shards[min(1, len(state.Shards)):]
}
