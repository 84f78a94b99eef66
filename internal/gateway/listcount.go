package gateway

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func (g *Gateway) isAnyUnresponsive(routes []keyspace.Route) bool {
	return slices.ContainsFunc(routes, func(route keyspace.Route) bool { return g.admission.isUnresponsive(route.Shard) })
}

// maxReadAheadPageBytes is the decoded size of the largest page that a replica reads ahead.
const maxReadAheadPageBytes = 32 << 20

// getPageLimit returns wire.ScanRequest.PageLimit. It is positive for a later page of a list, which its replica has then read
// ahead, whichever gateway served the page before.
func (r *listReader) getPageLimit() int64 {
	limit := r.getLimit()
	if !r.isPinned() || r.isPrefetched || r.isBulk || r.request.Hint != nil || limit <= r.gateway.loop.Tuning.Lists.SmallKeyCount ||
		limit > maxReadAheadPageBytes/max(r.keyBytes, keyValueOverhead) || r.request.Limit <= 0 {
		return 0
	}
	return limit
}

// isSingleScan reports whether the list is a later page that one scan can read and count.
func (r *listReader) isSingleScan() bool { return r.getPageLimit() > 0 && r.fitsSingleScan() }

func (r *listReader) fitsSingleScan() bool {
	limit, thresholds := r.getLimit(), r.gateway.loop.Tuning.Lists
	return limit > thresholds.SmallKeyCount && limit <= thresholds.InitialSegmentKeyCount &&
		limit*r.keyBytes <= r.gateway.admission.getReservation(classContinuation)/2
}

// planFirstScan returns the class and the limit of the request that counts the first route. It
// also reads keys unless that could make a small list wait, or hold memory for a dead shard.
func (r *listReader) planFirstScan(routes []keyspace.Route) (scanClass, int64) {
	g, span, limit := r.gateway, r.request.Span, r.getLimit()
	smallKeyCount := g.loop.Tuning.Lists.SmallKeyCount
	switch class := r.selectStartClass(); {
	case len(r.segments) > 0 || g.isAnyUnresponsive(routes[1:]):
		return classSmall, 0
	case limit <= smallKeyCount || span.IsSingleKey():
		return classSmall, min(limit, smallKeyCount)
	case (r.hasPriority && !r.isBulk) || (r.isSingleScan() && r.spanCount > 0) || r.account.canStartAtOnce(class, routes[0].Shard):
		return class, limit
	case len(routes) == 1 && g.getState().GetLayout().FindSpanScope(span).Namespace != "":
		return classSmall, smallKeyCount
	}
	return classSmall, 0
}

// runCounts calls countPart for each position below partCount, in as many tasks as the gateway can spare. Unless
// all run at once, position zero is the last, because it may hold a page.
func (a *admission) runCounts(task *eventloop.Task, partCount int, countPart func(task *eventloop.Task, position int)) {
	spareCount := max(int(a.options.ListMemoryBytes/taskMemoryDivisor/taskBytes), a.options.ScanConcurrency) - a.extraTaskCount
	extraCount := max(min(partCount-1, spareCount), 0)
	firstPosition, startedCount := min(partCount-1-extraCount, 1), 0
	a.extraTaskCount += extraCount
	defer func() { a.extraTaskCount -= extraCount }()
	task.RunParallel(1+extraCount, func(task *eventloop.Task, _ int) {
		for startedCount < partCount {
			startedCount++
			countPart(task, (firstPosition+startedCount-1)%partCount)
		}
		if extraCount > 0 {
			extraCount--
			a.extraTaskCount--
		}
	})
}

