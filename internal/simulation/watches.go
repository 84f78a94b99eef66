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
func (c *clients) connectStream(w *watchStream) {
	c.connectStreamTo(w, c.drawProcess(cluster.RoleGateway))
}

func (c *clients) connectStreamTo(w *watchStream, p *process) {
	c.disconnectStream(w)
	if p == nil {
		return
	}
	connection := &watchConnection{process: p, isCreated: make([]bool, len(w.watches))}
	w.connection = connection
	c.runOnProcess(p, func() {
		connection.stream = p.Gateway.OpenWatchStream(func(responses []etcdwire.WatchResponse, size int64) {
			if w.connection != connection || p.isStopped {
				return
			}
			for index := range responses {
				c.recordWatchResponse(w, &responses[index])
			}
			c.world.Schedule(c.drawSkewedDuration(w.maxReadDelay), func() { c.runOnProcess(p, func() { connection.stream.Acknowledge(size) }) })
			if w.onResponse != nil {
				w.onResponse()
			}
		})
		for index, record := range w.watches {
			if record != nil && w.connection == connection {
				c.logger.Debug("watch", "node", p.Loop.ID, "span", record.Span, "after", record.Position)
				connection.stream.Create(watch.Request{
					ID: int64(index + 1), Span: record.Span, StartRevision: record.Position + 1, WithPrevious: true, WithProgress: c.drawChance(0.3),
					Hint: record.Hint,
				})
			}
		}
	})
}

func (c *clients) disconnectStream(w *watchStream) {
	c.callStream(w, (*watch.Stream).Close)
	w.connection = nil
}

func (c *clients) callStream(w *watchStream, method func(*watch.Stream)) {
	if connection := w.connection; connection != nil {
		c.runOnProcess(connection.process, func() {
			if connection.stream != nil {
				method(connection.stream)
			}
		})
	}
}

func (c *clients) recordWatchResponse(w *watchStream, response *etcdwire.WatchResponse) {
	c.addToTrace(uint64(response.Header.Revision), uint64(len(response.Events)))
	node := w.connection.process.Loop.ID
	if response.WatchID == watch.NoWatchID && !response.IsCreated {
		c.logger.Debug("stream progress", "node", node, "revision", response.Header.Revision)
		for index, record := range w.watches {
			if record != nil && w.connection.isCreated[index] {
				c.history.AddProgress(record, response.Header.Revision)
			}
		}
		c.result.Counts["answer: progress"]++
		return
	}
	index := response.WatchID - 1
	if index < 0 || w.watches[index] == nil || (response.IsCanceled && response.CompactRevision == 0) {
		c.reportViolation(RuleUnexpectedError, "gateway %d sent the watch response %+v", node, response)
		return
	}
	switch record := w.watches[index]; {
	case response.IsCreated:
		w.connection.isCreated[index] = true
	case response.IsCanceled:
		c.logger.Debug("watch expired", "node", node, "span", record.Span, "after", record.Position)
		c.history.AddExpiry(record.Span, record.Position+1)
		w.watches[index] = nil
		c.result.Counts["answer: expired watch"]++
	case len(response.Events) == 0:
		c.logger.Debug("progress", "node", node, "span", record.Span, "revision", response.Header.Revision)
		c.history.AddProgress(record, response.Header.Revision)
		c.result.Counts["answer: progress"]++
	default:
		for _, event := range response.Events {
			c.logger.Debug("event", "node", node, "span", record.Span, "key", event.Current.Key, "revision", event.Current.ModRevision)
			c.history.AddEvent(record, event.Event)
		}
		c.result.Counts[countEvents] += len(response.Events)
	}
}

