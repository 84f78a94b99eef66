package gateway

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// keyValueOverhead is the memory of a domain.KeyValue besides its key and value.
const keyValueOverhead = 80

// part is a span that one shard owned when the list started.
type part struct {
	span keyspace.Span
	// count is the number of keys in span at the snapshot.
	count int64
}

// listReader reads one snapshot for a List. It counts all parts first, in parallel, and then reads
// them in key order. So a list that includes a dead shard waits with at most its first segments,
// and every chunk knows whether it is the last.
type listReader struct {
	*List
	// startTime follows any wait in the startQueue.
	startTime time.Duration
	snapshot  domain.Revision
	// minClosed is the wire.ScanRequest.MinClosed of all scans.
	minClosed domain.Revision
	mode      deliveryMode
	// responseBytes is the encoded size of all keys to return, if an earlier reader or a replica has measured it.
	responseBytes int64
	// ingestRevision is the view's before the first scan. A later ingest may add keys at snapshot.
	ingestRevision domain.Revision
	// parts are the unread, non-empty parts of the span, in key order.
	parts []part
	// count is the number of keys in the span, and targetCount the number to return.
	count, targetCount int64

	// segments cover the next unread keys of parts, in order and without a gap.
	segments []*segment

	// keyValues are read but not yet sent.
	keyValues []domain.KeyValue
	// readCount, readBytes and storedBytes cover all keys read, sent or not.
	readCount, readBytes, storedBytes int64
}

func (r *listReader) read(task *eventloop.Task) error {
	r.startTime = r.gateway.loop.GetTime()
	if err := r.selectSnapshot(task); err != nil {
		return err
	}
	// Only a ready gateway knows the format version.
	if !r.gateway.loop.IsVersionActive(codec.Version6) {
		r.request.Hint = nil
	}
	r.ingestRevision = r.gateway.getState().IngestRevision
	if err := r.resolveStart(task); err != nil {
		return err
	}
	if r.request.IsStream {
		r.mode = deliverChunks
	} else if r.isSentInParts {
		return r.readInParts(task)
	}
	return r.readKeys(task)
}

func (r *listReader) readKeys(task *eventloop.Task) error {
	defer r.cancelSegments(0)
	r.account.setMemoryKind(r.selectMemoryKind(classNew))
	if r.request.Hint != nil {
		return r.readMatches(task)
	}
	if err := r.countParts(task); err != nil {
		return err
	}
	if err := r.awaitStart(task); err != nil {
		return err
	}
	for {
		if err := r.checkResponseSize(); err != nil {
			return err
		}
		if r.readCount >= r.targetCount {
			break
		}
		if r.mode != deliverWhole && len(r.keyValues) > 0 {
			if err := r.flush(task, false); err != nil {
				return err
			}
		}
		r.refillSegments()
		readNext := r.readPage
		if len(r.segments) > 0 {
			readNext = r.consumeSegment
		}
		if err := readNext(task); err != nil {
			return err
		}
	}
	r.cacheCounts()
	return r.flush(task, true)
}

func (r *listReader) selectSnapshot(task *eventloop.Task) error {
	g := r.gateway
	if r.snapshot = r.request.Revision; r.isSpeculative() {
		return r.checkCompaction()
	}
	if err := r.resolveErasedSnapshot(task); err != nil {
		return err
	}
	if r.snapshot > 0 && r.snapshot <= g.GetKnownRevision() && g.IsReady() {
		// The pin is not in the future, so only the header needs the sequencer.
		r.fetchHeaderRevision()
		return r.checkCompaction()
	}
	fresh, err := g.awaitRevision(task, r.request.Span)
	if err != nil {
		return err
	}
	if r.headerRevision = fresh.current; r.snapshot <= 0 {
		r.setUnpinnedSnapshot(fresh)
	}
	if r.snapshot > r.headerRevision {
		return ErrFutureRevision
	}
	return r.checkCompaction()
}

