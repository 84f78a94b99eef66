package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/history"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// fetchPage sends one Range or RangeStream and validates the response.
func (r *runner) fetchPage(ctx context.Context, store *store, bounds keyRange, request etcdconn.RangeRequest, isStream bool) (*checker.Page, []history.Claim, error) {
	request.Key, request.End = bounds.key, bounds.end
	page := &checker.Page{Span: bounds.Span, Limit: request.Limit, PinnedRevision: request.Revision}
	if request.Revision == 0 {
		page.Floor = store.cluster.floor.Load()
	}
	// Growing the slice would stall the other connections of a worker.
	page.Objects = make([]checker.Object, 0, min(int64(bounds.CountSlots()), cmp.Or(request.Limit, math.MaxInt64)))
	var invalid error
	visit := func(pair etcdconn.KeyValue) {
		object, isValid := r.collector.ValidateObject(bounds.Span, &pair, request.KeysOnly)
		if page.Objects = append(page.Objects, object); !isValid {
			invalid = errInvalidResponse
		}
	}
	done, sendTime := make(chan error, 1), r.getTime()
	call := etcdconn.Call{Method: etcdconn.MethodRange, Request: request.Append(nil), Deadline: time.Now().Add(r.config.ListTimeout),
		OnFields: func(fields []byte) {
			if err := r.checkDecoding(store, page.Response.Merge(fields, visit)); err != nil {
				invalid = err
			}
		},
		OnDone: func(_ []byte, err error) { done <- err }}
	if isStream {
		call.Method = etcdconn.MethodRangeStream
	}
	defer context.AfterFunc(ctx, store.client.Start(call).Cancel)()
	if err := errors.Join(<-done, invalid); err != nil {
		return nil, nil, err
	}
	claims := r.collector.ValidatePage(page)
	if claims == nil {
		return nil, nil, errInvalidResponse
	}
	if request.Revision == 0 { // The floor already includes a pinned revision, which is not current.
		store.cluster.observeHeader(sendTime, page.GetRevision())
	}
	return page, claims, nil
}

// recordPage records the page's objects that this process owns, and its claims.
func (r *runner) recordPage(kind history.Kind, page *checker.Page, claims []history.Claim) {
	for _, object := range page.Objects {
		if r.isOwned(object.Slot) {
			r.recorder.AddRecord(history.Record{Kind: kind, Slot: object.Slot, Revision: page.GetRevision(),
				ModRevision: object.ModRevision, ObservedID: object.WriteID})
			r.learnState(object.Slot, object.ModRevision, 0)
		}
	}
	for _, claim := range claims {
		r.recorder.AddClaim(claim)
	}
}

func (r *runner) recordExpiry(store *store, bounds keyRange, revision int64) {
	if r.config.OnExpiry != nil {
		r.config.OnExpiry(revision)
	}
	r.recorder.AddClaim(history.Claim{Kind: history.ExpiredClaim, Start: bounds.Start, End: bounds.End,
		From: revision, Revision: store.cluster.compactRevision.Load(), Count: int64(store.cluster.ages.getMaxAgeAbove(revision, r.getTime()))})
}

// ListResult describes one complete list.
type ListResult struct {
	Revision    int64   `json:"revision"`
	ObjectCount int     `json:"objects"`
	PageCount   int     `json:"pages"`
	Seconds     float64 `json:"seconds"`
	FirstPageMS float64 `json:"first_page_ms"`
	// LastPageMS ignores a final partial page, so that it is comparable with FirstPageMS.
	LastPageMS float64 `json:"last_page_ms"`
}

// listRange lists bounds at one revision, and accounts for it as an operation of kind.
func (r *runner) listRange(ctx context.Context, kind operation, store *store, bounds keyRange, intended time.Duration) (ListResult, error) {
	result, err := r.listPages(ctx, kind, store, bounds)
	if err == nil || ctx.Err() == nil {
		r.statistics.recordOperation(kind, bounds.Type, intended, r.getTime(), err)
	}
	result.Seconds = (r.getTime() - intended).Seconds()
	return result, err
}

