package gateway

import (
	"errors"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// The segments of a list that are being read or wait to be consumed reserve at most maxSegmentCount full-size pages.
	maxSegmentCount = 8
	// A limit is divided into segmentsPerLimit segments, within the bounds of tuning.Lists.
	segmentsPerLimit = 4
	// itemOverhead is what a replica counts for each key besides the key and the value.
	itemOverhead = 32
)

// segment is a read of consecutive keys of one part, concurrent with the list's other segments. It is addressed
// by the number of keys before it in that part, which is constant at one revision. The segment of a small part
// is of classSmall, so that a page reads many of those at once.
//
// A segment never queues: it starts only if the gateway has a spare slot and spare memory. Under
// overload a list therefore has no segments and reads one page at a time.
type segment struct {
	request wire.ScanRequest
	// keyCount is request.Limit, or the number of keys that the part has for the segment if that is lower.
	keyCount int64
	class    scanClass
	task     *eventloop.Task
	// permit is nil once the shard has answered.
	permit *permit
	// result and err are valid if isDone. result.size is charged to account.readAheadBytes.
	result scanResult
	err    error
	isDone bool
	// resumeReader, if set, wakes the list's task.
	resumeReader func()
}

// getSegmentKeys returns the number of keys in a full segment.
func (r *listReader) getSegmentKeys() int64 {
	thresholds := r.gateway.loop.Tuning.Lists
	maxKeys := thresholds.InitialSegmentKeyCount
	if r.readCount > 0 {
		// The margin makes it rare that larger objects truncate a segment.
		maxBytes := r.estimateStoredBytes(r.account.getPageBytes(classReadAhead)) * 9 / 10
		maxKeys = max(maxBytes/(r.storedBytes/r.readCount+itemOverhead), 1)
	}
	if r.isPrefetched {
		// Other pages hide the latency of this one, and each segment costs a replica several seeks.
		return maxKeys
	}
	return min(max((r.getLimit()-1)/segmentsPerLimit+1, thresholds.MinSegmentKeyCount), maxKeys)
}

// startSegments extends the segments toward the next keyCount unread keys. Before the parts are counted, it assumes that the first has them all.
func (r *listReader) startSegments(keyCount int64) {
	a, segmentKeys := r.gateway.admission, r.getSegmentKeys()
	var coveredCount, reservedBytes int64
	for _, s := range r.segments {
		coveredCount, reservedBytes = coveredCount+s.keyCount, reservedBytes+a.getReservation(s.class)
	}
	isCounted := r.targetCount > 0
	if r.request.IsSequential || (coveredCount == 0 && keyCount <= segmentKeys && (!isCounted || keyCount <= r.parts[0].count)) {
		return
	}
	for partIndex, skipCount := 0, coveredCount; coveredCount < keyCount; {
		limit, class := min(segmentKeys, keyCount-coveredCount), classReadAhead
		if isCounted {
			for ; skipCount >= r.parts[partIndex].count; partIndex++ {
				skipCount -= r.parts[partIndex].count
			}
			if limit = min(limit, r.parts[partIndex].count-skipCount); skipCount == 0 && r.isSmallRead(limit) {
				class = classSmall
			}
		}
		reservedBytes += a.getReservation(class)
		if reservedBytes > maxSegmentCount*a.getReservation(classReadAhead) ||
			(r.mode == deliverWhole && len(r.segments) > 0 && r.readBytes+reservedBytes > a.getMaxBufferedBytes()) {
			return
		}
		s := r.tryStartSegment(class, wire.ScanRequest{Span: r.parts[partIndex].span, SkipCount: skipCount, Limit: limit})
		if s == nil {
			return
		}
		r.segments = append(r.segments, s)
		coveredCount, skipCount = coveredCount+limit, skipCount+limit
	}
}

// isSmallRead reports whether keyCount keys of the mean size fit a scan of classSmall, with a margin.
func (r *listReader) isSmallRead(keyCount int64) bool {
	return r.readCount > 0 && keyCount <= r.gateway.loop.Tuning.Lists.SmallKeyCount && keyCount*(r.readBytes/r.readCount) <= r.account.getPageBytes(classSmall)/2
}

// trimSegments fits the segments that started before the count to the first part.
func (r *listReader) trimSegments() {
	remainingCount := r.parts[0].count
	for index, s := range r.segments {
		if remainingCount == 0 {
			r.cancelSegments(index)
			return
		}
		s.keyCount = min(s.keyCount, remainingCount)
		remainingCount -= s.keyCount
	}
}

// refillSegments starts as many segments as the counted parts allow.
func (r *listReader) refillSegments() {
	if r.readCount >= r.targetCount || (r.readCount == 0 && len(r.segments) == 0) {
		return
	}
	if !r.isTooLargeToBuffer() {
		r.startSegments(r.targetCount - r.readCount)
	}
}

