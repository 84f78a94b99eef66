package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

// watchStream is a client's set of watches. Like etcd's client, it resumes each of them on another
// gateway above its last event or progress response.
type watchStream struct {
	// watches is indexed by watch ID minus one. An expired watch is nil.
	watches []*oracle.Watch
	// connection is nil while the client is disconnected.
	connection *watchConnection
	// maxReadDelay is the longest time that the client takes to read a response.
	maxReadDelay time.Duration
	// onResponse, if set, runs after each batch of responses.
	onResponse func()
}

type watchConnection struct {
	process *process
	// stream is nil until the gateway has opened it.
	stream *watch.Stream
	// isCreated is indexed like watchStream.watches.
	isCreated []bool
}

func (w *watchStream) isConnected() bool {
	return w.connection != nil && !w.connection.process.isStopped
}

// connectStream resumes all watches of w on a random gateway, if one is running.
func (s *simulation) connectStream(w *watchStream) {
	s.connectStreamTo(w, s.drawProcess(cluster.RoleGateway))
}

func (s *simulation) connectStreamTo(w *watchStream, p *process) {
	s.disconnectStream(w)
	if p == nil {
		return
	}
	connection := &watchConnection{process: p, isCreated: make([]bool, len(w.watches))}
	w.connection = connection
	s.runOnProcess(p, func() {
		connection.stream = p.Gateway.OpenWatchStream(func(responses []etcdwire.WatchResponse, size int64) {
			if w.connection != connection || p.isStopped {
				return
			}
			for index := range responses {
				s.recordWatchResponse(w, &responses[index])
			}
			s.world.Schedule(s.drawSkewedDuration(w.maxReadDelay), func() { s.runOnProcess(p, func() { connection.stream.Acknowledge(size) }) })
			if w.onResponse != nil {
				w.onResponse()
			}
		})
		for index, record := range w.watches {
			if record != nil && w.connection == connection {
				s.logger.Debug("watch", "node", p.Loop.ID, "span", record.Span, "after", record.Position)
				connection.stream.Create(watch.Request{
					ID: int64(index + 1), Span: record.Span, StartRevision: record.Position + 1, WithPrevious: true, WithProgress: s.drawChance(0.3),
				})
			}
		}
	})
}

func (s *simulation) disconnectStream(w *watchStream) {
	s.callStream(w, (*watch.Stream).Close)
	w.connection = nil
}

func (s *simulation) callStream(w *watchStream, method func(*watch.Stream)) {
	if connection := w.connection; connection != nil {
		s.runOnProcess(connection.process, func() {
			if connection.stream != nil {
				method(connection.stream)
			}
		})
	}
}

func (s *simulation) recordWatchResponse(w *watchStream, response *etcdwire.WatchResponse) {
	s.addToTrace(uint64(response.Header.Revision), uint64(len(response.Events)))
	node := w.connection.process.Loop.ID
	if response.WatchID == watch.NoWatchID && !response.IsCreated {
		s.logger.Debug("stream progress", "node", node, "revision", response.Header.Revision)
		for index, record := range w.watches {
			if record != nil && w.connection.isCreated[index] {
				s.history.AddProgress(record, response.Header.Revision)
			}
		}
		s.result.Counts["answer: progress"]++
		return
	}
	index := response.WatchID - 1
	if index < 0 || w.watches[index] == nil || (response.IsCanceled && response.CompactRevision == 0) {
		s.reportViolation(RuleUnexpectedError, "gateway %d sent the watch response %+v", node, response)
		return
	}
	switch record := w.watches[index]; {
	case response.IsCreated:
		w.connection.isCreated[index] = true
	case response.IsCanceled:
		s.logger.Debug("watch expired", "node", node, "span", record.Span, "after", record.Position)
		s.history.AddExpiry(record.Span, record.Position+1)
		w.watches[index] = nil
		s.result.Counts["answer: expired watch"]++
	case len(response.Events) == 0:
		s.logger.Debug("progress", "node", node, "span", record.Span, "revision", response.Header.Revision)
		s.history.AddProgress(record, response.Header.Revision)
		s.result.Counts["answer: progress"]++
	default:
		for _, event := range response.Events {
			s.logger.Debug("event", "node", node, "span", record.Span, "key", event.Current.Key, "revision", event.Current.ModRevision)
			s.history.AddEvent(record, event.Event)
		}
		s.result.Counts[countEvents] += len(response.Events)
	}
}