func (r *runner) listPages(ctx context.Context, kind operation, store *store, bounds keyRange) (result ListResult, err error) {
	request := etcdconn.RangeRequest{Limit: int64(r.config.PageSize)}
	if kind == operationFullList && r.config.FullListPageSize > 0 {
		request.Limit = int64(r.config.FullListPageSize)
	}
	isStream := (r.config.RangeStream || (r.config.StreamsRelists && kind == operationRelist)) && bounds.end != nil
	if isStream {
		request.Limit = 0
	}
	// Recording a page is no work of a client, so it overlaps the next request.
	var recorders sync.WaitGroup
	defer recorders.Wait()
	for {
		var page *checker.Page
		var claims []history.Claim
		start := r.getTime()
		fetch := func() (err error) {
			page, claims, err = r.fetchPage(ctx, store, bounds, request, isStream)
			return err
		}
		if isStream { // clientv3 does not retry RangeStream
			err = fetch()
		} else {
			err = retryTransient(ctx, r.config.RequestTimeout, fetch)
		}
		if err != nil {
			if request.Revision != 0 && isCompacted(err) {
				r.recordExpiry(store, bounds, request.Revision)
			}
			return result, err
		}
		end := r.getTime()
		recorders.Wait()
		recorders.Go(func() { r.recordPage(history.Read, page, claims) })
		if kind == operationFullList {
			r.statistics.recordOperation(operationPage, bounds.Type, start, end, nil)
		}
		result.Revision = page.GetRevision()
		if result.PageCount == 0 || len(page.Objects) == int(request.Limit) {
			result.LastPageMS = metrics.ConvertToMilliseconds(end - start)
		}
		result.ObjectCount += len(page.Objects)
		if result.PageCount++; result.PageCount == 1 {
			result.FirstPageMS = result.LastPageMS
		}
		if !page.Response.More {
			return result, nil
		}
		last := page.Objects[len(page.Objects)-1].Slot
		bounds.Start, bounds.key = last+1, append(bounds.Type.AppendKey(nil, last), 0)
		if request.Revision = result.Revision; bounds.Start == bounds.End {
			r.collector.Report(checker.RuleWrongCount, "a page at revision %d counts keys after %s, the last key of its range", result.Revision, bounds.key)
			return result, errInvalidResponse
		}
	}
}

// countRange sends kube-apiserver's count poll.
func (r *runner) countRange(ctx context.Context, store *store, bounds keyRange, intended time.Duration) {
	floor := store.cluster.floor.Load()
	err := retryTransient(ctx, r.config.RequestTimeout, func() error {
		response, err := r.invokeRange(store, etcdconn.RangeRequest{Key: bounds.key, End: bounds.end, CountOnly: true})
		if err == nil {
			r.recorder.AddClaim(history.Claim{Kind: history.CountClaim, Start: bounds.Start, End: bounds.End,
				Revision: response.Revision, Floor: floor, Count: response.Count})
			store.cluster.observeHeader(intended, response.Revision)
		}
		return err
	})
	r.statistics.recordOperation(operationCount, bounds.Type, intended, r.getTime(), err)
}

// readSnapshot reads every selected key as a Baseline or Readback record, and returns the
// number of objects. It uses small unpinned ranges, so that it neither expires nor makes
// the server count a whole type for each page.
func (r *runner) readSnapshot(ctx context.Context, kind history.Kind) (int64, error) {
	const chunkBytes, maxChunkSlots, concurrency = 4 << 20, 2000, 16
	var objectCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	lastLog := time.Now()
	for index, chunk := range r.splitScopes(uint32(min(maxChunkSlots, chunkBytes/r.config.Dataset.ValueSize))) {
		if time.Since(lastLog) > progressInterval {
			lastLog = time.Now()
			r.logf("read %d objects", objectCount.Load())
		}
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := retryTransient(ctx, r.config.DrainTimeout, func() error {
				request := etcdconn.RangeRequest{KeysOnly: r.config.KeysOnlySnapshots}
				page, claims, err := r.fetchPage(ctx, r.getStore(chunk.Type, uint32(index)), chunk, request, false)
				if err == nil {
					objectCount.Add(int64(len(page.Objects)))
					r.recordSnapshotPage(kind, page, claims)
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("list from %s: %w", chunk.key, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return objectCount.Load(), err
}

func (r *runner) recordSnapshotPage(kind history.Kind, page *checker.Page, claims []history.Claim) {
	if kind == history.Baseline {
		r.recordPage(kind, page, nil)
		return
	}
	r.recordPage(kind, page, claims)
	objects, now := page.Objects, int64(r.getTime())
	for slot := page.Span.Start; slot < page.Span.End; slot++ {
		if len(objects) > 0 && objects[0].Slot == slot {
			objects = objects[1:]
		} else if r.isOwned(slot) {
			r.recorder.AddRecord(history.Record{Kind: kind, Slot: slot, Revision: page.GetRevision(), Time: now})
		}
	}
}
