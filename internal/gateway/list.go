package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// streamWindow is the number of unacknowledged chunks at which a stream stops prefetching.
const streamWindow = 3

// errRestart makes a list that has sent no chunk start again. It never reaches a sink.
var errRestart = errors.New("restart the list")

// errReplyDropped makes a list repeat a scan whose reply came when it had no memory. It never reaches a sink.
var errReplyDropped = errors.New("repeat the scan")

// ErrClientStalled ends a list after Options.StallTimeout. It wraps ErrUnavailable.
var ErrClientStalled = fmt.Errorf("%w: the client stopped reading a list while other lists waited for memory", ErrUnavailable)

// ClientID identifies a client, typically a connection, for fairness between lists.
type ClientID uint64

// ListRequest describes a read of a span at one revision.
type ListRequest struct {
	Client ClientID
	Span   keyspace.Span
	// Revision pins the snapshot. Zero selects a fresh sequencer read.
	Revision domain.Revision
	// NeedsWholeDeletions fails the list with ErrHiddenRevision if Revision is inside a range deletion. A snapshot
	// that the list selects itself never is.
	NeedsWholeDeletions bool
	// Limit is the maximum number of keys. Zero means all.
	Limit       int64
	IsKeysOnly  bool
	IsCountOnly bool
	// IsStream declares that each chunk is a message of its own. Otherwise the chunks are parts of one
	// message, and there are several only if it takes several scans.
	IsStream bool
	// IsSequential disables read-ahead, for a caller that may close the list before its end.
	IsSequential bool
	// ShouldDecompress lets the list use spare cores to decompress values that the caller would
	// otherwise decompress in sequence. The values remain in a valid stored form.
	ShouldDecompress bool
	// AllowsLateHeader lets a page of a long list send its keys while the sequencer read of its header is open. Those chunks
	// have no HeaderRevision, which follows in an empty last chunk.
	AllowsLateHeader bool
	// Hint lets the list omit keys, and Limit then counts the others. It is ignored before format version 6, for a
	// count and for a single key. Unless IsStream is set, a response with a Limit may end early, with at least one key and HasMore.
	Hint *selector.Hint
}

// Chunk is a part of a list's result. Only the last chunk can be empty.
type Chunk struct {
	// HeaderRevision is a sequencer read from after the list started. It is the snapshot of an
	// unpinned list, and at or above the pin otherwise.
	HeaderRevision domain.Revision
	// KeyValues have the remaining TTL as their Deadline.
	KeyValues []domain.KeyValue
	// Count is the exact number of keys in the span, whatever the limit. With a hint, it is the number of returned keys,
	// plus one if HasMore, and a stream has it only in its last chunk.
	Count int64
	// HasMore reports whether the span has keys after those of the last chunk. With a hint, none of them may match.
	HasMore bool
	IsLast  bool
	// FollowingBytes is the encoded size of the keys in all later chunks. It is zero for a stream.
	FollowingBytes int64
}

// ListSink receives either a chunk or an error, and must not block. No chunk follows an error.
// ErrClientStalled closes the list and can arrive even after the last chunk or another error: the sink
// must then drop the unsent chunks and fail the call, since their memory is no longer accounted.
type ListSink func(*Chunk, error)