// countParts sets parts, count and targetCount, and may read the first page.
func (r *listReader) countParts(task *eventloop.Task) error {
	span := r.request.Span
	if span.IsEmpty() || r.gateway.isProbeSpan(span) {
		return nil
	}
	if err := r.waitForDeletions(task); err != nil {
		return err
	}
	routes := r.gateway.getState().Routing.Partition(span)
	var uncounted []int
	for index, route := range routes {
		var count int64
		found := false
		if index > 0 || !r.isSingleScan() {
			count, found = r.findCachedCount(route)
		}
		if r.parts = append(r.parts, part{route.Span, count}); !found {
			uncounted = append(uncounted, index)
		}
	}
	if r.request.Revision > 0 && r.request.Limit > 0 && !r.isSingleScan() && !r.gateway.isAnyUnresponsive(routes) {
		// A pinned page follows a full one, so it is probably full too.
		r.startSegments(r.getLimit())
	}
	var firstPage scanResult
	var firstError error
	isProbe := false
	r.gateway.admission.runCounts(task, len(uncounted), func(task *eventloop.Task, position int) {
		p, class, limit := &r.parts[uncounted[position]], classSmall, int64(0)
		if uncounted[position] == 0 {
			if counted := r.awaitCountedSegment(task); counted != nil {
				p.count = counted.count
				return
			}
			class, limit = r.planFirstScan(routes)
			isProbe = class == classSmall
		}
		// There is more than one step only if the route is split meanwhile.
		for rest := p.span; firstError == nil; class, limit = classSmall, 0 {
			result, err := r.scan(task, class, wire.ScanRequest{Span: rest, Limit: limit, WithCount: true})
			if err != nil {
				firstError = err
				return
			}
			if p.count += result.count; limit > 0 {
				firstPage = result
			}
			if result.span.End == rest.End {
				return
			}
			rest.Start = result.span.End
		}
	})
	if firstError != nil {
		return firstError
	}
	counted := r.awaitCountedSegment(task)
	if first, keyCount := r.parts[0], int64(len(firstPage.keyValues)); keyCount > first.count {
		r.gateway.loop.Logger.Error("scan and count disagree", "span", first.span, "revision", r.snapshot, "excess_keys", keyCount-first.count)
		return fmt.Errorf("%w: span %v has more keys at revision %d than the %d that were counted", ErrUnavailable, first.span, r.snapshot, first.count)
	}
	for _, p := range r.parts {
		r.count += p.count
	}
	r.targetCount = min(r.count, r.getLimit())
	r.spanCount = r.count
	r.hasPriority = r.gateway.cursors.rankList(r.List)
	r.cacheCounts()
	if counted != nil && counted.pageBytes > 0 && counted.pageBytes <= maxResponseBytes && counted.count >= r.targetCount && r.mode == deliverWhole {
		// A message starts with its length. With that known, the client receives each segment while the later ones arrive.
		r.mode, r.responseBytes = deliverChunks, counted.pageBytes
	}
	r.trimSegments()
	r.parts = slices.DeleteFunc(r.parts, func(p part) bool { return p.count == 0 })
	if isProbe && r.targetCount > r.gateway.loop.Tuning.Lists.SmallKeyCount {
		// Thousands of queued lists must not each hold a page.
		r.account.releaseBuffered()
	} else if len(firstPage.keyValues) > 0 {
		r.addPage(firstPage)
	}
	return nil
}

func (r *listReader) getCountKey(span keyspace.Span) countKey {
	return countKey{span, r.snapshot, r.gateway.getState().HistoryFloor}
}

// findCachedCount finds nothing for an unresponsive shard, so that the list waits while counting.
func (r *listReader) findCachedCount(route keyspace.Route) (count int64, found bool) {
	if !r.isPinned() || r.gateway.admission.isUnresponsive(route.Shard) {
		return 0, false
	}
	return r.gateway.counts.findCount(r.getCountKey(route.Span))
}

// cacheCounts stores the counts of the unread parts if the client will request another page.
func (r *listReader) cacheCounts() {
	if r.targetCount > 0 && r.targetCount < r.count {
		for _, p := range r.parts {
			r.gateway.counts.addCount(r.getCountKey(p.span), p.count)
		}
	}
}
