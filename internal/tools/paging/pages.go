// Package paging has the sequences of objects that backups, restores and imports pass to each other, and their progress.
//
// In all tools, the Deadline of a domain.KeyValue is its remaining TTL, and its Value is as clients see it, unless a
// function says that it has StoredValues.
package paging

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// Pages is a snapshot, in ascending key order unless its source says otherwise. A page may be empty,
// and an error is the last element.
type Pages = iter.Seq2[[]domain.KeyValue, error]

// ObjectOverheadBytes is the weight of an object besides its value, which may be unknown.
const ObjectOverheadBytes = 512

// Totals counts objects and the size of their keys and values.
type Totals struct {
	ObjectCount, ByteCount int64
}

// AddPage counts page.
func (t *Totals) AddPage(page []domain.KeyValue) {
	t.ObjectCount += int64(len(page))
	for index := range page {
		t.ByteCount += int64(len(page[index].Key) + len(page[index].Value))
	}
}

// Reporter receives the progress of a command, one call at a time.
type Reporter interface {
	// ReportProgress is called frequently with the work done so far in a step.
	ReportProgress(step string, totals Totals)
	// ReportMessage is called for an event that the operator must see.
	ReportMessage(format string, arguments ...any)
}

// Result describes a finished command.
type Result struct {
	Totals
	// Revision is that of the source at which the objects were read.
	Revision domain.Revision
}

// Opener starts a sequence, which ends early once its context does.
type Opener = func(context.Context) Pages

// PrefetchPages runs a sequence in its own goroutine, slightly ahead of the consumer.
func PrefetchPages(ctx context.Context, open Opener) Pages {
	return PrefetchSections(ctx, 1, func(_ context.Context, yield func(Opener) bool) { yield(open) })
}

// PrefetchSections concatenates the sequences that listSections yields.
// Up to concurrency of them run at once, each at most two pages ahead of the consumer.
func PrefetchSections(ctx context.Context, concurrency int, listSections func(context.Context, func(Opener) bool)) Pages {
	type element struct {
		page []domain.KeyValue
		err  error
	}
	return func(yield func([]domain.KeyValue, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		started, stopped := make(chan chan element, concurrency-1), make(chan struct{})
		var producers sync.WaitGroup
		defer producers.Wait()
		defer close(stopped)
		defer cancel()
		producers.Go(func() {
			defer close(started)
			for open := range func(yield func(Opener) bool) { listSections(ctx, yield) } {
				elements := make(chan element, 1)
				if !sendUnlessStopped(started, elements, stopped) {
					return
				}
				producers.Go(func() {
					defer close(elements)
					for page, err := range open(ctx) {
						if !sendUnlessStopped(elements, element{page, err}, stopped) {
							return
						}
					}
				})
			}
		})
		for elements := range started {
			for next := range elements {
				if !yield(next.page, next.err) || next.err != nil {
					return
				}
			}
		}
	}
}

func sendUnlessStopped[T any](channel chan<- T, value T, stopped <-chan struct{}) bool {
	select {
	case channel <- value:
		return true
	case <-stopped:
		return false
	}
}

// ObservePages passes each page to observe before the consumer receives it.
func ObservePages(source Pages, observe func([]domain.KeyValue)) Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if observe(page); !yield(page, err) {
				return
			}
		}
	}
}

// ReportPages adds the pages of source to totals, and reports progress. It fails once ctx has ended.
func ReportPages(ctx context.Context, source Pages, totals *Totals, reporter Reporter, step string) Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if err = cmp.Or(err, context.Cause(ctx)); err == nil {
				totals.AddPage(page)
				reporter.ReportProgress(step, *totals)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// CountPages reads all of source, and reports progress.
func CountPages(ctx context.Context, source Pages, reporter Reporter, step string) (Totals, error) {
	return VisitPages(ctx, source, 1, reporter, step, func(context.Context, []domain.KeyValue) error { return nil })
}

// VisitPages calls visit for each page, with up to concurrency calls at once, and reports progress.
func VisitPages(ctx context.Context, source Pages, concurrency int, reporter Reporter, step string,
	visit func(context.Context, []domain.KeyValue) error,
) (totals Totals, err error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for page, err := range source {
		if err != nil || groupContext.Err() != nil {
			group.Go(func() error { return err })
			break
		}
		totals.AddPage(page)
		group.Go(func() error { return visit(groupContext, page) })
		reporter.ReportProgress(step, totals)
	}
	if err := group.Wait(); err != nil {
		return totals, err
	}
	return totals, context.Cause(ctx)
}

// PacePages limits source to maxByteRate bytes of keys and values per second, unless that is zero.
func PacePages(ctx context.Context, source Pages, maxByteRate float64) Pages {
	if maxByteRate == 0 {
		return source
	}
	const burstSeconds = 0.1
	startTime, bucket := time.Now(), flowcontrol.TokenBucket{Capacity: maxByteRate * burstSeconds}
	return ObservePages(source, func(page []domain.KeyValue) {
		var totals Totals
		totals.AddPage(page)
		bucket.Refill(time.Since(startTime), maxByteRate)
		bucket.Take(float64(totals.ByteCount))
		_ = backoff.Sleep(ctx, bucket.GetDelay(maxByteRate)) // source reports the end of ctx.
	})
}

// DecodePages converts the values of source from their stored form.
func DecodePages(source Pages) Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if err == nil {
				err = DecodeValues(page)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// PrefetchObjects decodes the values of a sequence, ahead of the consumer.
func PrefetchObjects(ctx context.Context, open func(context.Context) Pages) Pages {
	return PrefetchPages(ctx, func(ctx context.Context) Pages { return DecodePages(PrefetchPages(ctx, open)) })
}
