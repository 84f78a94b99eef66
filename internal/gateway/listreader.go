package gateway

import (
	"fmt"
	"math"

	"github.com/rovana-cloud/kshard/internal/etcdwire"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// smallListKeys is the most keys that a list reads in classSmall.
	smallListKeys = 64
	// keyValueOverhead is the memory of a wire.KeyValue besides its key and value.
	keyValueOverhead = 80
	// An unlimited list is refused early if, after sampleBytes, its extrapolated size exceeds the
	// maximum by estimateMargin. The margin allows for object sizes that vary along the span.
	sampleBytes    = 4 << 20
	estimateMargin = 3
)

// part is a span that one shard owned when the list started.
type part struct {
	span keyspace.Span
	// count is the number of keys in span at the snapshot.
	count int64
}

// listReader reads one snapshot for a List. It counts all parts first, in parallel, and then reads
// them in key order. So a list that includes a dead shard waits with at most its first page, and
// every chunk knows whether it is the last.
type listReader struct {
	*List
	snapshot wire.Revision
	// headerRevision is zero until the sequencer has answered, which then calls resumeFlush.
	headerRevision wire.Revision
	resumeFlush    func()
	// parts are the unread, non-empty parts of the span, in key order.
	parts []part
	// count is the number of keys in the span, and targetCount the number to return.
	count, targetCount int64

	// keyValues are read but not yet sent.
	keyValues []wire.KeyValue
	// readCount, readBytes and storedBytes cover all keys read, sent or not.
	readCount, readBytes, storedBytes int64
}

func (r *listReader) read(task *eventloop.Task) error {
	if err := r.selectSnapshot(task); err != nil {
		return err
	}
	if err := r.countParts(task); err != nil {
		return err
	}
	for r.readCount < r.targetCount {
		if r.request.IsStream && len(r.keyValues) > 0 {
			r.flush(task, false)
		}
		if err := r.readPage(task); err != nil {
			return err
		}
		if err := r.checkResponseSize(); err != nil {
			return err
		}
	}
	r.cacheCounts()
	r.flush(task, true)
	return nil
}

func (r *listReader) selectSnapshot(task *eventloop.Task) (err error) {
	g := r.gateway
	if r.snapshot = r.request.Revision; r.snapshot > 0 && r.snapshot <= g.GetKnownRevision() && g.IsReady() {
		// The pin is not in the future, so only the header needs the sequencer.
		g.dependencies.Revisions.FetchRevision(func(revision wire.Revision) {
			if r.headerRevision = revision; r.resumeFlush != nil {
				r.resumeFlush()
			}
		})
		return r.checkCompaction()
	}
	if r.headerRevision, err = g.awaitRevision(task); err != nil {
		return err
	}
	if r.snapshot <= 0 {
		r.snapshot = r.headerRevision
	}
	if r.snapshot > r.headerRevision {
		return ErrFutureRevision
	}
	return r.checkCompaction()
}

func (r *listReader) checkCompaction() error {
	if r.snapshot < r.gateway.getState().CompactRevision {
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
	case r.targetCount <= smallListKeys && r.readBytes < r.gateway.admission.getReservation(classSmall)/2:
		return classSmall
	case r.readCount > 0:
		return classRunning
	}
	return r.selectStartClass()
}

func (r *listReader) selectStartClass() scanClass {
	if r.request.Revision > 0 {
		return classContinuation
	}
	return classNew
}

// readPage reads the next keys of the first part.
func (r *listReader) readPage(task *eventloop.Task) error {
	first := &r.parts[0]
	limit := min(first.count, r.targetCount-r.readCount)
	reply, scanned, err := r.scan(task, r.selectClass(), wire.ScanRequest{Span: first.span, Limit: limit})
	switch {
	case err != nil:
		return err
	case len(reply.KeyValues) > 0:
		r.addPage(reply.KeyValues)
	case scanned.End != first.span.End:
		// The part has been split since it was counted.
		first.span.Start = scanned.End
	default:
		r.gateway.loop.Logger.Error("scan and count disagree", "span", first.span, "revision", r.snapshot, "missing_keys", first.count)
		return fmt.Errorf("%w: span %v has %d fewer keys at revision %d than were counted", ErrUnavailable, first.span, first.count, r.snapshot)
	}
	return nil
}

