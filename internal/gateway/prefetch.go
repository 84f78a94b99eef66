package gateway

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	strideHistoryLength = 8
	// The prefetched pages have about prefetchedBytes, which a fast client decodes in the time
	// of a slow scan. Their number is between minPrefetchedCount and maxPrefetchedCount.
	prefetchedBytes                        = 16 << 20
	minPrefetchedCount, maxPrefetchedCount = 2, 8
)

// prefetcher reads the pages that a client will probably request from this gateway, while it receives and
// decodes earlier ones. A client with several gateways requests only some pages from each.
type prefetcher struct {
	// strides are the recent distances, in pages, between the pages served here.
	strides []int64
	pages   []prefetchedPage
}

type prefetchedPage struct {
	// list is speculative. It started at historyFloor and ingestRevision.
	list                         *List
	historyFloor, ingestRevision domain.Revision
	// remainingCount is the number of keys from the start of the page.
	remainingCount int64
}

// pageStart addresses a page: it follows the first skipCount keys of part.
type pageStart struct {
	part      part
	skipCount int64
}

// recordPage runs after the response of r, before which the client has read skippedCount keys elsewhere.
func (p *prefetcher) recordPage(r *listReader, skippedCount int64) {
	p.closePagesBefore(r.count - r.readCount)
	p.strides = append(p.strides[max(len(p.strides)+1-strideHistoryLength, 0):], 1+skippedCount/r.readCount)
}

// closePagesBefore closes the pages that start before the last remainingCount keys.
func (p *prefetcher) closePagesBefore(remainingCount int64) {
	p.pages = slices.DeleteFunc(p.pages, func(page prefetchedPage) bool {
		if page.remainingCount > remainingCount {
			page.list.Close()
		}
		return page.list.isClosed
	})
}

// findStride returns the distance between the pages that this gateway serves, or zero if it is irregular. A guess would
// multiply the transfers by the number of gateways, so such a list is read ahead only by its replica.
// A few equal strides may be chance, which matters if the transfer would delay others.
func (p *prefetcher) findStride(hasBacklog bool) int64 {
	last := p.strides[len(p.strides)-1]
	// The first page has no predecessor.
	if slices.ContainsFunc(p.strides[1:], func(stride int64) bool { return stride != last }) || (hasBacklog && len(p.strides) < strideHistoryLength) {
		return 0
	}
	return last
}

// startPages reads ahead of the response of r, which ends with lastKey, as far as the gateway has spare memory.
// The pages queue like any others. A list without a queued page would lose its turns while its client decodes.
func (p *prefetcher) startPages(r *listReader, lastKey string) {
	g, request := r.gateway, r.request
	state, stride := g.getState(), p.findStride(g.starts.waiting.GetLength() > 0 || g.admission.hasBacklog())
	if stride == 0 || r.readCount >= r.count || request.IsStream || r.isBulk || r.isSentInParts || request.IsSequential || state.IngestRevision != r.ingestRevision {
		return
	}
	request.Span.Start, request.Revision = lastKey+"\x00", r.snapshot
	// A client that abandons its list wastes no more pages than it has read.
	pageCount := max(min(prefetchedBytes/r.readBytes, int64(len(p.strides))), minPrefetchedCount)
	for index := range pageCount {
		skipCount := ((index+1)*stride - 1) * request.Limit
		remainingCount := r.count - r.readCount - skipCount
		if remainingCount <= 0 || slices.ContainsFunc(p.pages, func(page prefetchedPage) bool { return page.remainingCount == remainingCount }) {
			continue
		}
		if len(p.pages) >= maxPrefetchedCount || !r.account.hasSpareMemory(int64(len(p.pages))*r.readBytes/2) {
			return
		}
		l := g.newList(request, nil, p.findPageStart(r.parts, skipCount))
		p.pages = append(p.pages, prefetchedPage{l, state.HistoryFloor, state.IngestRevision, remainingCount})
	}
}

// findPageStart requires that parts have more than skipCount keys. A replica visits most keys that it skips, so the
// result is relative to the nearest known start of an earlier page.
func (p *prefetcher) findPageStart(parts []part, skipCount int64) pageStart {
	for skipCount > parts[0].count {
		skipCount, parts = skipCount-parts[0].count, parts[1:]
	}
	start := pageStart{parts[0], skipCount}
	for _, page := range p.pages {
		known := page.list.start.part
		if distance := start.part.count - known.count; known.span.End == start.part.span.End && distance > 0 && distance < start.skipCount {
			start = pageStart{known, start.skipCount - distance}
		}
	}
	return start
}

// resolveStart advances r.start to the start key that the client will request.
func (r *listReader) resolveStart(task *eventloop.Task) error {
	rest, skipCount := r.start.part, r.start.skipCount
	if skipCount == 0 {
		return nil
	}
	result, err := r.scan(task, classSmall, wire.ScanRequest{Span: rest.span, SkipCount: skipCount - 1, Limit: 1})
	if err != nil || len(result.keyValues) == 0 {
		return errRestart
	}
	r.account.releaseBuffered()
	rest.span.Start, rest.count = result.keyValues[0].Key+"\x00", rest.count-skipCount
	r.gateway.counts.addCount(r.getCountKey(rest.span), rest.count)
	r.request.Span.Start, r.start = rest.span.Start, pageStart{part: rest}
	return nil
}

// takePrefetchedPage returns the speculative list for request, or nil if there is no valid one.
func (g *Gateway) takePrefetchedPage(request ListRequest) *List {
	for _, c := range g.cursors.cursors[cursorKey{request.Span.End, request.Revision}] {
		p := &c.prefetcher
		index := slices.IndexFunc(p.pages, func(page prefetchedPage) bool {
			prefetched := page.list.request
			prefetched.Client = request.Client
			return prefetched == request && page.list.start.skipCount == 0
		})
		if index < 0 {
			continue
		}
		page, state := p.pages[index], g.getState()
		p.pages = slices.Delete(p.pages, index, index+1)
		if !page.list.isClosed && g.IsReady() && request.Revision >= max(state.CompactRevision, state.GetRecoveryRevision(request.Span)) &&
			page.historyFloor == state.HistoryFloor && page.ingestRevision == state.IngestRevision {
			return page.list
		}
		page.list.Close()
	}
	return nil
}