func (r *listReader) checkCompaction() error {
	if r.gateway.getState().FindFill(r.request.Span) != nil {
		return errFilling
	}
	if state := r.gateway.getState(); r.snapshot < max(state.CompactRevision, r.gateway.dependencies.Revisions.GetCompactRevision()) ||
		state.IsReplacedRevision(r.request.Span, r.snapshot) {
		return ErrCompacted
	}
	return nil
}

func (r *listReader) getLimit() int64 {
	switch {
	case r.request.IsCountOnly:
		return 0
	case r.request.Limit <= 0:
		return math.MaxInt64
	}
	return r.request.Limit
}

// selectClass returns the admission class of the next page.
func (r *listReader) selectClass() scanClass {
	switch {
	case r.targetCount <= r.gateway.loop.Tuning.Lists.SmallKeyCount && r.readBytes < r.gateway.admission.getReservation(classSmall)/2:
		return classSmall
	case r.targetCount == r.count && r.count <= r.gateway.loop.Tuning.Lists.InitialSegmentKeyCount && !r.isBulk:
		return classShort
	case r.readCount > 0 || r.isBulk:
		return classRunning
	case r.targetCount == r.count:
		// This page ends the list, so it adds no list to those under way.
		return classContinuation
	}
	return r.selectStartClass()
}

// selectMemoryKind returns the kind of memory for the next page, which is of class.
func (r *listReader) selectMemoryKind(class scanClass) memoryKind {
	switch {
	case r.isBulk:
		return memoryBulk
	case class == classSmall && len(r.segments) == 0:
		return memorySmall
	case r.hasPriority && !r.request.IsStream:
		return memoryLong
	case r.targetCount > r.gateway.loop.Tuning.Lists.InitialSegmentKeyCount:
		return memoryGrowing
	}
	return memoryPage
}

func (r *listReader) selectStartClass() scanClass {
	if r.request.Revision > 0 {
		return classContinuation
	}
	return classNew
}

// readPage reads the next keys of the first part. The list must have no segments.
func (r *listReader) readPage(task *eventloop.Task) error {
	first := &r.parts[0]
	limit := min(first.count, r.targetCount-r.readCount)
	result, err := r.scan(task, r.selectClass(), wire.ScanRequest{Span: first.span, Limit: limit})
	switch {
	case err != nil:
		return err
	case len(result.keyValues) > 0:
		if r.isSpeculative() {
			r.decompressInBackground(task, result.keyValues)
		}
		r.addPage(result)
	case result.span.End != first.span.End:
		// The part has been split since it was counted.
		first.span.Start = result.span.End
	default:
		r.gateway.loop.Logger.Error("scan and count disagree", "span", first.span, "revision", r.snapshot, "missing_keys", first.count)
		return fmt.Errorf("%w: span %v has %d fewer keys at revision %d than were counted", ErrUnavailable, first.span, first.count, r.snapshot)
	}
	return nil
}

// scanResult is the answer of one shard.
type scanResult struct {
	// span is the part of the requested span that the shard owns, and count the keys in it.
	span      keyspace.Span
	count     int64
	keyValues []domain.KeyValue
	// size is the decoded size of keyValues, and storedSize their size as the shard sent them.
	size, storedSize int64
	// pageBytes is wire.ScanReply.PageBytes.
	pageBytes int64
	// With a hint, nextKey starts the part of span that keyValues do not cover, if any. splitKeys are wire.ScanReply.SplitKeys.
	nextKey   string
	splitKeys []string
}

// setKeyValues keeps the first of keyValues, and the following ones that fit maxSize.
func (s *scanResult) setKeyValues(keyValues []domain.KeyValue, maxSize int64) {
	s.keyValues, s.size, s.storedSize = keyValues, 0, 0
	for index := range keyValues {
		kv := &keyValues[index]
		keySize := getMemorySize(kv)
		if index > 0 && s.size+keySize > maxSize {
			s.keyValues, s.nextKey = keyValues[:index], kv.Key
			return
		}
		s.size += keySize
		s.storedSize += int64(len(kv.Key) + len(kv.Value))
	}
}

