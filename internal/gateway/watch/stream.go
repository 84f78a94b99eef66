package watch

import (
	"cmp"
	"container/list"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// NoWatchID is the watch ID of a refused create, and of progress for a whole stream.
const NoWatchID = -1

// controlResponseBytes is the accounted size of a response without events.
const controlResponseBytes = 128

// Request describes a watch.
type Request struct {
	// ID is the client's choice of watch ID. With zero, the stream assigns the lowest unused one
	// above those that it assigned before.
	ID   int64
	Span keyspace.Span
	// StartRevision is inclusive. Zero means after a fresh sequencer read.
	StartRevision domain.Revision
	WithPrevious  bool
	// WithProgress requests periodic progress responses while there are no events.
	WithProgress bool
	SkipsPuts    bool
	SkipsDeletes bool
	// Hint omits the events whose current and previous value it both rejects. It is ignored before format version 6.
	Hint *selector.Hint
}

// Sink receives a stream's responses on the loop, in order, at most once per batch of loop events.
// It must not block, and it owns the slice. Of each Header only Revision is set. Once the
// responses have left the process, size must be passed to Stream.Acknowledge; sizes may be summed.
type Sink func(responses []etcdwire.WatchResponse, size int64)

// Stream is the server side of one etcd Watch call. After Close, its methods do nothing.
type Stream struct {
	// ConnectionID groups the streams that share their turns while they wait for memory.
	ConnectionID uint64
	// OnStall, if set, runs when the client has stopped reading while other streams need its memory. It
	// should end the call and Close the stream.
	OnStall func()
	// GetTransferredBytes, if set, returns a counter that grows while the transport transmits the stream's responses.
	// Without it, only Acknowledge prevents OnStall.
	GetTransferredBytes func() int64
	// OnRequestFinished, if set, runs for each call of Create and Cancel, in order, once the stream no longer holds the
	// request. With hasResponse, the next call of the sink answers it.
	OnRequestFinished func(hasResponse bool)

	hub  *Hub
	sink Sink
	// element is that of hub.streams.
	element *list.Element

	watchers     []*watcher
	watchersByID map[int64]*watcher
	nextWatchID  int64
	// commands holds the client's requests from the oldest unfinished one. Clients match create
	// responses by order, so a create that awaits the sequencer delays the requests after it.
	commands    []command
	createFetch sequencer.RevisionFetch
	// freshRevision is from a sequencer read that started after the first freshCount of createCount creates had arrived.
	freshRevision           domain.Revision
	freshCount, createCount uint64

	output        []etcdwire.WatchResponse
	outputBytes   int64
	scheduleFlush func()
	window        window

	progress progressRound
	isClosed bool
}

// OpenStream returns a stream without watches. The caller must Close it.
func (h *Hub) OpenStream(sink Sink) *Stream {
	s := &Stream{hub: h, sink: sink, watchersByID: map[int64]*watcher{}}
	s.window.unread = h.unread.NewChild(h.loop.Tuning.Watches.StreamWindowBytes, streamShare)
	s.scheduleFlush = h.loop.NewTrigger(s.flush)
	s.element = h.streams.PushBack(s)
	return s
}

// Create starts a watch. Its first response has IsCreated, and also IsCanceled and a CancelReason
// if the request is refused. That response depends on no shard. Expiry is a later response.
func (s *Stream) Create(request Request) {
	// No revision reaches the bound, and later sums cannot overflow.
	request.StartRevision = min(request.StartRevision, cluster.MaxRevision+1)
	s.createCount++
	number := s.createCount
	start := func(headerRevision domain.Revision) {
		s.startWatcher(request, headerRevision)
		s.finishRequest(true)
	}
	s.runInOrder(command{run: func() {
		switch createCount := s.createCount; {
		// A hint needs format 6, which a starting gateway knows only after the read.
		case request.StartRevision != 0 && (request.Hint == nil || s.hub.loop.IsVersionActive(codec.Version6)):
			start(s.hub.revisions.GetKnownRevision())
		case number <= s.freshCount:
			start(s.freshRevision)
		default:
			s.createFetch = s.hub.fetcher.FetchRevision(func(revision domain.Revision) {
				s.freshRevision, s.freshCount, s.createFetch = revision, createCount, sequencer.RevisionFetch{}
				start(revision)
			})
		}
	}})
}

// Cancel ends a watch with a response that has IsCanceled. Like etcd, it ignores an unknown ID.
func (s *Stream) Cancel(watchID int64) {
	s.runInOrder(command{run: func() {
		w := s.watchersByID[watchID]
		if w != nil {
			w.end()
			s.progress.isPerWatch = true
			s.sendControl(etcdwire.WatchResponse{WatchID: watchID, IsCanceled: true})
		}
		s.finishRequest(w != nil)
	}})
}

// removeWatcher also releases the capacity for a former number of watchers, which nothing is charged for.
func (s *Stream) removeWatcher(w *watcher) {
	const maxIdleCapacity = 8
	s.watchers[len(s.watchers)-1].streamIndex = w.streamIndex
	s.watchers = removeUnordered(s.watchers, w.streamIndex)
	delete(s.watchersByID, w.ID)
	s.window.blocked.Remove(w.blockedItem)
	if cap(s.watchers) <= max(4*len(s.watchers), maxIdleCapacity) {
		return
	}
	s.watchers, s.watchersByID = append([]*watcher(nil), s.watchers...), make(map[int64]*watcher, len(s.watchers))
	for _, remaining := range s.watchers {
		s.watchersByID[remaining.ID] = remaining
	}
	if s.window.blocked.GetLength() == 0 {
		s.window.blocked = flowcontrol.FairQueue[*watcher, *watcher]{}
	}
}

func isEnded(w *watcher) bool { return w.state == stateEnded }

// Acknowledge reports that responses of the given total size have left the process.
func (s *Stream) Acknowledge(size int64) {
	if s.isClosed {
		return
	}
	s.releaseResponses(size)
	s.window.recordTransfer(s.hub.loop.GetTime(), size)
	s.hub.scheduleMemoryGrants()
	s.grantTurns()
	s.startProgressRound()
}

// Close ends all watches without responses and forgets the unacknowledged ones.
func (s *Stream) Close() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.createFetch.Cancel()
	s.progress.fetch.Cancel()
	s.commands = nil
	s.endWatchers()
}

