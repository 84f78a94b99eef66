package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// File is an open backup. It can be read repeatedly, also after its path has been replaced.
type File struct {
	Manifest backup.Manifest
	file     *os.File
	// positions holds the pages that the last readPages has yielded.
	positions []backup.Position
}

// OpenFile opens a backup and reads its manifest.
func OpenFile(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	reader, err := f.newReader()
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	f.Manifest = reader.Manifest
	return f, nil
}

// Close closes the file.
func (f *File) Close() { _ = f.file.Close() }

func (f *File) newReader() (*backup.Reader, error) {
	return backup.NewReader(io.NewSectionReader(f.file, 0, math.MaxInt64))
}

func (f *File) readPages() pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		reader, err := f.newReader()
		for f.positions = nil; err == nil; {
			var page []domain.KeyValue
			if page, err = reader.ReadObjects(); err != nil {
				break
			}
			if f.positions = append(f.positions, reader.GetPosition()); !yield(page, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, fmt.Errorf("%q: %w", f.file.Name(), err))
		}
	}
}

// interleavePages yields the pages of a finished readPages again, in turn from maxCallCount sections
// of the file. In key order, all concurrent calls would wait for one shard.
func (f *File) interleavePages() pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		sectionLength := (len(f.positions) + maxCallCount - 1) / maxCallCount
		for first := range sectionLength {
			for index := first; index < len(f.positions); index += sectionLength {
				page, err := backup.RereadObjects(f.file, f.positions[index])
				if err != nil {
					err = fmt.Errorf("%q: %w", f.file.Name(), err)
				}
				if !yield(page, err) || err != nil {
					return
				}
			}
		}
	}
}

// Verify reads the whole file.
func (f *File) Verify(ctx context.Context, reporter Reporter) (Result, error) {
	totals, err := countPages(ctx, f.readPages(), reporter, "checking")
	return Result{Totals: totals, Revision: f.Manifest.Revision}, err
}
