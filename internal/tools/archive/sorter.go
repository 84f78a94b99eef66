package archive

import (
	"bytes"
	"container/heap"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// defaultRunBytes bounds the changes that a sorter keeps in memory. A merge holds one of runBlockCount blocks of each run.
const defaultRunBytes, runBlockCount = 256 << 20, 256

// pageSource returns the next page in key order, and nil after the last one.
type pageSource func() ([]domain.KeyValue, error)

// sorter is an external sort that keeps the last change of each key.
type sorter struct {
	key      *encryption.Key
	runBytes int
	latest   map[string]domain.KeyValue
	// byteCount is the size of latest.
	byteCount int
	// file holds the runs, oldest first, as sequences of encoded segments. It is nil until the first one.
	file      *os.File
	fileBytes int64
	runs      [][]*io.SectionReader
}

func (s *sorter) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}

// addChanges must be called in revision order. It retains no memory of changes.
func (s *sorter) addChanges(changes []domain.KeyValue) error {
	if s.latest == nil {
		s.latest = map[string]domain.KeyValue{}
	}
	for _, change := range changes {
		if previous, isKnown := s.latest[change.Key]; isKnown {
			s.byteCount, change.Key = s.byteCount-GetByteCount(&previous), previous.Key
		} else {
			change.Key = strings.Clone(change.Key)
		}
		change.Value = bytes.Clone(change.Value)
		s.latest[change.Key], s.byteCount = change, s.byteCount+GetByteCount(&change)
	}
	if s.byteCount < s.runBytes {
		return nil
	}
	return s.writeRun()
}

// takeSortedChanges converts the values to the stored form, which a base has.
func (s *sorter) takeSortedChanges() []domain.KeyValue {
	const chunkLength = 4096
	sorted := slices.SortedFunc(maps.Values(s.latest), func(a, b domain.KeyValue) int { return strings.Compare(a.Key, b.Key) })
	s.latest, s.byteCount = nil, 0
	var encoders sync.WaitGroup
	for chunk := range slices.Chunk(sorted, chunkLength) {
		encoders.Go(func() { paging.EncodeValues(chunk) })
	}
	encoders.Wait()
	return sorted
}

func (s *sorter) writeRun() (err error) {
	if s.file == nil {
		if s.file, err = backup.CreateUnlinkedFile(); err != nil {
			return err
		}
	}
	var blocks []*[]byte
	var encoders errgroup.Group
	for rest := s.takeSortedChanges(); len(rest) > 0; {
		count := CountPrefix(rest, s.runBytes/runBlockCount)
		block, segment := new([]byte), &Segment{Changes: rest[:count]}
		blocks, rest = append(blocks, block), rest[count:]
		encoders.Go(func() (err error) {
			*block, err = encodeSegment(segment, s.key)
			return err
		})
	}
	if err := encoders.Wait(); err != nil {
		return err
	}
	var run []*io.SectionReader
	for _, block := range blocks {
		if _, err := s.file.Write(*block); err != nil {
			return err
		}
		run, s.fileBytes = append(run, io.NewSectionReader(s.file, s.fileBytes, int64(len(*block)))), s.fileBytes+int64(len(*block))
	}
	s.runs = append(s.runs, run)
	return nil
}

// CountPrefix returns the length of the shortest non-empty prefix of versions that has byteCount bytes, or else of all.
func CountPrefix(versions []domain.KeyValue, byteCount int) (count int) {
	for ; count < len(versions) && (byteCount > 0 || count == 0); count++ {
		byteCount -= GetByteCount(&versions[count])
	}
	return count
}

// listSources ends the input, and returns the runs, oldest first.
func (s *sorter) listSources() (sources []pageSource) {
	for _, run := range s.runs {
		sources = append(sources, func() ([]domain.KeyValue, error) {
			if len(run) == 0 {
				return nil, nil
			}
			data := make([]byte, run[0].Size())
			if _, err := run[0].ReadAt(data, 0); err != nil {
				return nil, err
			}
			run = run[1:]
			segment, err := decodeSegment(data, s.key)
			if err != nil {
				return nil, err
			}
			return segment.Changes, nil
		})
	}
	remainder := s.takeSortedChanges()
	return append(sources, func() (page []domain.KeyValue, _ error) {
		page, remainder = remainder, nil
		return page, nil
	})
}

// mergeCursor is the unread part of a source. A source with a higher rank has later changes.
type mergeCursor struct {
	source pageSource
	page   []domain.KeyValue
	rank   int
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

// mergeSources passes each key's version from the last of sources that has it to visit, in key order, unless that is a tombstone.
func mergeSources(sources []pageSource, visit func(domain.KeyValue) error) (err error) {
	var cursors mergeHeap
	for rank, source := range sources {
		page, err := source()
		if err != nil {
			return err
		} else if len(page) > 0 {
			heap.Push(&cursors, &mergeCursor{source, page, rank})
		}
	}
	for lastKey := ""; len(cursors) > 0; {
		cursor := cursors[0]
		if version := cursor.page[0]; version.Key != lastKey {
			if lastKey = version.Key; version.IsLive() {
				err = visit(version)
			}
		}
		if cursor.page = cursor.page[1:]; len(cursor.page) == 0 && err == nil {
			cursor.page, err = cursor.source()
		}
		if err != nil {
			return err
		} else if len(cursor.page) == 0 {
			heap.Pop(&cursors)
		} else {
			heap.Fix(&cursors, 0)
		}
	}
	return nil
}
