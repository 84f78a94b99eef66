package sequencer

import (
	"container/list"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const maxOpenFetchCount = 32

// RevisionFetcher makes sequencer reads cancellable. During an outage of the coordinators, those of closed streams
// and lists would otherwise accumulate.
type RevisionFetcher struct {
	fetch     func(done func(domain.Revision))
	openCount int
	// waiting holds the callbacks of the next read, or is nil.
	waiting *list.List
}

// NewRevisionFetcher returns a fetcher that reads with fetch.
func NewRevisionFetcher(fetch func(done func(domain.Revision))) *RevisionFetcher {
	return &RevisionFetcher{fetch: fetch}
}

// RevisionFetch is one callback of a read. The zero value is none.
type RevisionFetch struct {
	callbacks *list.List
	element   *list.Element
}

// FetchRevision passes done the result of a read that starts after this call.
func (f *RevisionFetcher) FetchRevision(done func(domain.Revision)) RevisionFetch {
	if f.waiting == nil {
		f.waiting = list.New()
	}
	fetch := RevisionFetch{f.waiting, f.waiting.PushBack(done)}
	f.startRead()
	return fetch
}

func (f *RevisionFetcher) startRead() {
	callbacks := f.waiting
	if callbacks == nil || f.openCount >= maxOpenFetchCount {
		return
	}
	f.waiting = nil
	f.openCount++
	f.fetch(func(revision domain.Revision) {
		f.openCount--
		for callbacks.Len() > 0 {
			callbacks.Remove(callbacks.Front()).(func(domain.Revision))(revision)
		}
		f.startRead()
	})
}

// Cancel does nothing once the callback has run.
func (f RevisionFetch) Cancel() {
	if f.callbacks != nil {
		f.callbacks.Remove(f.element)
	}
}
