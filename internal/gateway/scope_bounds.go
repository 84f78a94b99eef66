package gateway

import (
	"cmp"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/pointread"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// freshRevision is the result of a sequencer read for a span.
type freshRevision struct {
	current domain.Revision
	// minClosed is the wire.ScanRequest.MinClosed of a scan at current.
	minClosed domain.Revision
}

// scopeBoundReader reads the sequencer's bounds of namespaces and types, which each round declares beside its keys.
type scopeBoundReader struct {
	sequencer    pointread.Sequencer
	scopes       []sequencer.KeyHash
	callbacks    []func(freshRevision)
	scheduleRead func()
	// firstRevision is the result of a read that started under codec.Version4. Programs without that version declare
	// no scopes, and all their writes are at or below it.
	firstRevision domain.Revision
}

func newScopeBoundReader(loop *eventloop.Loop, bounds pointread.Sequencer) *scopeBoundReader {
	r := &scopeBoundReader{sequencer: bounds}
	r.scheduleRead = loop.NewTickTrigger(r.readBounds)
	return r
}

func (r *scopeBoundReader) readBounds() {
	scopes, callbacks := r.scopes, r.callbacks
	r.scopes, r.callbacks = nil, nil
	r.sequencer.ReadBounds(scopes, func(current domain.Revision, bounds []domain.Revision) {
		r.firstRevision = cmp.Or(r.firstRevision, current)
		for index, done := range callbacks {
			if failpoint.IsEnabled("list-closed-at-bound") {
				bounds[index]--
			}
			done(freshRevision{current, min(max(bounds[index]+1, r.firstRevision), current)})
		}
	})
}

// readSequencer also reads a bound if span is inside one type.
func (g *Gateway) readSequencer(span keyspace.Span, done func(freshRevision)) {
	state, r := g.getState(), g.scopeBounds
	scope := state.GetLayout().FindSpanScope(span)
	if scope.Type == "" || !state.Sequencer.HasBounds {
		g.dependencies.Revisions.FetchRevision(func(revision domain.Revision) { done(freshRevision{current: revision}) })
		return
	}
	r.scopes, r.callbacks = append(r.scopes, sequencer.HashKey(cmp.Or(scope.Namespace, scope.Type))), append(r.callbacks, done)
	r.scheduleRead()
}
