package transfer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

type pages = backup.Pages

// Totals counts objects and the size of their keys and values.
type Totals struct {
	ObjectCount, ByteCount int64
}

func (t *Totals) addPage(page []domain.KeyValue) {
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

// pageOpener starts a sequence, which ends early once its context does.
type pageOpener = func(context.Context) pages

// prefetchPages runs a sequence in its own goroutine, slightly ahead of the consumer.
func prefetchPages(ctx context.Context, open pageOpener) pages {
	return prefetchSections(ctx, 1, func(_ context.Context, yield func(pageOpener) bool) { yield(open) })
}

// prefetchSections concatenates the sequences that listSections yields.
// Up to concurrency of them run at once, each at most two pages ahead of the consumer.
func prefetchSections(ctx context.Context, concurrency int, listSections func(context.Context, func(pageOpener) bool)) pages {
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
			for open := range func(yield func(pageOpener) bool) { listSections(ctx, yield) } {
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

// observePages passes each page to observe before the consumer receives it.
func observePages(source pages, observe func([]domain.KeyValue)) pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if observe(page); !yield(page, err) {
				return
			}
		}
	}
}

// reportPages adds the pages of source to totals, and reports progress. It fails once ctx has ended.
func reportPages(ctx context.Context, source pages, totals *Totals, reporter Reporter, step string) pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if err = cmp.Or(err, context.Cause(ctx)); err == nil {
				totals.addPage(page)
				reporter.ReportProgress(step, *totals)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// VerifyFile reads the whole file.
func VerifyFile(ctx context.Context, file *backup.File, reporter Reporter) (Result, error) {
	totals, err := countPages(ctx, file.ReadPages(backup.StoredValues), reporter, "checking")
	return Result{Totals: totals, Revision: file.Manifest.Revision}, err
}

// countPages reads all of source, and reports progress.
func countPages(ctx context.Context, source pages, reporter Reporter, step string) (Totals, error) {
	return visitPages(ctx, source, 1, reporter, step, func(context.Context, []domain.KeyValue) error { return nil })
}

// visitPages calls visit for each page, with up to concurrency calls at once, and reports progress.
func visitPages(ctx context.Context, source pages, concurrency int, reporter Reporter, step string,
	visit func(context.Context, []domain.KeyValue) error,
) (totals Totals, err error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for page, err := range source {
		if err != nil || groupContext.Err() != nil {
			group.Go(func() error { return err })
			break
		}
		totals.addPage(page)
		group.Go(func() error { return visit(groupContext, page) })
		reporter.ReportProgress(step, totals)
	}
	if err := group.Wait(); err != nil {
		return totals, err
	}
	return totals, context.Cause(ctx)
}

// pacePages limits source to maxByteRate bytes of keys and values per second, unless that is zero.
func pacePages(ctx context.Context, source pages, maxByteRate float64) pages {
	if maxByteRate == 0 {
		return source
	}
	const burstSeconds = 0.1
	startTime, bucket := time.Now(), flowcontrol.TokenBucket{Capacity: maxByteRate * burstSeconds}
	return observePages(source, func(page []domain.KeyValue) {
		var totals Totals
		totals.addPage(page)
		bucket.Refill(time.Since(startTime), maxByteRate)
		bucket.Take(float64(totals.ByteCount))
		_ = backoff.Sleep(ctx, bucket.GetDelay(maxByteRate)) // source reports the end of ctx.
	})
}
