package sequencer

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	epochCheckInterval = 100 * time.Millisecond
	stopTimeout        = 200 * time.Millisecond
)

// ChangeEpochs keeps the sequencer's members equal to the catalog's replicas that are not leaving,
// until task is cancelled. The catalog leader runs it; a successor resumes a partial change, and
// concurrent runs are safe.
//
// A change has three steps. The seal keeps a stopped member from starting again. Stopping a
// majority keeps the old epoch from completing an allocation that starts later. The next epoch
// then opens above the ceiling. Allocations wait from the second step until a new majority starts.
func ChangeEpochs(task *eventloop.Task, view *cluster.View, catalog Catalog) {
	for {
		state := view.GetState()
		current := state.Sequencer
		var err error
		switch {
		case current.IsSealed:
			if !stopMajority(task, current) {
				task.Sleep(catalogRetryDelay)
			} else if err = catalog.OpenEpoch(task, current.Epoch); err == nil {
				task.Loop.Logger.Info("sequencer epoch opened", "epoch", current.Epoch+1)
			}
		case !slices.EqualFunc(current.Members, state.ListSequencerCandidates(), cluster.SequencerMember.HasSameIdentity):
			err = catalog.SealEpoch(task, current.Epoch)
		default:
			task.Sleep(epochCheckInterval)
		}
		if err != nil {
			task.Loop.Logger.Warn("sequencer epoch change will be retried", "epoch", current.Epoch, "error", err)
			task.Sleep(catalogRetryDelay)
		}
	}
}

// stopMajority reports whether a majority of the sealed epoch confirmed that it has stopped.
func stopMajority(task *eventloop.Task, sealed cluster.Sequencer) bool {
	return eventloop.Await(task, func(resolve func(bool)) {
		pendingCount, stoppedCount := len(sealed.Members), 0
		for _, member := range sealed.Members {
			request := &stopRequest{Epoch: sealed.Epoch, Disk: member.Disk}
			task.Loop.Call(member.Node, request, stopTimeout, func(message wire.Message, _ error) {
				if reply, ok := message.(*stopReply); ok && reply.IsStopped {
					stoppedCount++
				}
				hasMajority := stoppedCount >= getMajority(len(sealed.Members))
				if pendingCount--; hasMajority || pendingCount == 0 {
					resolve(hasMajority)
				}
			})
		}
	})
}