// startWatchClient keeps a stream busy with progress requests, reconnections and new watches.
func (c *clients) startWatchClient() {
	w := &watchStream{watches: make([]*oracle.Watch, 1+c.random.IntN(3)), maxReadDelay: drawElement(c.random, 0, time.Second)}
	c.streams = append(c.streams, w)
	c.driver.Loop.StartTask(func(task *eventloop.Task) {
		for ; !c.isStopping; task.Sleep(c.world.DrawDuration(0, 200*time.Millisecond)) {
			c.checkWatchWakeups()
			index := slices.Index(w.watches, nil)
			if index < 0 && c.drawChance(0.03) {
				index = c.random.IntN(len(w.watches))
			}
			switch {
			case index >= 0:
				c.disconnectStream(w)
				w.watches[index] = c.addRandomWatch(c.drawPastRevision())
				c.connectStream(w)
			case !w.isConnected() || c.drawChance(0.05):
				c.connectStream(w)
			case c.drawChance(0.03):
				c.disconnectStream(w)
				task.Sleep(c.drawSkewedDuration(3 * time.Second))
			case c.drawChance(0.5):
				c.callStream(w, (*watch.Stream).RequestProgress)
			}
		}
	})
}

// checkWatchWakeups finds a silent watch before a progress request revives it.
func (c *clients) checkWatchWakeups() {
	for _, m := range c.listMachines(cluster.RoleGateway) {
		if p := m.process; p != nil {
			c.runOnProcess(p, func() {
				if err := p.Gateway.CheckWatchWakeups(); err != nil {
					c.reportViolation(RuleLiveness, "gateway %d: %v", m.ID, err)
				}
			})
		}
	}
}

// hasReached reports whether every watch of w has expired or has all events through revision.
func (w *watchStream) hasReached(revision domain.Revision) bool {
	return !slices.ContainsFunc(w.watches, func(record *oracle.Watch) bool { return record != nil && record.Position < revision })
}

// sumPositions counts a watch that has ended or has passed limit as being at limit.
func (w *watchStream) sumPositions(limit domain.Revision) (sum domain.Revision) {
	for _, record := range w.watches {
		if record == nil {
			sum += limit
		} else {
			sum += min(record.Position, limit)
		}
	}
	return sum
}

// auditChanges advances auditedRevision by a watch of all keys or, if that has expired, by a list.
// It reports whether it reached the floor before timeout.
func (c *clients) auditChanges(task *eventloop.Task, timeout time.Duration) bool {
	target, record := c.history.GetFloor(), c.history.AddWatch(keyspace.Span{}, c.auditedRevision)
	w := &watchStream{watches: []*oracle.Watch{record}}
	c.awaitCallback(task, timeout, func(done func()) {
		w.onResponse = func() {
			if w.hasReached(target) {
				done()
			}
		}
		c.connectStream(w)
		c.callStream(w, (*watch.Stream).RequestProgress)
	})
	c.disconnectStream(w)
	c.auditedRevision = record.Position
	if p := c.drawProcess(cluster.RoleGateway); p != nil && w.watches[0] == nil {
		var listed oracle.Page
		if c.awaitCallback(task, timeout, func(done func()) {
			c.sendList(p, gateway.ListRequest{}, func(page oracle.Page, err error) {
				if listed = page; err == nil {
					done()
				}
			})
		}) {
			c.history.AddGap(c.auditedRevision, listed)
			c.auditedRevision = listed.Revision
			c.result.Counts["unwatched ranges of revisions"]++
		}
	}
	return c.auditedRevision >= target
}

// runCompactor compacts audited history and, while a shard is down, sometimes all history.
func (c *clients) runCompactor(task *eventloop.Task) {
	c.isCompacting = true
	defer func() { c.isCompacting = false }()
	for task.Sleep(c.world.DrawDuration(0, c.compactionInterval)); !c.isStopping; task.Sleep(c.world.DrawDuration(0, c.compactionInterval)) {
		revision := cmp.Or(c.drawPastRevision(), c.history.GetFloor())
		if c.drawChance(0.5) {
			revision = c.history.GetFloor()
		}
		if !c.auditChanges(task, 200*time.Millisecond) && c.drawChance(0.7) {
			revision = min(revision, c.auditedRevision)
		}
		if p := c.drawProcess(cluster.RoleGateway); p != nil && revision > 0 && !c.isCheckingRecovery {
			c.logger.Debug("compacting", "revision", revision)
			c.history.AddCompaction(revision)
			c.callGateway(p, func(finish func(error) bool) {
				p.Gateway.Compact(revision, func(_ domain.Revision, err error) {
					if finish(err) && err == nil {
						c.result.Counts["answer: compaction"]++
					}
				})
			})
		}
	}
}
