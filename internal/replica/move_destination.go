package replica

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

const (
	// These bound the unapplied imports, behind which the destination's own writes wait. The chunks
	// of the tail are small, and a low count makes each cover more writes.
	maxPendingBytes     = 1 << 20
	maxPendingScanCount = 16
	maxPendingTailCount = 3
	// With distant followers, the bytes of slowCommitBytesPerSecond during a commit may be pending, up to
	// maxDistantPendingBytes. The count of a scan grows with them.
	slowCommitBytesPerSecond, maxDistantPendingBytes = 2 * minBytesPerSecond, 8 << 20
	// So may the bytes that the throttle allows in maxPendingDuration. A fast scan thus replicates some chunks while it applies another.
	maxPendingDuration = 20 * time.Millisecond
	// A copy that has caught up waits tailInterval after a chunk, and idleInterval after an empty one.
	tailInterval = 2 * time.Millisecond
	idleInterval = 10 * time.Millisecond
)

// moveDestination is a leader's side of the moves to its shard.
type moveDestination struct {
	*moveEnvironment
	client *shardclient.Client

	// The shard has applied all that the source of caughtUpMove had applied at caughtUpTime.
	caughtUpMove domain.MoveID
	caughtUpTime time.Duration
	// fencedMove is the last move whose fence the controller has reported. wakes is broadcast then.
	fencedMove domain.MoveID
	wakes      eventloop.Signal
}

// reportFence makes the copier fetch the last changes of move without a delay.
func (d *moveDestination) reportFence(move domain.MoveID) {
	d.fencedMove = move
	d.wakes.Broadcast()
}

// getLag returns the time since the copy of move was last complete, or zero if it never was.
func (d *moveDestination) getLag(move domain.MoveID) time.Duration {
	if d.caughtUpMove != move {
		return 0
	}
	return max(d.loop.GetTime()-d.caughtUpTime, 1)
}

// importWindow tracks the chunks that have been proposed and not yet applied.
type importWindow struct {
	pendingCount int
	pendingBytes int64
	// minLatency is that of the fastest import, so it excludes the wait behind others. It is zero before the first.
	minLatency time.Duration
	// scanRate is the throttle's, in bytes per second, and zero after the scan.
	scanRate    float64
	hasFailed   bool
	completions eventloop.Signal
}

func (w *importWindow) getByteLimit() int64 {
	byteCount := max(slowCommitBytesPerSecond*w.minLatency.Seconds(), w.scanRate*maxPendingDuration.Seconds())
	return min(max(maxPendingBytes, int64(byteCount)), maxDistantPendingBytes)
}

// waitForCount waits until at most count chunks and less than getByteLimit are pending, and
// reports whether none has failed.
func (w *importWindow) waitForCount(task *eventloop.Task, count int) bool {
	for w.pendingCount > count || w.pendingBytes >= w.getByteLimit() {
		w.completions.Wait(task, time.Hour)
	}
	return !w.hasFailed
}

// runCopier pulls each incoming move from its source, resuming from the replicated progress.
func (d *moveDestination) runCopier(task *eventloop.Task) {
	var throttle *scanThrottle
	var timeout time.Duration
	for throttledMove := domain.MoveID(0); ; {
		move := d.state.Move
		if move.ID == 0 || move.IsSource {
			d.stateChanges.Wait(task, time.Hour)
			continue
		}
		if throttledMove != move.ID {
			throttledMove, throttle, timeout = move.ID, newScanThrottle(move.BytesPerSecond, d.loop.GetTime()), exportTimeout
		}
		window, deadline := &importWindow{}, d.loop.GetTime()+timeout
		exports := &exportPipeline{loop: d.loop, client: d.client, move: move, throttle: throttle, timeout: timeout, progress: move.Progress}
		d.copySpan(task, exports, window)
		if exports.sourceNode == 0 && d.loop.GetTime() >= deadline {
			timeout = min(2*timeout, maxExportTimeout)
		}
		if window.waitForCount(task, 0); d.state.Move.ID == move.ID {
			task.Sleep(idleInterval)
		}
	}
}

// hasSpaceForChunk lets a follower's repeated snapshot delay a move only until its fence, from which clients wait for the move.
func (d *moveDestination) hasSpaceForChunk() bool {
	return !d.group.IsNearFull() && (d.fencedMove == d.state.Move.ID || !d.group.ShouldDelayBackgroundWork())
}

// copySpan returns when the move ends or a chunk fails. Exports overlap each other and the imports.
func (d *moveDestination) copySpan(task *eventloop.Task, exports *exportPipeline, window *importWindow) {
	move, proposedThrough, maxPendingCount := exports.move.ID, exports.progress.Through, maxPendingScanCount
	for window.waitForCount(task, maxPendingCount-1) && d.state.Move.ID == move && d.hasSpaceForChunk() {
		result := exports.receiveChunk(task)
		reply := result.reply
		if reply == nil {
			return
		}
		if reply.Progress.Through == 0 {
			exports.throttle.recordLatencies(d.loop.GetTime(), reply.CommitLatency, d.probeCommitLatency())
			window.scanRate = exports.throttle.rate
			maxPendingCount = int(maxPendingScanCount * window.getByteLimit() / maxPendingBytes)
		} else {
			window.scanRate, maxPendingCount = 0, maxPendingTailCount
		}
		isLast, startTime := reply.IsLast, result.startTime
		recordProgress := func() {
			if isLast {
				d.caughtUpMove, d.caughtUpTime = move, startTime
			}
		}
		interval := idleInterval
		// An empty tail needs an entry only to confirm the fence.
		if proposedThrough == 0 || len(reply.Chunk.Versions) > 0 || proposedThrough < reply.Fence {
			exports.progress.ChunkCount++
			d.proposeImport(window, &importCommand{Move: move, Progress: exports.progress, Chunk: reply.Chunk}, recordProgress)
			proposedThrough, interval = exports.progress.Through, tailInterval
		} else if window.pendingCount == 0 && !window.hasFailed {
			recordProgress()
		}
		if isLast && (d.fencedMove != move || reply.Fence != 0) {
			d.wakes.Wait(task, interval)
		}
	}
}

// proposeImport calls onApplied if the chunk is stored.
func (d *moveDestination) proposeImport(window *importWindow, chunk *importCommand, onApplied func()) {
	byteCount, startTime := sumVersionBytes(chunk.Chunk.Versions), d.loop.GetTime()
	window.pendingCount, window.pendingBytes = window.pendingCount+1, window.pendingBytes+byteCount
	done := func(result *applyResult) {
		window.pendingCount, window.pendingBytes = window.pendingCount-1, window.pendingBytes-byteCount
		if getResultStatus(result) == wire.StatusOK {
			latency := d.loop.GetTime() - startTime
			window.minLatency = min(cmp.Or(window.minLatency, latency), latency)
			onApplied()
		} else {
			window.hasFailed = true
		}
		window.completions.Broadcast()
	}
	if !d.proposals.propose(chunk, done) {
		done(nil)
	}
}
