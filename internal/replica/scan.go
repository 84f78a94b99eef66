package replica

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

func (r *replica) handleScan(caller eventloop.Caller, request *wire.ScanRequest) {
	if r.isLoadSuspended.Load() {
		r.refuse(caller, wire.StatusBusy)
		return
	}
	request.MaxBytes = r.clampPageBytes(request.MaxBytes)
	if request.Limit > 0 {
		r.store.RetainHistory(request.Revision) // A watch follows most lists.
	}
	sendPage := r.newScanResponder(caller, request.HasPriority)
	if request.PageLimit > 0 && request.IsPinned && request.Hint == nil {
		r.readListPage(request, sendPage)
	} else {
		r.runScan(request, sendPage)
	}
}

func (r *replica) runScan(request *wire.ScanRequest, done scanCallback) {
	queued := r.newScan(request.GetKind(), request.Span, request.Limit, request.MaxBytes)
	if request.HasPriority {
		queued.expectedDuration, queued.weight = scanStartTime, urgentWeight
	}
	if request.Hint != nil {
		queued.flow.attribute = request.Hint.Requirements[0].Attribute
	}
	r.admitScan(queued, max(cmp.Or(request.MinClosed, request.Revision), request.Closed), done, func() (scanFunction, wire.ShardReply) {
		if refusal := r.checkScanAccess(request); refusal != nil {
			return nil, refusal
		}
		elapsed := r.getElapsed()
		return func() (wire.ShardReply, error) {
			reply, err := r.store.Scan(request)
			if errors.Is(err, mvcc.ErrCompacted) {
				return newRefusal(wire.StatusCompacted), nil
			} else if err == nil {
				reply.Elapsed = elapsed
			}
			return reply, err
		}, nil
	})
}

func (r *replica) handleChanges(caller eventloop.Caller, request *wire.ChangesRequest) {
	request.MaxBytes = r.clampPageBytes(request.MaxBytes)
	queued := r.newScan(request.GetKind(), request.Span, math.MaxInt64, request.MaxBytes)
	if request.IsUrgent {
		queued.expectedDuration, queued.weight = scanStartTime, urgentWeight
	}
	r.admitScan(queued, request.Closed, r.newScanResponder(caller, request.IsUrgent), func() (scanFunction, wire.ShardReply) {
		if refusal := r.checkChangesAccess(request); refusal != nil {
			return nil, refusal
		}
		through := r.closed
		if r.state.isFenced(request.Span) {
			through = r.state.Move.Fence
		}
		if request.Through > 0 {
			through = min(through, request.Through)
		}
		var hidden []wire.HiddenInterval
		var elapsed time.Duration
		if request.IsForBackup {
			var isKnown bool
			if hidden, isKnown = r.state.deletions.listIntervals(request.Span, request.After, through); !isKnown {
				return nil, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}}
			}
			elapsed = r.getElapsed()
		}
		historyStart, hasHistory := r.store.GetHistoryStart()
		if !hasHistory && r.leader != nil {
			historyStart = max(r.closed, 1) // The next change starts the history.
		}
		return func() (wire.ShardReply, error) {
			if through <= request.After {
				return &wire.ChangesReply{Through: request.After, HistoryStart: historyStart}, nil
			}
			reply, err := r.store.ReadChanges(request, through)
			if errors.Is(err, mvcc.ErrRevisionTooLarge) {
				return &wire.ChangesReply{Header: wire.Header{Status: wire.StatusCompacted}, CompactRevision: request.After + 2}, nil
			} else if err == nil {
				reply.Elapsed, reply.Hidden, reply.HistoryStart = elapsed, hidden, historyStart
			}
			return reply, err
		}, nil
	})
}

func (r *replica) clampPageBytes(maxBytes int64) int64 {
	limit := cmp.Or(r.service.options.PageBytes, wire.MaxPageBytes)
	if maxBytes <= 0 {
		return limit
	}
	return min(maxBytes, limit)
}

// scanFunction reads the store in the background.
type scanFunction func() (wire.ShardReply, error)

// scanCallback receives the reply or the refusal of a scan, and must lead to one call of releaseSlot.
type scanCallback func(reply wire.ShardReply, releaseSlot func())

func (r *replica) newScanResponder(caller eventloop.Caller, hasPriority bool) scanCallback {
	return func(reply wire.ShardReply, releaseSlot func()) {
		*reply.GetHeader() = r.group.GetHeader(reply.GetHeader().Status)
		startTime, byteCount := r.loop.GetTime(), wire.GetPageBytes(reply)
		r.service.host.GetGroupSet().GetScrubber().RecordScan(byteCount)
		r.service.scanPacer.paceReply(byteCount, hasPriority, func() {
			r.service.scanTimes.Pacer.AddDuration(r.loop.GetTime() - startTime)
			r.loop.Reply(caller, reply)
			releaseSlot()
		})
	}
}

// admitScan waits for revision to close and for a free slot. It then runs the result of prepare,
// or passes done the refusal that accompanies nil.
func (r *replica) admitScan(queued queuedScan, revision domain.Revision, done scanCallback, prepare func() (scanFunction, wire.ShardReply)) {
	queued.run = func(isAdmitted bool, releaseSlot func()) {
		var scan scanFunction
		var refusal wire.ShardReply = newRefusal(wire.StatusBusy)
		if isAdmitted && !r.isClosed {
			scan, refusal = prepare()
		}
		if scan == nil {
			done(refusal, releaseSlot)
			return
		}
		var reply wire.ShardReply
		var isIntact bool
		startTime := r.loop.GetTime()
		r.readInBackground(func() (err error) {
			reply, err = scan()
			isIntact = err == nil && r.applier.verifier.verifyReply(reply)
			return err
		}, func(isValid bool) {
			r.service.scanTimes.Read.AddDuration(r.loop.GetTime() - startTime)
			if !isValid || !isIntact {
				reply = newRefusal(wire.StatusBusy)
			}
			done(reply, releaseSlot)
		})
	}
	if failpoint.IsEnabled("scan-before-close") {
		revision = 0
	}
	if revision > r.closed && !r.isCurrent() {
		done(newRefusal(wire.StatusBusy), func() {})
		return
	}
	r.waitUntilClosed(revision, func(isClosed bool) {
		if isClosed {
			r.service.scans.addScan(queued)
		} else {
			done(newRefusal(wire.StatusBusy), func() {})
		}
	})
}
