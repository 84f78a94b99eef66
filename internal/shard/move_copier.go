package shard

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	exportTimeout = 2 * time.Second
	// A chunk advances the scan by what the throttle allows in minScanInterval, or in the time of one
	// export if that is longer. Small chunks are preferred: an import delays the destination's writes.
	minScanInterval = time.Second / 128
	maxScanBytes    = 1 << 20
	// maxPendingChunkCount bounds the unapplied imports, behind which the destination's own writes wait.
	maxPendingChunkCount = 3
	// A copy that has caught up waits tailInterval after a chunk, and idleInterval after an empty one.
	tailInterval = 2 * time.Millisecond
	idleInterval = 10 * time.Millisecond
)

// copierState is the destination leader's state of an incoming move.
type copierState struct {
	// The shard has applied all that the source of caughtUpMove had applied at caughtUpTime.
	caughtUpMove wire.MoveID
	caughtUpTime time.Duration
	// fencedMove is the last move whose fence the controller has reported. wakes is broadcast then.
	fencedMove wire.MoveID
	wakes      eventloop.Signal
}

// importWindow tracks the chunks that have been proposed and not yet applied.
type importWindow struct {
	pendingCount int
	hasFailed    bool
	completions  eventloop.Signal
}

// waitForCount waits until at most count chunks are pending, and reports whether none has failed.
func (w *importWindow) waitForCount(task *eventloop.Task, count int) bool {
	for w.pendingCount > count {
		w.completions.Wait(task, time.Hour)
	}
	return !w.hasFailed
}

// runCopier pulls each incoming move from its source, resuming from the replicated progress.
func (l *leader) runCopier(task *eventloop.Task) {
	for {
		move := l.state.Move
		if move.ID == 0 || move.IsSource {
			l.stateChanges.Wait(task, time.Hour)
			continue
		}
		window := &importWindow{}
		l.copySpan(task, move, window)
		if window.waitForCount(task, 0); l.state.Move.ID == move.ID {
			task.Sleep(idleInterval)
		}
	}
}

// copySpan returns when the move ends or a chunk fails. Each export overlaps the preceding imports.
func (l *leader) copySpan(task *eventloop.Task, move activeMove, window *importWindow) {
	request := &exportRequest{Target: wire.Target{Shard: move.Source}, Move: move.ID, Progress: move.Progress, ScanBytes: move.getScanBytes(0)}
	proposedThrough, nextTime := move.Progress.Through, l.loop.GetTime()
	for window.waitForCount(task, maxPendingChunkCount-1) && l.state.Move.ID == move.ID && !l.group.IsNearFull() {
		startTime := l.loop.GetTime()
		reply, ok := l.service.client.CallLeader(task, request, exportTimeout).(*exportReply)
		if !ok {
			return
		}
		request.ScanBytes = move.getScanBytes(l.loop.GetTime() - startTime)
		isLast := reply.IsLast
		recordProgress := func() {
			if isLast {
				l.copier.caughtUpMove, l.copier.caughtUpTime = move.ID, startTime
			}
		}
		interval := idleInterval
		// An empty tail needs an entry only to confirm the fence.
		if request.Progress = reply.Progress; proposedThrough == 0 || len(reply.Chunk.Versions) > 0 || proposedThrough < reply.Fence {
			request.Progress.ChunkCount++
			l.proposeImport(window, &importCommand{Move: move.ID, Progress: request.Progress, Chunk: reply.Chunk}, recordProgress)
			proposedThrough, interval = request.Progress.Through, tailInterval
		} else if window.pendingCount == 0 && !window.hasFailed {
			recordProgress()
		}
		if isLast && (l.copier.fencedMove != move.ID || reply.Fence != 0) {
			l.copier.wakes.Wait(task, interval)
		} else if reply.Progress.Through == 0 && move.BytesPerSecond > 0 {
			// A late wake-up is made up for, up to idleInterval.
			nextTime = max(nextTime, startTime-idleInterval) + time.Duration(reply.ThrottledBytes)*time.Second/time.Duration(move.BytesPerSecond)
			task.Sleep(nextTime - l.loop.GetTime())
		}
	}
}

func (m *activeMove) getScanBytes(exportLatency time.Duration) int {
	if m.BytesPerSecond == 0 {
		return maxScanBytes
	}
	return int(min(1+float64(m.BytesPerSecond)*max(exportLatency, minScanInterval).Seconds(), maxScanBytes))
}

// proposeImport calls onApplied if the chunk is stored.
func (l *leader) proposeImport(window *importWindow, chunk *importCommand, onApplied func()) {
	window.pendingCount++
	done := func(result *applyResult) {
		if window.pendingCount--; getResultStatus(result) == wire.StatusOK {
			onApplied()
		} else {
			window.hasFailed = true
		}
		window.completions.Broadcast()
	}
	if !l.propose(chunk, done) {
		done(nil)
	}
}
