package replica

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A client sends the pages of a list to any gateway, so no gateway knows which it will get. All gateways send them to
// one replica, which reads each page while the client receives the one before.
//
// A nextPage is reading, then ready, and leaves Service.nextPages when it is requested, fails or expires. Its reply
// depends only on its request, because the revision is closed. The replica checks again that it may answer when the
// request arrives, and a request whose page has failed is read as usual.
type nextPage struct {
	replica *replica
	request wire.ScanRequest
	// releaseCount is that of the replica's state before the scan.
	releaseCount uint64
	// reply is nil while the page is being read, and resume is set if its request has arrived meanwhile.
	reply  *wire.ScanReply
	resume func()
	timer  *eventloop.Timer
}

const (
	// nextPageTimeout is how long a page waits for its request.
	nextPageTimeout = 2 * time.Second
	// A node holds nextPagesPerSlot pages for each slot of its scanQueue.
	nextPagesPerSlot = 8
)

// readNextPage starts to read the page that follows reply, if request is a whole page of a list.
func (r *replica) readNextPage(request *wire.ScanRequest, reply *wire.ScanReply) {
	s := r.service
	if !request.IsListPage(r.loop.Tuning.Lists.SmallKeyCount) || !reply.HasMore || int64(len(reply.KeyValues)) < request.Limit ||
		len(s.nextPages) >= nextPagesPerSlot*max(s.options.ScanConcurrency, 1) {
		return
	}
	page := &nextPage{replica: r, request: *request, releaseCount: r.state.ReleaseCount}
	page.request.Span.Start = reply.GetNextKey()
	s.nextPages, page.timer = append(s.nextPages, page), r.loop.RunAfter(nextPageTimeout, page.remove)
	// The count follows from that of reply, which saves the scan of a partial block.
	uncounted, count := page.request, reply.Count-request.Limit
	if uncounted.WithCount = false; failpoint.IsEnabled("next-page-keeps-count") {
		count = reply.Count
	}
	r.runScan(&uncounted, func(reply wire.ShardReply, releaseSlot func()) {
		releaseSlot()
		if scanned, isScanned := reply.(*wire.ScanReply); isScanned {
			scanned.Count, page.reply = count, scanned
		} else {
			page.remove()
		}
		if page.resume != nil {
			page.resume()
		}
	})
}

func (p *nextPage) remove() {
	p.timer.Stop()
	p.replica.service.nextPages = slices.DeleteFunc(p.replica.service.nextPages, func(other *nextPage) bool { return other == p })
}

// takeNextPage passes done the reply to request that has been read ahead, or nil if there is no valid one.
func (r *replica) takeNextPage(request *wire.ScanRequest, done func(*wire.ScanReply)) {
	index := slices.IndexFunc(r.service.nextPages, func(page *nextPage) bool { return page.replica == r && page.request == *request })
	if index < 0 {
		done(nil)
		return
	}
	page := r.service.nextPages[index]
	page.remove()
	page.resume = func() {
		if r.isClosed || page.releaseCount != r.state.ReleaseCount || r.checkScanAccess(request) != nil {
			page.reply = nil
		}
		done(page.reply)
	}
	if page.reply != nil {
		page.resume()
	}
}
