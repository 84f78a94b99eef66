package sequencer

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	epochCheckInterval = 100 * time.Millisecond
	// A stop request is repeated every stopResendInterval, while the earlier copies stay open for
	// stopTimeout. A lost message is thus replaced quickly, and the reply on a slow link still counts.
	stopResendInterval = 100 * time.Millisecond
	stopTimeout        = 30 * time.Second
)

// ChangeEpochs keeps the sequencer's members equal to the catalog's replicas that are not leaving,
// and replaces the epoch of an earlier format version, until task is cancelled.
// The catalog leader runs it; a successor resumes a partial change, and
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
			if !stopMajority(task, view, current) {
				continue
			}
			err = catalog.OpenEpoch(task, current.Epoch)
			if err == nil {
				task.Loop.Logger.Info("sequencer epoch opened", "epoch", current.Epoch+1)
			}
		case !slices.EqualFunc(current.Members, state.ListSequencerCandidates(), cluster.SequencerMember.HasSameIdentity),
			!current.HasBounds && state.SupportsBounds(), state.NeedsChecksumRevision():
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

// stopMajority returns true once a majority of the sealed epoch has confirmed that it has stopped, or
// false if view shows a later epoch first. A stop is permanent, so confirmations never expire.
func stopMajority(task *eventloop.Task, view *cluster.View, sealed cluster.Sequencer) bool {
	var stopped memberSet
	var confirmations eventloop.Signal
	for view.GetState().Sequencer.Epoch == sealed.Epoch {
		for index, member := range sealed.Members {
			if stopped.hasMember(index) {
				continue
			}
			request := &stopRequest{Epoch: sealed.Epoch, Disk: member.Disk}
			task.Loop.Call(member.Node, request, stopTimeout, func(message wire.Message, _ error) {
				if reply, ok := message.(*stopReply); ok && reply.IsStopped {
					stopped.addMember(index)
					confirmations.Broadcast()
				}
			})
		}
		confirmations.Wait(task, stopResendInterval)
		if stopped.countMembers() >= getMajority(len(sealed.Members)) {
			return true
		}
	}
	return false
}