// tryStartReadAhead returns a started permit of class, or nil if the gateway has no spare capacity.
func (r *listReader) tryStartReadAhead(class scanClass, shard domain.ShardID) *permit {
	a := r.gateway.admission
	r.account.setMemoryKind(r.selectMemoryKind(classReadAhead))
	if !r.account.canStartAtOnce(class, shard) || a.isUnresponsive(shard) || r.checkCompaction() != nil ||
		(class == classSmall && a.queues[slotSmall].FindFirst((*permit).canStart) != nil) {
		return nil
	}
	started := r.account.newPermit(class, shard, true)
	started.start()
	return started
}

// tryStartSegment returns nil if the gateway has no spare capacity.
func (r *listReader) tryStartSegment(class scanClass, request wire.ScanRequest) *segment {
	g := r.gateway
	started := r.tryStartReadAhead(class, g.getState().Routing.FindRoute(request.Span.Start).Shard)
	if started == nil {
		return nil
	}
	s := &segment{request: request, keyCount: request.Limit, class: class, permit: started}
	s.request.WithCount = r.targetCount == 0 && request.SkipCount == 0 && r.getPageLimit() > 0
	s.task = g.loop.StartTask(func(task *eventloop.Task) {
		s.result, s.err = r.callShard(task, s.permit, s.request)
		r.account.addReadAhead(s.result.size)
		s.releasePermit()
		if s.err == nil {
			r.refillSegments()
			r.decompressInBackground(task, s.result.keyValues)
		}
		if s.isDone = true; s.resumeReader != nil {
			s.resumeReader()
		}
	})
	return s
}

func (s *segment) releasePermit() {
	if s.permit != nil {
		s.permit.finish()
		s.permit = nil
	}
}

func (s *segment) awaitResult(task *eventloop.Task) {
	if !s.isDone {
		task.Wait(func(resolve func()) { s.resumeReader = resolve })
	}
}

// awaitCountedSegment returns the result of the first segment if that has counted all of the first part, or else nil.
func (r *listReader) awaitCountedSegment(task *eventloop.Task) *scanResult {
	if len(r.segments) == 0 || !r.segments[0].request.WithCount {
		return nil
	}
	s := r.segments[0]
	if s.awaitResult(task); s.err != nil || s.result.span != r.parts[0].span {
		return nil
	}
	return &s.result
}

// consumeSegment waits for the first segment and adds its keys to the list.
func (r *listReader) consumeSegment(task *eventloop.Task) error {
	s := r.segments[0]
	s.awaitResult(task)
	if s.err != nil && !errors.Is(s.err, errReplyDropped) {
		return s.err
	}
	r.segments[0], r.segments = nil, r.segments[1:]
	r.account.addBuffered(s.result.size)
	r.account.addReadAhead(-s.result.size)
	missingCount := s.keyCount - int64(len(s.result.keyValues))
	if len(s.result.keyValues) == 0 {
		// The reply was dropped, or the part has been split. readPage then continues on the next owner.
		r.cancelSegments(0)
		return r.readPage(task)
	}
	if r.addPage(s.result); missingCount < 0 {
		r.cancelSegments(0) // The scan and the count disagree.
	} else if missingCount > 0 && len(r.segments) > 0 {
		// The byte limit truncated the segment, which leaves a gap before the next one.
		if gap := r.tryStartSegment(classReadAhead, wire.ScanRequest{Span: r.parts[0].span, Limit: missingCount}); gap != nil {
			r.segments = append([]*segment{gap}, r.segments...)
		} else {
			r.cancelSegments(0)
		}
	}
	return nil
}

func (r *listReader) cancelSegments(firstIndex int) {
	for _, s := range r.segments[firstIndex:] {
		s.task.Cancel()
		s.releasePermit()
		r.account.addReadAhead(-s.result.size)
	}
	r.segments = slices.Delete(r.segments, firstIndex, len(r.segments))
}

func (r *listReader) decompressInBackground(task *eventloop.Task, page []domain.KeyValue) {
	if r.request.ShouldDecompress && r.mode != deliverNothing && len(page) > 0 {
		task.RunInBackground(func() { decompressValues(page) })
	}
}

// decompressValues replaces each value with its uncompressed stored form. It leaves a corrupt value
// for the encoder of the response to report.
func decompressValues(page []domain.KeyValue) {
	size := 0
	for index := range page {
		length, _ := payload.GetDecodedLength(page[index].Value)
		size += 1 + length
	}
	buffer := make([]byte, 0, size)
	for index := range page {
		if extended, err := payload.AppendUncompressed(buffer, page[index].Key, page[index].Value); err == nil {
			page[index].Value, buffer = extended[len(buffer):], extended
		}
	}
}