// startWatchClient keeps a stream busy with progress requests, reconnections and new watches.
func (s *simulation) startWatchClient() {
	w := &watchStream{watches: make([]*oracle.Watch, 1+s.random.IntN(3)), maxReadDelay: drawElement(s.random, 0, time.Second)}
	s.streams = append(s.streams, w)
	s.driver.Loop.StartTask(func(task *eventloop.Task) {
		for ; !s.isStopping; task.Sleep(s.world.DrawDuration(0, 200*time.Millisecond)) {
			index := slices.Index(w.watches, nil)
			if index < 0 && s.drawChance(0.03) {
				index = s.random.IntN(len(w.watches))
			}
			switch {
			case index >= 0:
				s.disconnectStream(w)
				w.watches[index] = s.history.AddWatch(drawElement(s.random, querySpans...), s.drawPastRevision())
				s.connectStream(w)
			case !w.isConnected() || s.drawChance(0.05):
				s.connectStream(w)
			case s.drawChance(0.03):
				s.disconnectStream(w)
				task.Sleep(s.drawSkewedDuration(3 * time.Second))
			case s.drawChance(0.5):
				s.callStream(w, (*watch.Stream).RequestProgress)
			}
		}
	})
}

// hasReached reports whether every watch of w has expired or has all events through revision.
func (w *watchStream) hasReached(revision domain.Revision) bool {
	return !slices.ContainsFunc(w.watches, func(record *oracle.Watch) bool { return record != nil && record.Position < revision })
}

// auditChanges advances auditedRevision by a watch of all keys or, if that has expired, by a list.
// It reports whether it reached the floor before timeout.
func (s *simulation) auditChanges(task *eventloop.Task, timeout time.Duration) bool {
	target, record := s.history.GetFloor(), s.history.AddWatch(keyspace.Span{}, s.auditedRevision)
	w := &watchStream{watches: []*oracle.Watch{record}}
	s.awaitCallback(task, timeout, func(done func()) {
		w.onResponse = func() {
			if w.hasReached(target) {
				done()
			}
		}
		s.connectStream(w)
		s.callStream(w, (*watch.Stream).RequestProgress)
	})
	s.disconnectStream(w)
	s.auditedRevision = record.Position
	if p := s.drawProcess(cluster.RoleGateway); p != nil && w.watches[0] == nil {
		var listed oracle.Page
		if s.awaitCallback(task, timeout, func(done func()) {
			s.sendList(p, gateway.ListRequest{}, func(page oracle.Page, err error) {
				if listed = page; err == nil {
					done()
				}
			})
		}) {
			s.history.AddGap(s.auditedRevision, listed)
			s.auditedRevision = listed.Revision
			s.result.Counts["unwatched ranges of revisions"]++
		}
	}
	return s.auditedRevision >= target
}

// runCompactor compacts audited history and, while a shard is down, sometimes all history.
func (s *simulation) runCompactor(task *eventloop.Task) {
	s.isCompacting = true
	defer func() { s.isCompacting = false }()
	for task.Sleep(s.world.DrawDuration(0, s.compactionInterval)); !s.isStopping; task.Sleep(s.world.DrawDuration(0, s.compactionInterval)) {
		revision := cmp.Or(s.drawPastRevision(), s.history.GetFloor())
		if s.drawChance(0.5) {
			revision = s.history.GetFloor()
		}
		if !s.auditChanges(task, 200*time.Millisecond) && s.drawChance(0.7) {
			revision = min(revision, s.auditedRevision)
		}
		if p := s.drawProcess(cluster.RoleGateway); p != nil && revision > 0 && !s.isCheckingRecovery {
			s.logger.Debug("compacting", "revision", revision)
			s.history.AddCompaction(revision)
			s.callGateway(p, func(finish func(error) bool) {
				p.Gateway.Compact(revision, func(_ domain.Revision, err error) {
					if finish(err) && err == nil {
						s.result.Counts["answer: compaction"]++
					}
				})
			})
		}
	}
}
