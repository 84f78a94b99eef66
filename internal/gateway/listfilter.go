package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A filtered list runs at most maxFilterScanCount scans at once, and maxShardFilterScanCount of them on one shard.
const maxFilterScanCount, maxShardFilterScanCount = 16, 8

// filterState is the state of a filterRange.
//
//	filterUnread --> filterScanning --> filterScanned
//	     ^----------------+-------------------+         cancelRange
type filterState uint8

const (
	filterUnread filterState = iota
	filterScanning
	filterScanned
)

// filterRange is a part of the span of a filtered list.
type filterRange struct {
	span  keyspace.Span
	state filterState
	// shard owned span.Start when the range was created or last started.
	shard domain.ShardID
	// task and permit belong to a read-ahead in filterScanning.
	task   *eventloop.Task
	permit *permit
	// result has all matches of span in filterScanned, unless err is set. Its size is charged to account.readAheadBytes.
	result scanResult
	err    error
}

// filterReader reads the snapshot of a list that has a hint. No count tells where the matches are, so it scans ranges
// of keys, which the shards' replies divide further. The list's own task scans the first range, and queues for that.
// The next ones are read ahead as segments are: only with a spare slot and spare memory, and only while the matches
// that they are expected to have fit the limit.
//
// Invariants:
//   - ranges are disjoint and in key order. Each match that has not been consumed is in one of them.
//   - Only the first range is consumed, so an error of a later one matters only if the list needs that range.
type filterReader struct {
	*listReader
	ranges []*filterRange
	// scanCount and matchCount cover all replies, and blockCount those with split keys, which no index has served.
	scanCount, matchCount, blockCount int64
	// class is classSmall until a shard has needed a second scan, which an indexed list seldom does.
	class        scanClass
	resumeReader func()
}

func (r *listReader) readMatches(task *eventloop.Task) error {
	f := &filterReader{listReader: r, class: classSmall}
	defer f.cancelRanges(0)
	if r.responseBytes == 0 {
		r.targetCount = r.getLimit()
	}
	if span := r.request.Span; !span.IsEmpty() && !r.gateway.isProbeSpan(span) {
		if err := r.waitForDeletions(task); err != nil {
			return err
		}
		for _, route := range r.gateway.getState().Routing.Partition(span) {
			f.ranges = append(f.ranges, &filterRange{span: route.Span, shard: route.Shard})
		}
	}
	// Memory that is held for later ranges must not block the first.
	r.account.releaseReadAhead = func() { f.cancelRanges(1) }
	for len(f.ranges) > 0 && r.readCount < r.targetCount {
		if err := f.awaitStart(task); err != nil {
			return err
		}
		if err := f.consumeRange(task); err != nil {
			return err
		}
	}
	f.cancelRanges(0)
	if r.responseBytes == 0 {
		r.targetCount, r.count = r.readCount, r.readCount+int64(min(len(f.ranges), 1))
	} else if r.readCount < r.targetCount {
		return fmt.Errorf("%w: two reads of %v at revision %d returned different keys", ErrUnavailable, r.request.Span, r.snapshot)
	}
	return f.flushMatches(task, true)
}

// consumeRange advances the first range by one state, or adds its keys to the list.
func (f *filterReader) consumeRange(task *eventloop.Task) error {
	first := f.ranges[0]
	switch first.state {
	case filterUnread:
		if f.mode != deliverWhole && f.account.bufferedBytes >= f.account.getPageBytes(classRunning)/2 {
			if err := f.flushMatches(task, false); err != nil {
				return err
			}
		}
		first.state = filterScanning
		f.startReadAhead()
		request := f.newRequest(first)
		if f.isPastDeadline() {
			// A client continues after the last key of a page, so that key records the progress, whether it matches or not.
			request.Limit, request.Hint = 1, nil
		}
		result, err := f.scan(task, f.class, request)
		if request.Hint == nil && len(result.keyValues) > 0 {
			f.targetCount = f.readCount + 1
		}
		f.account.addBuffered(-result.size)
		f.finishRange(first, result, err)
		return err
	case filterScanning:
		task.Wait(func(resolve func()) { f.resumeReader = resolve })
		return nil
	}
	if first.err != nil {
		return first.err
	}
	if f.mode != deliverWhole && f.account.bufferedBytes+first.result.size > f.account.getPageBytes(classRunning) && len(f.keyValues) > 0 {
		return f.flushMatches(task, false)
	}
	result := first.result
	f.account.addReadAhead(-result.size)
	first.state, first.result = filterUnread, scanResult{}
	if limit := f.targetCount - f.readCount; int64(len(result.keyValues)) > limit {
		first.span.Start = result.keyValues[limit].Key
		result.setKeyValues(result.keyValues[:limit], math.MaxInt64)
	} else {
		f.ranges = f.ranges[1:]
	}
	f.account.addBuffered(result.size)
	f.appendPage(result)
	f.startReadAhead()
	return f.checkResponseSize()
}

// estimateBlockCount returns about the number of scans without an index that the response takes.
func (f *filterReader) estimateBlockCount() int64 {
	if f.blockCount == 0 {
		return 0
	}
	remainingCount := float64(len(f.ranges))
	if f.matchCount > 0 {
		remainingCount = min(remainingCount, float64(max(f.targetCount-f.matchCount, 0))*float64(f.scanCount)/float64(f.matchCount))
	}
	return f.blockCount + int64(remainingCount)
}

// canEndEarly reports whether the response may have fewer keys than its limit. A client that sets no limit may ignore
// HasMore, and the two reads of a response in parts must agree.
func (f *filterReader) canEndEarly() bool { return f.request.Limit > 0 && f.mode == deliverWhole }