// scan waits for admission and reads from the owner of request.Span.Start. The keys that it
// returns are charged to the account.
func (r *listReader) scan(task *eventloop.Task, class scanClass, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span, error) {
	g := r.gateway
	var reservation int64
	if request.Limit > 0 {
		reservation = g.admission.getReservation(class)
		request.MaxBytes = r.estimateStoredBytes(reservation)
	}
	request.Revision, request.KeysOnly = r.snapshot, r.request.IsKeysOnly
	request.IsContinuation = class == classRunning || class == classContinuation
	ticket := r.account.requestScan(class, g.getState().Routing.FindRoute(request.Span.Start).Shard, reservation)
	defer ticket.finish()
	task.Wait(ticket.awaitAdmission)
	if err := r.checkCompaction(); err != nil {
		return nil, keyspace.Span{}, err
	}
	if r.readCount == 0 && !r.request.IsStream && r.needsUnresponsiveShard() {
		return nil, keyspace.Span{}, errRestart
	}
	reply, scanned := g.dependencies.Shards.Scan(task, request)
	if err := convertStatus(reply.Status, request.Span.Start); err != nil {
		return nil, scanned, err
	}
	ticket.recordReply()
	reply.ConvertDeadlines()
	// Values may decompress to more than was reserved. The surplus is read again.
	size := int64(0)
	for index := range reply.KeyValues {
		keySize := getMemorySize(&reply.KeyValues[index])
		if index > 0 && size+keySize > reservation {
			reply.KeyValues = reply.KeyValues[:index]
			break
		}
		size += keySize
	}
	r.account.addBuffered(size)
	return reply, scanned, nil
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

func getMemorySize(kv *wire.KeyValue) int64 {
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

// addPage appends the next keys of the first part.
func (r *listReader) addPage(page []wire.KeyValue) {
	for index := range page {
		r.readBytes += getMemorySize(&page[index])
		r.storedBytes += int64(len(page[index].Key) + len(page[index].Value))
	}
	r.readCount += int64(len(page))
	if len(r.keyValues) == 0 {
		r.keyValues = page
	} else {
		r.keyValues = append(r.keyValues, page...)
	}
	first := &r.parts[0]
	first.span.Start = page[len(page)-1].Key + "\x00"
	if first.count -= int64(len(page)); first.count <= 0 {
		r.parts = r.parts[1:]
	}
}

// checkResponseSize ends a limited list, and refuses an unlimited one, that outgrows a response.
func (r *listReader) checkResponseSize() error {
	if r.request.IsStream || r.readCount == 0 || r.readCount == r.targetCount {
		return nil
	}
	maxBytes := r.gateway.admission.getMaxResponseBytes()
	isFull := r.readBytes+r.gateway.admission.getReservation(classRunning) > maxBytes
	if r.request.Limit > 0 {
		if isFull {
			r.targetCount = r.readCount
		}
		return nil
	}
	estimate := float64(r.readBytes) / float64(r.readCount) * float64(r.count)
	if !isFull && (r.readBytes < sampleBytes || estimate < estimateMargin*float64(maxBytes)) {
		return nil
	}
	return fmt.Errorf("%w: the %d keys of %v take about %.0f MiB and the limit is %d MiB, half of the gateway's list memory; page with a limit or use RangeStream",
		ErrResponseTooLarge, r.count, r.request.Span, estimate/(1<<20), maxBytes>>20)
}

func (r *listReader) flush(task *eventloop.Task, isLast bool) {
	if r.headerRevision == 0 {
		task.Wait(func(resolve func()) { r.resumeFlush = resolve })
	}
	chunk := &Chunk{
		HeaderRevision: r.headerRevision, KeyValues: r.keyValues, Count: r.count,
		HasMore: !r.request.IsCountOnly && r.readCount < r.count, IsLast: isLast,
	}
	r.keyValues = nil
	r.sendChunk(task, chunk)
}