// scan waits for admission and reads from the owner of request.Span.Start. The keys that it
// returns are charged to the account.
func (r *listReader) scan(task *eventloop.Task, class scanClass, request wire.ScanRequest) (scanResult, error) {
	for {
		if result, err := r.tryScan(task, class, request); !errors.Is(err, errReplyDropped) {
			return result, err
		}
	}
}

func (r *listReader) tryScan(task *eventloop.Task, class scanClass, request wire.ScanRequest) (scanResult, error) {
	g := r.gateway
	shard := g.getState().Routing.FindRoute(request.Span.Start).Shard
	if g.admission.exceedsOutageLimit(shard, r.List) {
		return scanResult{}, newShardDownError(request.Span.Start)
	}
	if request.Limit > 0 {
		r.account.setMemoryKind(r.selectMemoryKind(class))
	}
	permit := r.account.newPermit(class, shard, request.Limit > 0)
	defer permit.finish()
	task.Wait(permit.awaitAdmission)
	if err := r.checkCompaction(); err != nil {
		return scanResult{}, err
	}
	if r.readCount == 0 && r.mode == deliverWhole && r.needsUnresponsiveShard() {
		return scanResult{}, errRestart
	}
	result, err := r.callShard(task, permit, request)
	r.account.addBuffered(result.size)
	return result, err
}

// callShard runs an admitted scan. The result fits the permit's reservation or has one key.
func (r *listReader) callShard(task *eventloop.Task, permit *permit, request wire.ScanRequest) (scanResult, error) {
	if request.Limit > 0 {
		request.MaxBytes = r.estimateStoredBytes(permit.reservation)
	}
	request.Revision, request.MinClosed, request.IsPinned, request.KeysOnly = r.snapshot, r.minClosed, r.isPinned(), r.request.IsKeysOnly
	request.PageLimit, request.HasPriority = r.getPageLimit(), r.hasPriority
	r.gateway.cursors.rankList(r.List)
	reply, scanned := r.gateway.dependencies.Shards.Scan(task, request)
	if reply.Status == wire.StatusDeleting {
		return scanResult{}, HiddenRevisionError{reply.PreviousRevision}
	}
	if err := convertStatus(reply.Status, request.Span.Start); err != nil {
		return scanResult{}, err
	}
	permit.recordReply()
	if r.gateway.getState().FindFill(scanned) != nil {
		return scanResult{}, errFilling
	}
	if state := r.gateway.getState(); state.IngestRevision > max(r.ingestRevision, r.snapshot) || r.snapshot < state.GetRecoveryRevision(scanned) {
		return scanResult{}, ErrCompacted
	}
	reply.ConvertDeadlines()
	result := scanResult{span: scanned, count: reply.Count, pageBytes: reply.PageBytes, splitKeys: reply.SplitKeys}
	if reply.HasMore && request.Limit > 0 && r.isFiltered() {
		result.nextKey = reply.GetNextKey()
	}
	// Values may decompress to more than was reserved. The surplus is read again.
	result.setKeyValues(reply.KeyValues, permit.reservation)
	if !permit.canKeepReply(result.size) {
		return scanResult{}, errReplyDropped
	}
	return result, nil
}

// needsUnresponsiveShard reports whether a shard after the first part has stopped answering since
// it was counted. The list then counts again, in order to wait for that shard without memory.
func (r *listReader) needsUnresponsiveShard() bool {
	g, precedingCount := r.gateway, int64(0)
	for _, p := range r.parts {
		if precedingCount >= r.targetCount {
			break
		}
		if precedingCount > 0 && g.admission.isUnresponsive(g.getState().Routing.FindRoute(p.span.Start).Shard) {
			return true
		}
		precedingCount += p.count
	}
	return false
}

