package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

const (
	// listBufferTimeout is how long a listBuffer waits for its next request.
	listBufferTimeout     = 2 * time.Second
	maxListBufferCount    = 256
	defaultReadAheadBytes = 16 << 20
)

// listBuffer holds the keys of a list that its client is about to request. A client sends the pages of a list to any
// gateway, so no gateway knows which it will get. All gateways send their scans to one replica, which reads each page
// while the client receives the one before.
//
// Invariants:
//   - keyValues are the first keys of query.Span that are live at query.Revision, and count is the number of all. Both are
//     constant for a span, because the revision is closed. count is negative until the first scan has ended.
//   - The replica checks again that it may answer each request. Any request that the buffer cannot answer is read as usual.
//   - requests is empty unless isReading is set.
type listBuffer struct {
	replica *replica
	// query is the result of getListQuery. Its Span.Start and HasPriority follow the requests.
	query wire.ScanRequest
	// releaseCount is that of the replica's state before the first scan.
	releaseCount uint64
	keyValues    []domain.KeyValue
	count        int64
	// responseSizes has the payload.GetResponseSize of each of keyValues, if a page takes several scans.
	responseSizes []int
	// The array of keyValues may still hold discardedCount earlier keys with discardedBytes.
	discardedCount int
	discardedBytes int64
	// byteCount is the size of keyValues, plus discardedBytes and the limit of an open scan.
	byteCount int64
	// targetLength is the length of keyValues that covers the next page.
	targetLength        int64
	requests            []pageRequest
	isReading, isClosed bool
	timer               *eventloop.Timer
}

type pageRequest struct {
	*wire.ScanRequest
	done scanCallback
}

// getListQuery returns the fields that all scans of a list share.
func getListQuery(request *wire.ScanRequest) wire.ScanRequest {
	query := *request
	query.Span.Start, query.SkipCount, query.Limit, query.MaxBytes, query.WithCount, query.HasPriority = "", 0, 0, 0, false, false
	return query
}

func (s *Service) getFreeReadAheadBytes() int64 {
	return cmp.Or(s.options.ReadAheadBytes, defaultReadAheadBytes) - s.listBufferBytes
}

// readListPage is runScan for a request with a PageLimit.
func (r *replica) readListPage(request *wire.ScanRequest, done scanCallback) {
	s, query := r.service, getListQuery(request)
	index := slices.IndexFunc(s.listBuffers, func(b *listBuffer) bool {
		return b.query.Revision == query.Revision && b.replica == r && getListQuery(&b.query) == query && b.coversKey(request.Span.Start)
	})
	if index < 0 {
		// Half of the memory remains for the lists that have a buffer or priority.
		hasCapacity := len(s.listBuffers) < maxListBufferCount && s.listBufferBytes <= s.getFreeReadAheadBytes()
		if request.Limit <= 0 || (!hasCapacity && (!request.HasPriority || len(s.listBuffers) >= 2*maxListBufferCount)) {
			r.runScan(request, done)
			return
		}
		query.Span.Start, index = request.Span.Start, len(s.listBuffers)
		s.listBuffers = append(s.listBuffers, &listBuffer{replica: r, query: query, releaseCount: r.state.ReleaseCount, count: -1})
	}
	b := s.listBuffers[index]
	b.query.HasPriority = request.HasPriority
	b.timer.Stop()
	b.requests, b.timer = append(b.requests, pageRequest{request, done}), r.loop.RunAfter(listBufferTimeout, b.close)
	b.serveRequests()
}

// getNextKey returns the start of the part of query.Span that follows keyValues.
func (b *listBuffer) getNextKey() string {
	if len(b.keyValues) == 0 {
		return b.query.Span.Start
	}
	return b.keyValues[len(b.keyValues)-1].Key + "\x00"
}

func (b *listBuffer) coversKey(key string) bool {
	return key >= b.query.Span.Start && key <= b.getNextKey()
}

func (b *listBuffer) addBytes(byteCount int64) {
	b.byteCount += byteCount
	b.replica.service.listBufferBytes += byteCount
}

func measureKeyValues(keyValues []domain.KeyValue) (byteCount int64) {
	for index := range keyValues {
		byteCount += int64(mvcc.GetItemSize(&keyValues[index]))
	}
	return byteCount
}

// serveRequests answers the requests in order, as far as their keys have been read, and continues to read.
func (b *listBuffer) serveRequests() {
	r := b.replica
	for ; len(b.requests) > 0; b.requests = slices.Delete(b.requests, 0, 1) {
		request := b.requests[0]
		if r.isClosed || b.releaseCount != r.state.ReleaseCount || r.checkScanAccess(request.ScanRequest) != nil {
			b.close()
			return
		}
		if !b.coversKey(request.Span.Start) {
			r.runScan(request.ScanRequest, request.done)
			continue
		}
		b.discardKeysBefore(request.Span.Start)
		b.targetLength = max(b.targetLength, request.SkipCount+request.Limit+request.PageLimit)
		if reply := b.buildReply(request.ScanRequest); reply != nil {
			request.done(reply, func() {})
		} else if b.startScan(request.SkipCount + request.Limit) {
			return
		} else {
			r.runScan(request.ScanRequest, request.done)
		}
	}
	if b.count >= 0 && b.targetLength-b.query.PageLimit >= b.count {
		b.close() // The list has ended.
	} else {
		b.startScan(b.targetLength)
	}
}

