package gateway

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// nextPageTimeout is how long the gateway expects the request for a next page.
	nextPageTimeout  = 5 * time.Second
	maxNextPageCount = 1024
)

// nextPage is the expected continuation of a paged list. Reading it while the client receives and
// decodes the previous page hides the shards' latency.
type nextPage struct {
	// streak is the number of consecutive pages that this gateway has served.
	streak int
	// list is the speculative read of the page, or nil. It started at historyFloor.
	list         *List
	historyFloor wire.Revision
	timer        *eventloop.Timer
}

// expectNextPage runs when l has sent its last chunk, which has HasMore and at least one key.
func (l *List) expectNextPage(snapshot wire.Revision, lastKey string) {
	g, request := l.gateway, l.request
	request.Span.Start, request.Revision = lastKey+"\x00", snapshot
	thresholds := g.loop.Tuning.Lists
	if request.Limit <= thresholds.SmallKeyCount || request.IsSequential || g.nextPages[request] != nil ||
		len(g.nextPages) >= maxNextPageCount || len(request.Span.Start)+len(request.Span.End) > maxCachedSpanBytes {
		return
	}
	state := g.getState()
	page := &nextPage{streak: l.pageStreak + 1, historyFloor: state.HistoryFloor}
	g.nextPages[request] = page
	page.timer = g.loop.RunAfter(nextPageTimeout, func() {
		delete(g.nextPages, request)
		page.closeList()
	})
	if page.streak >= thresholds.MinPageStreak && l.account.canStartAtOnce(classReadAhead, state.Routing.FindRoute(request.Span.Start).Shard) {
		page.list = g.newList(request, nil)
	}
}

func (p *nextPage) closeList() {
	if p.list != nil {
		p.list.Close()
	}
}

// takeNextPage returns the number of consecutive pages before request, and the speculative list for
// request if there is a valid one.
func (g *Gateway) takeNextPage(request ListRequest) (streak int, speculative *List) {
	page := g.nextPages[request]
	if page == nil {
		return 0, nil
	}
	delete(g.nextPages, request)
	page.timer.Stop()
	state := g.getState()
	if page.list == nil || page.list.isClosed || !g.IsReady() || request.Revision < state.CompactRevision || page.historyFloor != state.HistoryFloor {
		page.closeList()
		return page.streak, nil
	}
	return page.streak, page.list
}