// endWatchers completes Close, in several steps if there are many.
func (s *Stream) endWatchers() {
	for range min(len(s.watchers), maxVisitsPerStep) {
		s.watchers[0].end()
	}
	if len(s.watchers) > 0 {
		s.hub.loop.RunAfter(time.Microsecond, s.endWatchers)
		return
	}
	s.releaseResponses(s.window.unread.GetUsed())
	s.window.retryTimer.Stop()
	s.output = nil
	s.hub.streams.Remove(s.element)
	s.hub.scheduleMemoryGrants()
}

// findRefusalReason returns why the watch cannot be created, or an empty string.
func (s *Stream) findRefusalReason(request Request) string {
	switch {
	case request.Span.IsEmpty():
		return "mvcc: watcher range is empty"
	case request.ID != 0 && s.watchersByID[request.ID] != nil:
		return "mvcc: duplicate watch ID provided on the WatchStream"
	case request.ID < 0 || request.StartRevision < 0:
		return fmt.Sprintf("kshard: watch_id %d and start_revision %d must not be negative", request.ID, request.StartRevision)
	case !s.hub.watchMemory.hasHeadroom(s.findOwner(request), request.getCost()):
		return s.describeWatchLimit()
	case s.hub.admission.shouldRefuseSpan(request.Span):
		return "kshard: the gateway has reached its limit of watches on ranges with many parts; raise its --memory-limit or add gateways"
	}
	return ""
}

func (s *Stream) startWatcher(request Request, headerRevision domain.Revision) {
	if !s.hub.loop.IsVersionActive(codec.Version6) {
		request.Hint = nil
	}
	response := etcdwire.WatchResponse{Header: etcdwire.Header{Revision: headerRevision}, IsCreated: true}
	if reason := s.findRefusalReason(request); reason != "" {
		response.WatchID, response.IsCanceled, response.CancelReason = NoWatchID, true, reason
		s.send(response, controlResponseBytes)
		return
	}
	if request.ID == 0 {
		for s.watchersByID[s.nextWatchID] != nil {
			s.nextWatchID++
		}
		request.ID = s.nextWatchID
		s.nextWatchID++
	}
	response.WatchID = request.ID
	s.send(response, controlResponseBytes)

	h, isResumed := s.hub, request.StartRevision != 0
	request.StartRevision = cmp.Or(request.StartRevision, headerRevision+1)
	var t *topic
	var isPass bool
	switch position := request.StartRevision - 1; {
	case position >= headerRevision:
		t = h.admission.openStartTopic(request.Span, position, headerRevision)
	case request.Hint != nil:
		t, isPass = h.openHintedReplay(request.Span, position, request.Hint)
	default:
		t, isPass = h.openReplay(request.Span, position)
	}
	t.mergeEvents()
	w := &watcher{
		Request: request, stream: s, streamIndex: len(s.watchers), filter: newHintFilter(request.Hint), hasJoinedPass: isPass,
		position: request.StartRevision - 1, lastSentRevision: request.StartRevision - 1,
		compactRevision: h.state.CompactRevision, creationRevision: headerRevision, pace: t.newPace(request.StartRevision),
	}
	w.joinTopic(t)
	s.watchers = append(s.watchers, w)
	s.watchersByID[w.ID] = w
	h.statistics.Watches++
	if h.statistics.Watches == 1 {
		h.sampleRevision()
	}
	w.owner = s.findOwner(request)
	s.hub.watchMemory.addUsage(w.owner, request.getCost())
	w.startPeriodicProgress()
	if isResumed {
		w.fetchCompaction()
	}
	if w.checkHistoryFloor(); !isEnded(w) {
		w.resume()
	}
}

// sendControl sends a response whose header revision has no meaning to the client.
func (s *Stream) sendControl(response etcdwire.WatchResponse) {
	response.Header.Revision = s.hub.revisions.GetKnownRevision()
	s.send(response, controlResponseBytes)
}

func (s *Stream) send(response etcdwire.WatchResponse, size int64) {
	s.output = append(s.output, response)
	s.outputBytes += size
	if s.window.unread.GetUsed() == 0 {
		s.window.progressTime = s.hub.loop.GetTime()
		s.window.transferStart = s.window.progressTime
	}
	s.window.unread.Add(size)
	s.hub.windowBytes += size
	s.scheduleFlush()
}

func (s *Stream) flush() {
	if output, size := s.output, s.outputBytes; len(output) > 0 && !s.isClosed {
		s.output, s.outputBytes = nil, 0
		s.sink(output, size)
	}
}