func (f *filterReader) isPastDeadline() bool {
	return f.pageDeadline > 0 && f.gateway.loop.GetTime() >= f.pageDeadline && f.canEndEarly()
}

func (f *filterReader) newRequest(scanned *filterRange) wire.ScanRequest {
	return wire.ScanRequest{Span: scanned.span, Limit: f.targetCount - f.readCount, Hint: f.request.Hint}
}

// finishRange reduces scanned to what result covers, and inserts ranges for the rest.
func (f *filterReader) finishRange(scanned *filterRange, result scanResult, err error) {
	if errors.Is(err, errReplyDropped) {
		scanned.state = filterUnread
		return
	}
	if scanned.state, scanned.result, scanned.err = filterScanned, result, err; err != nil {
		return
	}
	f.account.addReadAhead(result.size)
	f.scanCount, f.matchCount = f.scanCount+1, f.matchCount+int64(len(result.keyValues))
	f.blockCount += int64(min(len(result.splitKeys), 1))
	var starts []string
	if result.nextKey != "" {
		f.class = classRunning
		if starts = slices.DeleteFunc(result.splitKeys, func(key string) bool { return key <= result.nextKey }); !failpoint.IsEnabled("filtered-list-skips-rest-of-block") {
			starts = slices.Insert(starts, 0, result.nextKey)
		}
	}
	if result.span.End != scanned.span.End {
		starts = append(starts, result.span.End) // The rest has another owner.
	}
	var replacements []*filterRange
	if len(result.keyValues) > 0 {
		replacements = append(replacements, scanned)
	}
	end, last := scanned.span.End, scanned
	for _, start := range starts {
		last.span.End = start
		last = &filterRange{span: keyspace.Span{Start: start, End: end}, shard: scanned.shard}
		replacements = append(replacements, last)
	}
	index := slices.Index(f.ranges, scanned)
	f.ranges = slices.Replace(f.ranges, index, index+1, replacements...)
}

// startReadAhead starts the scans of the earliest unread ranges after the first.
func (f *filterReader) startReadAhead() {
	g, missingCount := f.gateway, float64(f.targetCount-f.readCount)
	// Without a reply, a scan is assumed to fill any limit.
	matchesPerScan := float64(f.request.Limit)
	if f.scanCount > 0 {
		matchesPerScan = float64(f.matchCount) / float64(f.scanCount)
	} else if !f.hasStarted && !g.starts.hasFreeTurn() {
		return // The first reply may send the list to the startQueue.
	}
	maxBytes := min(maxSegmentCount*g.admission.getReservation(classRunning), g.admission.getMaxBufferedBytes())
	runningCount, shardCounts := 0, map[domain.ShardID]int{}
	for _, running := range f.ranges {
		if running.state == filterScanning {
			runningCount++
			shardCounts[running.shard]++
		}
	}
	for index, next := range f.ranges {
		switch {
		case missingCount <= 0 || runningCount >= maxFilterScanCount || f.account.readAheadBytes >= maxBytes || next.err != nil || f.isPastDeadline():
			return
		case next.state == filterScanned:
			missingCount -= float64(len(next.result.keyValues))
			continue
		case next.state == filterUnread && index > 0 && shardCounts[next.shard] < maxShardFilterScanCount:
			if next.shard = g.getState().Routing.FindRoute(next.span.Start).Shard; !f.tryStartRange(next) {
				return
			}
			runningCount++
			shardCounts[next.shard]++
		}
		missingCount -= matchesPerScan
	}
}

func (f *filterReader) tryStartRange(started *filterRange) bool {
	if started.permit = f.tryStartReadAhead(classReadAhead, started.shard); started.permit == nil {
		return false
	}
	request := f.newRequest(started)
	started.state = filterScanning
	started.task = f.gateway.loop.StartTask(func(task *eventloop.Task) {
		result, err := f.callShard(task, started.permit, request)
		started.releasePermit()
		if f.finishRange(started, result, err); err == nil {
			f.startReadAhead()
		}
		if f.resumeReader != nil {
			f.resumeReader()
		}
	})
	return true
}

func (r *filterRange) releasePermit() {
	r.permit.finish()
	r.permit = nil
}

// cancelRanges discards what has been read ahead for the ranges from firstIndex on.
func (f *filterReader) cancelRanges(firstIndex int) {
	for _, canceled := range f.ranges[min(firstIndex, len(f.ranges)):] {
		if canceled.permit != nil {
			canceled.task.Cancel()
			canceled.releasePermit()
		}
		f.account.addReadAhead(-canceled.result.size)
		canceled.state, canceled.result, canceled.err = filterUnread, scanResult{}, nil
	}
}

// flushMatches first lets each remaining shard refuse a snapshot that is inside a range deletion, as its count would.
// After the first chunk the list could not replace the snapshot, and its next page is pinned.
func (f *filterReader) flushMatches(task *eventloop.Task, isLast bool) (err error) {
	if len(f.ranges) > 0 && !f.hasSentChunk && !f.isPinned() && f.mode != deliverNothing {
		routes := f.gateway.getState().Routing.Partition(keyspace.Span{Start: f.ranges[0].span.Start, End: f.request.Span.End})
		f.gateway.admission.runCounts(task, len(routes), func(task *eventloop.Task, position int) {
			for rest := routes[position].Span; err == nil; {
				result, scanError := f.scan(task, classSmall, wire.ScanRequest{Span: rest})
				if err = cmp.Or(err, scanError); result.span.End == rest.End {
					return
				}
				rest.Start = result.span.End
			}
		})
	}
	if err != nil {
		return err
	}
	return f.flush(task, isLast)
}
