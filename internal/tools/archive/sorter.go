package archive

import (
	"cmp"
	"container/heap"
	"context"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	// defaultRunBytes is the size of the changes that become one sorted run. maxWriteCount runs are written at once.
	defaultRunBytes, maxWriteCount = 128 << 20, 2
	// A run has at most runBlockCount blocks, of which a merge holds three.
	runBlockCount = 512
	// mergePageBytes is the size at which a page of a merge ends.
	mergePageBytes = 1 << 20
)

// sorter is an external sort that keeps the last change of each key. It serves one goroutine.
type sorter struct {
	key      *encryption.Key
	runBytes int
	// unsorted are the changes of the next run, and byteCount is their size.
	unsorted  []domain.KeyValue
	byteCount int
	// file holds the blocks of all runs, as encoded segments. It is nil until the first run.
	file      *os.File
	fileBytes atomic.Int64
	// runs are in revision order. Their blocks belong to writers until those have finished.
	runs    []*[]*io.SectionReader
	writers *errgroup.Group
	// writeContext ends when a writer fails.
	writeContext context.Context
}

func newSorter(ctx context.Context, key *encryption.Key, runBytes int) *sorter {
	s := &sorter{key: key, runBytes: runBytes}
	s.writers, s.writeContext = errgroup.WithContext(ctx)
	s.writers.SetLimit(maxWriteCount)
	return s
}

func (s *sorter) close() {
	if _ = s.writers.Wait(); s.file != nil { // listSources reports the error.
		_ = s.file.Close()
	}
}

// addChanges must be called in revision order. It retains the values of changes.
func (s *sorter) addChanges(changes []domain.KeyValue) (err error) {
	s.unsorted = append(s.unsorted, changes...)
	if s.byteCount += CountBytes(changes); s.byteCount < s.runBytes {
		return nil
	}
	if s.file == nil {
		if s.file, err = backup.CreateUnlinkedFile(); err != nil {
			return err
		}
	}
	unsorted, run := s.unsorted, new([]*io.SectionReader)
	s.unsorted, s.byteCount, s.runs = make([]domain.KeyValue, 0, len(unsorted)), 0, append(s.runs, run)
	s.writers.Go(func() (err error) {
		*run, err = s.writeRun(sortChanges(unsorted))
		return err
	})
	return context.Cause(s.writeContext)
}

// sortChanges returns the last change of each key, in key order.
func sortChanges(changes []domain.KeyValue) []domain.KeyValue {
	slices.SortFunc(changes, func(a, b domain.KeyValue) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(b.ModRevision, a.ModRevision))
	})
	return slices.CompactFunc(changes, func(a, b domain.KeyValue) bool { return a.Key == b.Key })
}

// writeRun is safe for concurrent use.
func (s *sorter) writeRun(sorted []domain.KeyValue) ([]*io.SectionReader, error) {
	var pages [][]domain.KeyValue
	for len(sorted) > 0 {
		count := CountPrefix(sorted, s.runBytes/runBlockCount)
		pages, sorted = append(pages, sorted[:count]), sorted[count:]
	}
	blocks := make([]*io.SectionReader, len(pages))
	var encoders errgroup.Group
	encoders.SetLimit(maxCodingCount)
	for index, page := range pages {
		encoders.Go(func() error {
			data, err := encodeSegment(&Segment{Changes: page}, s.key)
			if err == nil {
				offset := s.fileBytes.Add(int64(len(data))) - int64(len(data))
				blocks[index] = io.NewSectionReader(s.file, offset, int64(len(data)))
				_, err = s.file.WriteAt(data, offset)
			}
			return err
		})
	}
	return blocks, encoders.Wait()
}

// CountPrefix returns the length of the shortest non-empty prefix of versions that has byteCount bytes, or else of all.
func CountPrefix(versions []domain.KeyValue, byteCount int) (count int) {
	for ; count < len(versions) && (byteCount > 0 || count == 0); count++ {
		byteCount -= GetByteCount(&versions[count])
	}
	return count
}

// listSources ends the input, and returns the runs, oldest first.
func (s *sorter) listSources() (sources []paging.Pages, err error) {
	remainder := sortChanges(s.unsorted)
	if err := s.writers.Wait(); err != nil {
		return nil, err
	}
	for _, run := range s.runs {
		sources = append(sources, func(yield func([]domain.KeyValue, error) bool) {
			for _, block := range *run {
				if !yield(s.readBlock(block)) {
					return
				}
			}
		})
	}
	return append(sources, func(yield func([]domain.KeyValue, error) bool) { yield(remainder, nil) }), nil
}

func (s *sorter) readBlock(block *io.SectionReader) ([]domain.KeyValue, error) {
	data := make([]byte, block.Size())
	if _, err := block.ReadAt(data, 0); err != nil {
		return nil, err
	}
	segment, err := decodeSegment(data, s.key)
	if err != nil {
		return nil, err
	}
	return segment.Changes, nil
}

// mergeCursor is the unread part of a source. A source with a higher rank has later changes.
type mergeCursor struct {
	readPage func() ([]domain.KeyValue, error, bool)
	page     []domain.KeyValue
	rank     int
}

// fillPage leaves page empty only at the end of the source.
func (c *mergeCursor) fillPage() (err error) {
	for hasMore := true; len(c.page) == 0 && hasMore && err == nil; {
		c.page, err, hasMore = c.readPage()
	}
	return err
}

type mergeHeap []*mergeCursor

func (h mergeHeap) Len() int      { return len(h) }
func (h mergeHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h mergeHeap) Less(a, b int) bool {
	order := strings.Compare(h[a].page[0].Key, h[b].page[0].Key)
	return order < 0 || (order == 0 && h[a].rank > h[b].rank)
}
func (h *mergeHeap) Push(cursor any) { *h = append(*h, cursor.(*mergeCursor)) }
func (h *mergeHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// mergeSources yields each key's version from the last of sources that has it, in key order, unless that is a tombstone.
// Each source runs in its own goroutine.
func mergeSources(ctx context.Context, sources []paging.Pages) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		var cursors mergeHeap
		for rank, source := range sources {
			readPage, stop := iter.Pull2(paging.PrefetchPages(ctx, func(context.Context) paging.Pages { return source }))
			defer stop()
			cursor := &mergeCursor{readPage: readPage, rank: rank}
			if err := cursor.fillPage(); err != nil {
				yield(nil, err)
				return
			} else if len(cursor.page) > 0 {
				heap.Push(&cursors, cursor)
			}
		}
		var page []domain.KeyValue
		var err error
		for lastKey := ""; len(cursors) > 0; page = make([]domain.KeyValue, 0, len(page)) {
			for byteCount := 0; len(cursors) > 0 && byteCount < mergePageBytes && err == nil; {
				cursor := cursors[0]
				if version := &cursor.page[0]; version.Key != lastKey {
					if lastKey = version.Key; version.IsLive() {
						page, byteCount = append(page, *version), byteCount+GetByteCount(version)
					}
				}
				cursor.page = cursor.page[1:]
				if err = cursor.fillPage(); len(cursor.page) == 0 {
					heap.Pop(&cursors)
				} else {
					heap.Fix(&cursors, 0)
				}
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}