func (b *listBuffer) discardKeysBefore(key string) {
	length := sort.Search(len(b.keyValues), func(index int) bool { return b.keyValues[index].Key >= key })
	b.discardedCount, b.discardedBytes = b.discardedCount+length, b.discardedBytes+measureKeyValues(b.keyValues[:length])
	// Replies that wait for the pacer share the array, so only a copy can release its values.
	if b.keyValues = b.keyValues[length:]; b.discardedCount >= len(b.keyValues) {
		b.addBytes(-b.discardedBytes)
		b.keyValues, b.discardedCount, b.discardedBytes = append([]domain.KeyValue(nil), b.keyValues...), 0, 0
	}
	b.responseSizes = b.responseSizes[min(length, len(b.responseSizes)):]
	if b.query.Span.Start, b.targetLength = key, b.targetLength-int64(length); !failpoint.IsEnabled("next-page-keeps-count") {
		b.count -= int64(length)
	}
}

// buildReply returns the reply to a request that starts with the buffer, or nil if that needs further keys.
func (b *listBuffer) buildReply(request *wire.ScanRequest) *wire.ScanReply {
	if b.count < 0 {
		return nil
	}
	start := min(request.SkipCount, b.count)
	end := start
	for remainingBytes := request.MaxBytes; end-start < request.Limit && end < b.count && remainingBytes > 0; end++ {
		if end >= int64(len(b.keyValues)) {
			return nil
		}
		remainingBytes -= int64(mvcc.GetItemSize(&b.keyValues[end]))
	}
	reply := &wire.ScanReply{HasMore: request.Limit > 0 && end < b.count, Elapsed: b.replica.getElapsed()}
	if end > start {
		reply.KeyValues = b.keyValues[start:end:end]
	}
	if request.WithCount {
		reply.Count = b.count
		if pageLength := min(request.PageLimit, b.count); pageLength <= int64(len(b.responseSizes)) {
			for _, size := range b.responseSizes[:pageLength] {
				reply.PageBytes += int64(size)
			}
		}
	}
	return reply
}

// startScan extends keyValues toward length, if the node has the memory. It reports whether a scan is open.
func (b *listBuffer) startScan(length int64) bool {
	r, scan := b.replica, b.query
	if b.count >= 0 {
		length = min(length, b.count)
	}
	scan.Span.Start, scan.Limit, scan.MaxBytes, scan.WithCount = b.getNextKey(), length-int64(len(b.keyValues)), r.clampPageBytes(0), b.count < 0
	if b.isReading || scan.Limit <= 0 || scan.MaxBytes > r.service.getFreeReadAheadBytes() {
		return b.isReading
	}
	b.isReading = true
	b.addBytes(scan.MaxBytes)
	r.runScan(&scan, func(reply wire.ShardReply, releaseSlot func()) {
		releaseSlot()
		// A refusal may precede the return of runScan.
		r.loop.Defer(func() { b.finishScan(&scan, reply) })
	})
	return true
}

func (b *listBuffer) finishScan(scan *wire.ScanRequest, reply wire.ShardReply) {
	scanned, isScanned := reply.(*wire.ScanReply)
	if reply.GetHeader().Status == wire.StatusBusy {
		// A second wait in the queue would outlast the gateway's timeout, and the page would be read for nobody.
		for _, request := range b.requests {
			request.done(newRefusal(wire.StatusBusy), func() {})
		}
		b.requests = nil
	}
	if b.isClosed || !isScanned {
		b.close()
		return
	}
	if scan.WithCount {
		b.count = scanned.Count
	}
	b.isReading, b.keyValues = false, append(b.keyValues, scanned.KeyValues...)
	if b.query.PageLimit > b.replica.loop.Tuning.Lists.InitialSegmentKeyCount {
		for index := range scanned.KeyValues {
			b.responseSizes = append(b.responseSizes, payload.GetResponseSize(&scanned.KeyValues[index]))
		}
	}
	b.addBytes(measureKeyValues(scanned.KeyValues) - scan.MaxBytes)
	if scanned.HasMore != (int64(len(b.keyValues)) < b.count) && !failpoint.IsEnabled("next-page-keeps-count") {
		b.close() // The gateway reports that the scan and the count disagree.
		return
	}
	b.serveRequests()
}

// close releases the buffer, and reads its open requests as usual.
func (b *listBuffer) close() {
	s, requests := b.replica.service, b.requests
	b.timer.Stop()
	b.addBytes(-b.byteCount)
	b.isClosed, b.keyValues, b.requests = true, nil, nil
	s.listBuffers = slices.DeleteFunc(s.listBuffers, func(other *listBuffer) bool { return other == b })
	for _, request := range requests {
		b.replica.runScan(request.ScanRequest, request.done)
	}
}
