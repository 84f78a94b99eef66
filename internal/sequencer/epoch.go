package sequencer

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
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
// then opens above the ceiling. Allocations wait from the second step until a new majority starts, so no
// step is taken unless a majority of the next members answers.
func ChangeEpochs(task *eventloop.Task, view *cluster.View, catalog Catalog) {
	for {
		state := view.GetState()
		current, candidates := state.Sequencer, state.ListSequencerCandidates()
		isOutdated := !slices.EqualFunc(current.Members, candidates, cluster.SequencerMember.HasSameIdentity) ||
			!current.HasBounds && state.SupportsBounds() || state.NeedsChecksumRevision()
		isCurrent := func() bool {
			return view.GetState().Sequencer.Epoch == current.Epoch && slices.Equal(view.GetState().ListSequencerCandidates(), candidates)
		}
		var err error
		switch {
		case !current.IsSealed && !isOutdated:
			task.Sleep(epochCheckInterval)
		case !probeMajority(task, isCurrent, candidates):
		case !current.IsSealed:
			err = catalog.SealEpoch(task, current.Epoch)
		case !failpoint.IsEnabled("epoch-opens-without-stop") && !stopMajority(task, isCurrent, current):
		default:
			if err = catalog.OpenEpoch(task, current.Epoch); err == nil {
				task.Loop.Logger.Info("sequencer epoch opened", "epoch", current.Epoch+1)
			}
		}
		if err != nil {
			task.Loop.Logger.Warn("sequencer epoch change will be retried", "epoch", current.Epoch, "error", err)
			task.Sleep(catalogRetryDelay)
		}
	}
}

// probeMajority returns true once a majority of candidates has answered. It stops epoch zero, which has no member.
func probeMajority(task *eventloop.Task, isCurrent func() bool, candidates []cluster.SequencerMember) bool {
	return sendStopRequests(task, isCurrent, cluster.Sequencer{Members: candidates}, 0)
}

// stopMajority returns true once a majority of the sealed epoch has stopped. A member that did not start
// before the seal never will. A stop is permanent, so confirmations never expire.
func stopMajority(task *eventloop.Task, isCurrent func() bool, sealed cluster.Sequencer) bool {
	var stopped memberSet
	for index, member := range sealed.Members {
		if !member.HasStarted {
			stopped.addMember(index)
		}
	}
	return sendStopRequests(task, isCurrent, sealed, stopped)
}

// sendStopRequests returns true once stopped and the members of target that confirm are a majority. It returns
// false once isCurrent does.
func sendStopRequests(task *eventloop.Task, isCurrent func() bool, target cluster.Sequencer, stopped memberSet) bool {
	var confirmations eventloop.Signal
	for isCurrent() {
		if stopped.countMembers() >= getMajority(len(target.Members)) {
			return true
		}
		for index, member := range target.Members {
			if stopped.hasMember(index) {
				continue
			}
			request := &stopRequest{Epoch: target.Epoch, Disk: member.Disk}
			task.Loop.Call(member.Node, request, stopTimeout, func(message wire.Message, _ error) {
				if reply, ok := message.(*stopReply); ok && reply.IsStopped {
					stopped.addMember(index)
					confirmations.Broadcast()
				}
			})
		}
		confirmations.Wait(task, stopResendInterval)
	}
	return false
}
