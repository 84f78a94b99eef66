// Package rangedelete deletes a range of keys atomically, by a two-phase commit. The gateway records the deletion in the
// catalog, fences the range on each shard, and decides. The controller aborts a deletion that stays undecided, and passes
// the decision to the shards, so the outcome does not depend on the gateway.
//
//  1. The record waits for any move of the range, and a later move waits for the deletion.
//  2. Each shard commits a fence and counts its keys. Gateways hold the requests of the range.
//  3. The gateway allocates a revision C that raises the bounds of all keys, so a replica without the fence answers no
//     read above C. One compare-and-swap in the catalog commits the deletion at C.
//  4. Each leader deletes the keys as ordinary writes, and removes the fence at a revision E.
//  5. The gateway answers with the highest E, if it counts no key of the range at that revision. Otherwise the call fails.
//
// A shard serves no current read or backup of the range above C and below its E. That hidden interval moves with the
// keys, and lasts until it is compacted. A read that names a revision there gets the state that the watch events give.
//
// A recovered shard may lack the fence, but a gateway that routes to it knows of the deletion. A recovery of the
// catalog commits an unfinished deletion if any disk has seen its commit.
package rangedelete

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

const (
	// fenceTimeout bounds how long shards stay fenced for one that does not answer. It allows for an election,
	// and fenceRoundTripCount for slow links.
	fenceTimeout, fenceRoundTripCount = 3 * time.Second, 8
	// checkInterval is the period in which a waiting call checks its client and its shards.
	checkInterval = time.Second
)

// ErrAborted means that the call has deleted no key, and never will. It wraps gateway.ErrUnavailable.
var ErrAborted = fmt.Errorf("%w: the DeleteRange has deleted no key", gateway.ErrUnavailable)

// ErrNoRevision means that the deletion has finished, but the span may not be empty at its end. It wraps gateway.ErrUnavailable.
var ErrNoRevision = fmt.Errorf("%w: the DeleteRange is committed, but has no exact revision", gateway.ErrUnavailable)

var errCanceled = errors.New("the client has canceled the DeleteRange")

// Deleter executes the range deletions of a gateway. It belongs to the event loop.
type Deleter struct {
	view      *cluster.View
	catalog   *catalog.Client
	sequencer *sequencer.Client
	shards    *shardclient.Client
	gateway   *gateway.Gateway
	// isStarting limits the gateway to one open catalogstate.StartDeletion, since most concurrent ones would conflict.
	isStarting bool
	pacer      pacer
	// changed is broadcast when the view or isStarting changes, and at the end of the pacer's gap.
	changed eventloop.Signal
}

// NewDeleter returns the deleter of a node with the given components.
func NewDeleter(loop *eventloop.Loop, view *cluster.View, catalogClient *catalog.Client, sequencerClient *sequencer.Client, shards *shardclient.Client, g *gateway.Gateway) *Deleter {
	d := &Deleter{view: view, catalog: catalogClient, sequencer: sequencerClient, shards: shards, gateway: g}
	d.pacer = pacer{deletions: map[uint64]*observedDeletion{}, isShardDown: func(shard domain.ShardID) bool { return shards.GetOutageDuration(shard) >= fenceTimeout }}
	d.pacer.observeState(view.GetState(), loop.GetTime())
	view.AddListener(func(state *cluster.State) {
		now, previousGapEnd := loop.GetTime(), d.pacer.gapEnd
		if d.pacer.observeState(state, now); d.pacer.gapEnd != previousGapEnd {
			loop.RunAfter(d.pacer.gapEnd-now, d.changed.Broadcast)
		}
		d.changed.Broadcast()
	})
	return d
}

// Result describes a deletion.
type Result struct {
	// The span has DeletedCount keys at PreviousRevision. Both are zero unless the deletion is known to be committed.
	PreviousRevision domain.Revision
	DeletedCount     int64
	// Revision is at or above the revisions of all deletes, and the span is empty at it. It is valid only without an error.
	Revision domain.Revision
}

