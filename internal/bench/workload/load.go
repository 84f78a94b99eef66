package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

const (
	preloadWriteID   = 1
	progressInterval = 5 * time.Second
)

// LoadReport is the outcome of Load.
type LoadReport struct {
	CreatedCount int64 `json:"created"`
	// ExistingCount is the number of objects that an earlier load or run had created.
	ExistingCount int64   `json:"existing"`
	Seconds       float64 `json:"seconds"`
	// Completion has the times from the start until each range of 128 slots was full.
	Completion metrics.Latency `json:"completion"`
}

type loader struct {
	*session
	createdCount, existingCount atomic.Int64
	completion                  metrics.Histogram
}

// Load creates this process's share of the dataset's objects. It never overwrites, and
// skips ranges that are already full, so it can resume an interrupted load.
func Load(ctx context.Context, config Config) (*LoadReport, error) {
	session, err := newSession(ctx, config, config.LoadTTL)
	if err != nil {
		return nil, err
	}
	defer session.pool.Close()
	l := &loader{session: session}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(config.LoadConcurrency)
	defer context.AfterFunc(ctx, session.pool.Close)()
	lastLog := time.Now()
	chunks := l.splitScopes(128)
	for index := config.ProcessIndex; index < len(chunks) && groupCtx.Err() == nil; index += config.ProcessCount {
		group.Go(func() error {
			defer func() { l.completion.Record(l.getTime()) }()
			return l.loadChunk(groupCtx, chunks[index])
		})
		if time.Since(lastLog) > progressInterval {
			lastLog = time.Now()
			l.logf("%d%%: created %d objects, found %d", 100*index/len(chunks), l.createdCount.Load(), l.existingCount.Load())
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &LoadReport{l.createdCount.Load(), l.existingCount.Load(), l.getTime().Seconds(), l.completion.Summarize()}, ctx.Err()
}

func (l *loader) loadChunk(ctx context.Context, chunk keyRange) error {
	store := l.getStore(chunk.Type, uint32(dataset.Mix(uint64(chunk.Start))))
	var slots []uint32
	for slot := chunk.Start; slot < chunk.End; slot++ {
		if chunk.Type.IsPreloaded(slot) {
			slots = append(slots, slot)
		}
	}
	var existing etcdconn.RangeResponse
	err := retryTransient(ctx, l.config.DrainTimeout, func() (err error) {
		existing, err = l.invokeRange(store, etcdconn.RangeRequest{Key: chunk.key, End: chunk.end, CountOnly: true})
		return err
	})
	if err != nil {
		return fmt.Errorf("count from %s: %w", chunk.key, err)
	}
	if existing.Count >= int64(len(slots)) {
		l.existingCount.Add(existing.Count)
		return nil
	}
	var request etcdconn.TxnRequest
	for _, slot := range slots {
		request.Key = chunk.Type.AppendKey(request.Key[:0], slot)
		request.Value = l.data.AppendValue(request.Value[:0], dataset.Stamp{Slot: slot, WriteID: preloadWriteID})
		if err := retryTransient(ctx, l.config.DrainTimeout, func() error { return l.createObject(store, request) }); err != nil {
			return fmt.Errorf("create %s: %w", request.Key, err)
		}
	}
	return nil
}

func (l *loader) createObject(store *store, request etcdconn.TxnRequest) error {
	if store.leases != nil {
		granted, err := store.leases.waitForLease()
		if err != nil {
			return err
		}
		request.Lease = granted.id
	}
	message, err := store.client.Invoke(etcdconn.MethodTxn, request.Append(make([]byte, 0, len(request.Value)+512)), l.config.RequestTimeout)
	if err != nil {
		return err
	}
	response, err := etcdconn.DecodeTxn(message)
	if response.Succeeded {
		l.createdCount.Add(1)
	} else {
		l.existingCount.Add(1)
	}
	return err
}
