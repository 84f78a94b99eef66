package watch

import "github.com/rovana-cloud/kshard/internal/base/domain"

// The caches of all feeds may take 1/cacheBufferShare of Options.BufferBytes. Above that, each retires its oldest entries.
const cacheBufferShare = 4

// retireValues tells the replica to send the previous values below from again.
func (f *feed) retireValues(from domain.Revision) {
	isRaised := from > f.values.From
	f.hub.cachedValues.Add(-f.values.Size)
	f.values.RetireEntries(from)
	f.hub.cachedValues.Add(f.values.Size)
	if isRaised && f.node != 0 {
		f.sendSubscribe()
	}
}

func (h *Hub) limitCachedValues() {
	for h.cachedValues.GetHeadroom() < 0 {
		for _, f := range h.feeds {
			f.retireValues(f.values.FindRetirementRevision())
		}
	}
}