// DeleteRange deletes all keys of span or none. isCanceled aborts a deletion that is not
// committed yet, and ends the wait for a committed one.
func (d *Deleter) DeleteRange(task *eventloop.Task, client gateway.ClientID, span keyspace.Span, isCanceled func() bool) (Result, error) {
	for !isCanceled() {
		if err := d.checkLeaders(task, d.listBlockingShards(span)); err != nil {
			return Result{}, fmt.Errorf("%w: %w", ErrAborted, err)
		}
		// The count waits for an unreachable shard before any other is fenced.
		counted, err := d.gateway.CountKeys(task, gateway.ListRequest{Client: client, Span: span})
		switch {
		case errors.Is(err, gateway.ErrDeletionPending):
			continue
		case err != nil:
			return Result{}, fmt.Errorf("%w: %w", ErrAborted, err)
		case counted.Count == 0:
			return Result{Revision: counted.HeaderRevision}, nil
		}
		d.checkProgress(task.Loop, counted.HeaderRevision)
		isShort := counted.Count <= task.Loop.Tuning.Deletions.MaxShortKeyCount
		id, err := d.startDeletion(task, catalogstate.StartDeletion{Span: keyspace.BinarySpan{Span: span}}, isShort)
		if err == nil {
			var result Result
			err = d.gateway.RunSpanWrite(task, span, func() (err error) {
				result, err = d.runDeletion(task, client, id, isCanceled)
				return err
			})
			return result, err
		} else if !errors.Is(err, catalogstate.ErrConflict) {
			return Result{}, fmt.Errorf("%w: %w", ErrAborted, err)
		}
	}
	return Result{}, fmt.Errorf("%w: %w", ErrAborted, errCanceled)
}

// listBlockingShards returns the owners of span whose move or earlier deletion can delay a deletion of span.
func (d *Deleter) listBlockingShards(span keyspace.Span) (shards []domain.ShardID) {
	state := d.view.GetState()
	for _, shard := range state.Shards {
		isBusy := state.HasPendingDeletion(shard.ID, keyspace.Span{}) || state.FindActiveMove(shard.ID) != nil
		if isBusy && slices.ContainsFunc(state.ListShardSpans(shard.ID), span.Overlaps) {
			shards = append(shards, shard.ID)
		}
	}
	return shards
}

// checkLeaders returns nil once the leaders of all shards have answered.
func (d *Deleter) checkLeaders(task *eventloop.Task, shards []domain.ShardID) (err error) {
	task.RunParallel(len(shards), func(task *eventloop.Task, index int) {
		if leaderErr := d.shards.CheckLeader(task, shards[index]); leaderErr != nil {
			err = leaderErr
		}
	})
	return err
}

// startDeletion returns catalogstate.ErrConflict if the view does not allow command within checkInterval.
func (d *Deleter) startDeletion(task *eventloop.Task, command catalogstate.StartDeletion, isShort bool) (id uint64, err error) {
	if !d.waitUntil(task, func() bool {
		if d.isStarting || !d.pacer.canStart(d.view.GetState(), isShort, task.Loop.GetTime()) {
			return false
		}
		_, _, err := catalogstate.ApplyCommand(d.view.GetState(), command)
		return !errors.Is(err, catalogstate.ErrConflict)
	}) {
		return 0, catalogstate.ErrConflict
	}
	d.isStarting = true
	defer func() {
		d.isStarting = false
		d.changed.Broadcast()
	}()
	command.Revision = d.sequencer.GetKnownRevision()
	command.RoundTrip = health.GetSpanRoundTrip(task.Loop, d.view.GetState(), command.Span.Span, d.shards.GetKnownLeader)
	result, err := d.catalog.Execute(task, command)
	return result.Value, err
}

// checkProgress counts the keys that remain for the deletions under way, at the fresh revision.
func (d *Deleter) checkProgress(loop *eventloop.Loop, revision domain.Revision) {
	for _, deletion := range d.view.GetState().Deletions {
		observed := d.pacer.deletions[deletion.ID]
		if observed.isCounting || loop.GetTime()-observed.countTime < checkInterval {
			continue
		}
		observed.isCounting = true
		loop.StartTask(func(task *eventloop.Task) {
			keyCount := int64(math.MaxInt64)
			if counted, err := d.gateway.CountKeys(task, gateway.ListRequest{Span: deletion.Span.Span, Revision: revision}); err == nil {
				keyCount = counted.Count
			}
			observed.recordCount(keyCount, loop.GetTime())
		})
	}
}

// waitUntil reports whether condition has become true within checkInterval.
func (d *Deleter) waitUntil(task *eventloop.Task, condition func() bool) bool {
	for deadline := task.Loop.GetTime() + checkInterval; !condition(); {
		if !d.changed.Wait(task, deadline-task.Loop.GetTime()) {
			return false
		}
	}
	return true
}