// List is a list in progress. After it is closed, its methods do nothing.
type List struct {
	gateway *Gateway
	request ListRequest
	// sink is nil while the list is speculative: no client has requested it yet.
	sink    ListSink
	task    *eventloop.Task
	account *account
	// unreadSizes holds the size of each unacknowledged chunk, oldest first.
	unreadSizes []int64
	// resumeTask, if set, wakes a stream that waits for an acknowledgement.
	resumeTask func()
	// headerRevision is zero until the sequencer has answered, which then calls resumeFlush. So does the request for a speculative list.
	headerRevision domain.Revision
	headerFetch    sequencer.RevisionFetch
	resumeFlush    func()
	// start.skipCount is zero once request.Span.Start is the start of the list.
	start pageStart
	// waitTime is the time from requestTime until the first chunk.
	requestTime, waitTime time.Duration
	// cursor is set once a page has been recorded in it.
	cursor       *cursor
	expiryCount  int
	hasSentChunk bool
	// hasLateHeader is set if the first chunk has preceded headerRevision.
	hasLateHeader bool
	// deletionDeadline is zero until the list first waits for a range deletion.
	deletionDeadline time.Duration
	// firstSnapshot is the first that an unpinned list has selected. Any later revision has all writes that precede the list, too.
	// nextSnapshot, if positive, is such a revision that precedes a range deletion. The next start of the list consumes it.
	firstSnapshot, nextSnapshot domain.Revision
	// isPrefetched is set if the list began as a speculative one.
	isPrefetched bool
	// isSentInParts is set once a response could not be buffered, for its size or for lack of memory.
	isSentInParts bool
	// isBulk is set once the result has been found too large to hold in memory at once.
	isBulk bool
	// spanCount is the number of keys in the span. It is an estimate until they are counted.
	spanCount int64
	// hasPriority is the last result of cursorTable.rankList.
	hasPriority bool
	// hasStarted is set once the list has passed the startQueue.
	hasStarted bool
	// pageDeadline, if positive, is when a filtered page ends with the keys that it has.
	pageDeadline time.Duration
	// keyBytes is the mean size of the keys in earlier pages, or zero.
	keyBytes int64
	isClosed bool
}

// StartList starts a list. sink is never called before StartList returns. The caller must Close the
// list when the last chunk has left the process or the client has gone.
func (g *Gateway) StartList(request ListRequest, sink ListSink) *List {
	if request.IsCountOnly || request.Span.IsSingleKey() {
		request.Hint = nil
	}
	l := g.takePrefetchedPage(request)
	if l == nil {
		l = g.newList(request, sink, pageStart{})
	} else {
		l.request, l.sink = request, sink
		l.account.setMemoryKind(l.account.memory.key.kind)
		if l.fetchHeaderRevision(); l.resumeFlush != nil {
			l.resumeFlush()
		}
	}
	l.requestTime = g.loop.GetTime()
	return l
}

func (g *Gateway) newList(request ListRequest, sink ListSink, start pageStart) *List {
	l := &List{gateway: g, request: request, sink: sink, isPrefetched: sink == nil, start: start}
	l.spanCount, l.keyBytes = g.cursors.estimateSpan(request)
	l.hasPriority = g.cursors.rankList(l)
	l.account = g.admission.openAccount(l)
	l.task = g.loop.StartTask(l.run)
	return l
}

// isLong reports whether many pages or chunks follow this one.
func (l *List) isLong() bool {
	pageLimit := l.request.Limit
	if l.request.IsStream {
		pageLimit = l.gateway.loop.Tuning.Lists.InitialSegmentKeyCount
	}
	return pageLimit > 0 && !l.request.IsCountOnly && l.spanCount/pageLimit >= l.gateway.loop.Tuning.Lists.LongPageCount
}

func (l *List) getNamespace() string {
	return l.gateway.getState().GetLayout().FindSpanScope(l.request.Span).Namespace
}

func (l *List) isFiltered() bool { return l.request.Hint != nil }

func (l *List) isSpeculative() bool { return l.sink == nil }

// isLatencyCritical reports whether the list is one of many sequential pages, whose waits for their headers add up to many seconds.
func (l *List) isLatencyCritical() bool {
	return l.hasPriority && !l.request.IsStream && l.request.Limit > l.gateway.loop.Tuning.Lists.SmallKeyCount
}

func (l *List) fetchHeaderRevision() {
	l.headerFetch.Cancel()
	fetcher := l.gateway.fetcher
	if l.isLatencyCritical() {
		fetcher = l.gateway.promptFetcher
	}
	l.headerFetch = fetcher.FetchRevision(func(revision domain.Revision) {
		if l.isLong() {
			l.gateway.admission.statistics.HeaderTimes.AddDuration(l.gateway.loop.GetTime() - l.requestTime)
		}
		if l.headerRevision = max(l.headerRevision, revision); l.resumeFlush != nil {
			l.resumeFlush()
		}
	})
}

