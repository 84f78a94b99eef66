package watch

import (
	"container/list"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const maxOpenFetchCount = 32

// revisionFetcher makes sequencer reads cancellable. During an outage of the coordinators, those of closed streams
// would otherwise accumulate.
type revisionFetcher struct {
	revisions RevisionSource
	openCount int
	// waiting holds the callbacks of the next read, or is nil.
	waiting *list.List
}

// revisionFetch is one callback of a read. The zero value is none.
type revisionFetch struct {
	callbacks *list.List
	element   *list.Element
}

// fetchRevision is like RevisionSource.FetchRevision.
func (f *revisionFetcher) fetchRevision(done func(domain.Revision)) revisionFetch {
	if f.waiting == nil {
		f.waiting = list.New()
	}
	fetch := revisionFetch{f.waiting, f.waiting.PushBack(done)}
	f.startRead()
	return fetch
}

func (f *revisionFetcher) startRead() {
	callbacks := f.waiting
	if callbacks == nil || f.openCount >= maxOpenFetchCount {
		return
	}
	f.waiting = nil
	f.openCount++
	f.revisions.FetchRevision(func(revision domain.Revision) {
		f.openCount--
		for callbacks.Len() > 0 {
			callbacks.Remove(callbacks.Front()).(func(domain.Revision))(revision)
		}
		f.startRead()
	})
}

// cancel does nothing once the callback has run.
func (f revisionFetch) cancel() {
	if f.callbacks != nil {
		f.callbacks.Remove(f.element)
	}
}