func (d *Deleter) runDeletion(task *eventloop.Task, client gateway.ClientID, id uint64, isCanceled func() bool) (result Result, err error) {
	deletion := d.view.GetState().FindDeletion(id)
	if deletion == nil || deletion.Phase != cluster.DeletionFencing {
		err = fmt.Errorf("the controller has aborted range deletion %d", id)
	} else if result.DeletedCount, err = d.fenceShards(task, deletion); err == nil {
		// A replica that lacks its fence then answers no read above the commit's revision.
		result.PreviousRevision = eventloop.Await(task, d.sequencer.AllocateBarrier)
		if isCanceled() {
			err = errCanceled
		}
	}
	if err != nil {
		// Only this call can commit, so the controller's timeout makes up for a failure of the command.
		_, _ = d.catalog.Execute(task, catalogstate.DecideDeletion{ID: id})
		return Result{}, fmt.Errorf("%w: %w", ErrAborted, err)
	}
	if _, err = d.catalog.Execute(task, catalogstate.DecideDeletion{ID: id, Revision: result.PreviousRevision}); errors.Is(err, catalogstate.ErrConflict) {
		return Result{}, fmt.Errorf("%w: %w", ErrAborted, err)
	} else if err != nil {
		return Result{}, fmt.Errorf("%w: the DeleteRange deletes all keys or none: %w", gateway.ErrUnavailable, err)
	}
	if err := d.waitForShards(task, id, isCanceled); err != nil {
		return result, fmt.Errorf("%w: the DeleteRange is committed, and continues: %w", gateway.ErrUnavailable, err)
	}
	if result.Revision, err = d.fetchEndRevision(task, deletion); err == nil {
		err = d.verifyEmptySpan(task, gateway.ListRequest{Client: client, Span: deletion.Span.Span, Revision: result.Revision})
	}
	if err != nil {
		// The cause is not wrapped, because gateway.ErrCompacted would determine the client's status code.
		return result, fmt.Errorf("%w: %s", ErrNoRevision, err.Error())
	}
	return result, nil
}

// fetchEndRevision returns the revision at which the last shard has finished deletion, whose PendingShards must be all its shards.
func (d *Deleter) fetchEndRevision(task *eventloop.Task, deletion *cluster.Deletion) (end domain.Revision, err error) {
	task.RunParallel(len(deletion.PendingShards), func(task *eventloop.Task, index int) {
		request := &wire.DeletionRequest{Target: wire.Target{Shard: deletion.PendingShards[index]}, Step: wire.DeletionQuery, ID: deletion.ID}
		if reply, ok := d.shards.CallLeader(task, request, shardclient.RequestTimeout).(*wire.DeletionReply); ok && reply.IsFinished {
			end = max(end, reply.End)
		} else {
			err = fmt.Errorf("shard %d has not answered within %v", request.Shard, shardclient.RequestTimeout)
		}
	})
	if err == nil && end == 0 {
		err = gateway.ErrCompacted
	}
	return end, err
}

// verifyEmptySpan returns nil if request has no key. A shard that finishes early accepts writes if another one stalls,
// or from a gateway whose view lacks the deletion.
func (d *Deleter) verifyEmptySpan(task *eventloop.Task, request gateway.ListRequest) error {
	counted, err := d.gateway.CountKeys(task, request)
	if err == nil && counted.Count > 0 {
		return fmt.Errorf("%d keys were written to the range before its last shard finished at revision %d", counted.Count, request.Revision)
	}
	return err
}

// fenceShards returns the number of keys that a commit deletes.
func (d *Deleter) fenceShards(task *eventloop.Task, deletion *cluster.Deletion) (keyCount int64, err error) {
	timeout := fenceTimeout + fenceRoundTripCount*deletion.RoundTrip
	task.RunParallel(len(deletion.PendingShards), func(task *eventloop.Task, index int) {
		request := &wire.DeletionRequest{
			Target: wire.Target{Shard: deletion.PendingShards[index]}, Step: wire.DeletionFence, ID: deletion.ID, Span: deletion.Span.Span, Revision: deletion.Revision,
		}
		if reply, ok := d.shards.CallLeader(task, request, timeout).(*wire.DeletionReply); ok && reply.Status == wire.StatusOK && !reply.IsFinished {
			keyCount += reply.KeyCount
		} else {
			err = fmt.Errorf("shard %d has not fenced the range within %v", request.Shard, timeout)
		}
	})
	return keyCount, err
}

// waitForShards returns nil once all shards have finished the committed deletion id.
func (d *Deleter) waitForShards(task *eventloop.Task, id uint64, isCanceled func() bool) error {
	var deletion *cluster.Deletion
	for !d.waitUntil(task, func() bool {
		deletion = d.view.GetState().FindDeletion(id)
		return deletion == nil
	}) {
		if isCanceled() {
			return errCanceled
		}
		if err := d.checkLeaders(task, deletion.PendingShards); err != nil {
			return err
		}
	}
	return nil
}
