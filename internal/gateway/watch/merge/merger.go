// Package merge orders the events of several shards by revision.
//
// A Merger has one Input for each part of a span. An input receives events from a feed, and records the revisions that
// no feed has delivered as gaps, which its owner fills from stored history. An input has closed a revision once it
// lacks no event at or below it. The merger extends its Log to the highest revision that all inputs have closed, so the
// log is ordered and complete. Its owner may discard unmerged events at any time: the input then ends before them.
//
// The package has no timers, messages or limits. A Pool and its mergers belong to one goroutine.
package merge

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// Pool is the memory that mergers share.
type Pool struct {
	// Logs and Unmerged are charged for the events in all logs and in all inputs.
	Logs, Unmerged *flowcontrol.Budget
	mergerCount    int
	// buffer is empty between merges.
	buffer []Event
}

// NewPool returns a pool that charges budget, whatever its headroom.
func NewPool(budget *flowcontrol.Budget) *Pool {
	return &Pool{Logs: budget.NewShare(1), Unmerged: budget.NewShare(1)}
}

// Merger merges its inputs into Log.
type Merger struct {
	// Log.Through never decreases. Once it has risen, the sequencer has reached it.
	Log           Log
	pool          *Pool
	inputs        []*Input
	unmergedBytes int64
	target        domain.Revision
}

// NewMerger returns a merger without inputs, for the revisions above after.
func (p *Pool) NewMerger(after domain.Revision) *Merger {
	p.mergerCount++
	return &Merger{Log: Log{After: after, Through: after}, pool: p}
}

// Close releases the log. The merger must have no inputs.
func (m *Merger) Close() {
	m.TrimLog(m.Log.EndOffset)
	m.pool.mergerCount--
}

// NewInput returns an input that ends with the log. It takes effect with SetInputs.
func (m *Merger) NewInput() Input { return Input{merger: m, minEnd: m.Log.Through} }

// SetInputs replaces the inputs, which must cover the whole span or be none. The removed ones must have no events.
func (m *Merger) SetInputs(inputs []*Input) { m.inputs = inputs }

// GetTarget returns the highest revision that an unmerged event or a caller of RaiseTarget awaits.
func (m *Merger) GetTarget() domain.Revision { return m.target }

// RaiseTarget requires that the sequencer has reached revision.
func (m *Merger) RaiseTarget(revision domain.Revision) { m.target = max(m.target, revision) }

// GetUnmergedBytes returns the size of the events in the inputs.
func (m *Merger) GetUnmergedBytes() int64 { return m.unmergedBytes }

// GetSize returns the size of the events in the log and the inputs.
func (m *Merger) GetSize() int64 { return m.Log.GetSize() + m.unmergedBytes }

// TrimLog drops the events of the log that start below offset.
func (m *Merger) TrimLog(offset int64) { m.pool.Logs.Add(-m.Log.trimToOffset(offset)) }

func (m *Merger) addUnmergedBytes(size int64) {
	m.unmergedBytes += size
	m.pool.Unmerged.Add(size)
}

// getClosedRevision returns the highest revision that every input has closed.
func (m *Merger) getClosedRevision() domain.Revision {
	if len(m.inputs) == 0 {
		return 0
	}
	closed := m.inputs[0].GetClosedRevision()
	for _, input := range m.inputs[1:] {
		if !failpoint.IsEnabled("merge-ignores-lagging-shard") {
			closed = min(closed, input.GetClosedRevision())
		}
	}
	return closed
}

// ExtendLog moves the events that all inputs have closed to the log. It reports whether Log.Through has risen.
func (m *Merger) ExtendLog() bool {
	closed := m.getClosedRevision()
	if closed <= m.Log.Through {
		return false
	}
	events, startOffset := m.pool.buffer, m.Log.EndOffset
	for _, input := range m.inputs {
		events = input.takeEvents(events, closed)
	}
	if len(m.inputs) > 1 {
		// Only the events of an imported transaction share a revision.
		slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Revision, b.Revision) })
	}
	for _, event := range events {
		m.Log.AppendEvent(event)
	}
	clear(events)
	m.Log.Through, m.pool.buffer = closed, events[:0]
	m.pool.Logs.Add(m.Log.EndOffset - startOffset)
	return true
}