func getMemorySize(kv *domain.KeyValue) int64 {
	return int64(etcdwire.GetKeyValueSize(kv)) + keyValueOverhead
}

// estimateStoredBytes returns the stored size of a page that decodes to a little less than size.
func (r *listReader) estimateStoredBytes(size int64) int64 {
	storedFraction := 0.3
	if r.readBytes > 0 {
		storedFraction = 0.9 * float64(r.storedBytes) / float64(r.readBytes)
	}
	return min(max(int64(float64(size)*storedFraction), 1), wire.MaxPageBytes)
}

func (r *listReader) appendPage(result scanResult) {
	page := result.keyValues
	r.readBytes += result.size
	r.storedBytes += result.storedSize
	r.readCount += int64(len(page))
	if len(r.keyValues) == 0 {
		r.keyValues = page
	} else {
		r.keyValues = append(r.keyValues, page...)
	}
}

// addPage appends the next keys of the first part.
func (r *listReader) addPage(result scanResult) {
	r.appendPage(result)
	page := result.keyValues
	first := &r.parts[0]
	first.span.Start = page[len(page)-1].Key + "\x00"
	if first.count -= int64(len(page)); first.count <= 0 {
		r.parts = r.parts[1:]
	}
}

// flush delivers keyValues.
func (r *listReader) flush(task *eventloop.Task, isLast bool) error {
	if r.mode == deliverNothing {
		r.keyValues = nil
		r.account.releaseBuffered()
		return nil
	}
	if r.isSpeculative() {
		task.Wait(func(resolve func()) { r.resumeFlush = resolve })
	}
	if !r.hasSentChunk {
		r.hasLateHeader = r.headerRevision == 0 && r.request.AllowsLateHeader && r.isLatencyCritical() && len(r.keyValues) > 0
		if !r.hasLateHeader {
			if err := r.awaitHeader(task); err != nil {
				return err
			}
		}
	}
	keyValues := r.keyValues
	r.keyValues = nil
	if !r.hasLateHeader {
		r.sendChunk(task, r.newChunk(keyValues, r.headerRevision, isLast))
	} else if err := r.sendBeforeHeader(task, keyValues, isLast); err != nil {
		return err
	}
	if isLast && len(keyValues) > 0 && r.request.Hint == nil {
		r.gateway.cursors.recordResponse(r, keyValues[len(keyValues)-1].Key)
	}
	return nil
}

// sendBeforeHeader sends keyValues, and after the last ones the header.
func (r *listReader) sendBeforeHeader(task *eventloop.Task, keyValues []domain.KeyValue, isLast bool) error {
	if len(keyValues) > 0 {
		r.sendChunk(task, r.newChunk(keyValues, 0, false))
	}
	if !isLast {
		return nil
	}
	err := r.awaitHeader(task)
	if err == nil {
		r.sendChunk(task, r.newChunk(nil, r.headerRevision, true))
	}
	return err
}

func (r *listReader) awaitHeader(task *eventloop.Task) error {
	if r.headerRevision == 0 {
		task.Wait(func(resolve func()) { r.resumeFlush = resolve })
	}
	// The read of headerRevision may have reported a compaction that the view lacks.
	if r.request.Revision > 0 && r.snapshot < r.gateway.dependencies.Revisions.GetCompactRevision() {
		return ErrCompacted
	}
	return nil
}

func (r *listReader) newChunk(keyValues []domain.KeyValue, headerRevision domain.Revision, isLast bool) *Chunk {
	return &Chunk{
		HeaderRevision: headerRevision, KeyValues: keyValues, Count: r.count,
		HasMore: !r.request.IsCountOnly && r.targetCount < r.count, IsLast: isLast, FollowingBytes: max(r.responseBytes-r.getEncodedBytes(), 0),
	}
}