// Acknowledge reports that the oldest unacknowledged chunk has left the process. It releases that
// chunk's memory and lets a stream continue.
func (l *List) Acknowledge() {
	if l.isClosed || len(l.unreadSizes) == 0 {
		return
	}
	l.account.releaseUnread(l.unreadSizes[0])
	l.unreadSizes = l.unreadSizes[1:]
	if l.resumeTask != nil {
		l.resumeTask()
	}
}

// RecordProgress reports that the client has read part of a chunk, which restarts
// Options.StallTimeout.
func (l *List) RecordProgress() { l.account.recordProgress() }

// Close cancels the list if it is still running and releases its memory.
func (l *List) Close() {
	if !l.isClosed {
		if l.isClosed = true; l.cursor != nil {
			// A client decodes a page only after its last byte, so the transfer is no time of its own.
			l.cursor.waitTime += l.gateway.loop.GetTime() - l.requestTime - l.waitTime
		}
		l.task.Cancel()
		l.headerFetch.Cancel()
		l.account.close()
		l.gateway.starts.releaseTurn(l)
	}
}

// fail reports err. The chunks that the client has yet to read keep their memory until Close.
func (l *List) fail(err error) {
	if l.isClosed {
		return
	}
	l.account.releaseBuffered()
	if len(l.unreadSizes) == 0 {
		l.Close()
	}
	if !l.isSpeculative() {
		l.sink(nil, err)
	}
}

func (l *List) abort() {
	l.Close()
	l.sink(nil, fmt.Errorf("%w: span %v, timeout %v", ErrClientStalled, l.request.Span, l.gateway.options.StallTimeout))
}

// restart discards what a list has read and starts it again, unless it has sent a chunk. It
// closes a speculative list.
func (l *List) restart() {
	if l.isSpeculative() {
		l.Close()
	} else if !l.isClosed && !l.hasSentChunk {
		l.task.Cancel()
		l.account.releaseBuffered()
		l.task = l.gateway.loop.StartTask(l.run)
	}
}

func (l *List) run(task *eventloop.Task) {
	const maxExpiries = 3
	reader := listReader{List: l}
	err := reader.read(task)
	if hidden := (HiddenRevisionError{}); errors.As(err, &hidden) && l.request.Revision <= 0 && !l.hasSentChunk {
		err = l.replaceHiddenSnapshot(task, hidden.PreviousRevision)
	}
	// An unpinned list whose snapshot expired in the queue takes a newer one, and one that Defragment has expired an equal one.
	if errors.Is(err, ErrCompacted) && (l.request.Revision <= 0 || l.gateway.precedesErasure(l.request.Revision)) && !l.hasSentChunk && l.expiryCount < maxExpiries {
		l.expiryCount++
		err = errRestart
	}
	if errors.Is(err, errRestart) {
		l.restart()
	} else if l.gateway.starts.releaseTurn(l); err != nil {
		l.fail(err)
	}
}

// sendChunk hands the buffered keys to the sink, and waits while the stream's window is full.
func (l *List) sendChunk(task *eventloop.Task, chunk *Chunk) {
	size := l.account.markBufferedUnread()
	l.unreadSizes = append(l.unreadSizes, size)
	if !l.hasSentChunk {
		l.hasSentChunk, l.waitTime = true, l.gateway.loop.GetTime()-l.requestTime
		if l.isLong() {
			l.gateway.admission.statistics.FirstChunkTimes.AddDuration(l.waitTime)
		}
	}
	l.sink(chunk, nil)
	for !chunk.IsLast && l.isWindowFull() {
		task.Wait(func(resolve func()) { l.resumeTask = resolve })
	}
}

func (l *List) isWindowFull() bool {
	return len(l.unreadSizes) >= streamWindow || (len(l.unreadSizes) > 0 && !l.account.hasSpareMemory(0))
}
