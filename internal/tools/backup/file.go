package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// File is an open backup. It can be read repeatedly, also after its path has been replaced.
type File struct {
	Manifest Manifest
	// name identifies the backup in errors.
	name      string
	file      *os.File
	plaintext *io.SectionReader
	version   uint32
	// positions holds the pages that the last ReadPages has yielded.
	positions []Position
}

// OpenFile opens a backup and reads its manifest.
func OpenFile(path string, key *encryption.Key) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return newFile(path, file, key)
}

// OpenObject is OpenFile for the object at the location of store. It copies a remote one, since a restore reads it several times.
func OpenObject(ctx context.Context, store objectstore.Store, key *encryption.Key) (*File, error) {
	if path, isLocal := objectstore.GetLocalPath(store); isLocal {
		return OpenFile(path, key)
	}
	object, err := store.OpenObject(ctx, "")
	if err != nil {
		return nil, err
	}
	defer func() { _ = object.Close() }()
	return CopyToTemporaryFile(store.String(), object, key)
}

// CopyToTemporaryFile returns the backup in input.
func CopyToTemporaryFile(name string, input io.Reader, key *encryption.Key) (*File, error) {
	return CreateTemporaryFile(name, key, func(output io.Writer) error {
		_, err := io.Copy(output, input)
		return err
	})
}

// CreateUnlinkedFile returns a temporary file without a path, whose space is freed when the process ends.
func CreateUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "kshard-backup-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a directory with space for the backup", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// CreateTemporaryFile returns the backup that produce writes to an unlinked file.
func CreateTemporaryFile(name string, key *encryption.Key, produce func(io.Writer) error) (*File, error) {
	file, err := CreateUnlinkedFile()
	if err != nil {
		return nil, err
	}
	if err := produce(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return newFile(name, file, key)
}

func newFile(name string, file *os.File, key *encryption.Key) (*File, error) {
	f := &File{name: name, file: file}
	var reader *Reader
	info, err := file.Stat()
	if err == nil {
		f.plaintext, err = key.DecryptAt(io.NewSectionReader(file, 0, info.Size()))
	}
	if err == nil {
		reader, err = f.newReader(paging.StoredValues)
	}
	if err != nil {
		f.Close()
		return nil, f.wrapError(err)
	}
	f.Manifest, f.version = reader.Manifest, reader.version
	return f, nil
}

// Close closes the file.
func (f *File) Close() { _ = f.file.Close() }

func (f *File) wrapError(err error) error { return fmt.Errorf("%q: %w", f.name, err) }

func (f *File) newReader(form paging.ValueForm) (*Reader, error) {
	return NewReader(io.NewSectionReader(f.plaintext, 0, f.plaintext.Size()), form)
}

// ReadPages yields all objects. It ends without an error only if the whole file is intact.
func (f *File) ReadPages(form paging.ValueForm) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		reader, err := f.newReader(form)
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
			yield(nil, f.wrapError(err))
		}
	}
}

// GetPosition returns the position of the page that ReadPages has yielded last.
func (f *File) GetPosition() Position { return f.positions[len(f.positions)-1] }

// RereadPage returns the page at position. It is safe for concurrent use.
func (f *File) RereadPage(position Position, form paging.ValueForm) ([]domain.KeyValue, error) {
	page, err := rereadObjects(f.plaintext, f.version, position, form)
	if err != nil {
		return nil, f.wrapError(err)
	}
	return page, nil
}

// InterleavePositions returns the pages of a finished ReadPages, in turn from sectionCount sections of the file.
func (f *File) InterleavePositions(sectionCount int) (positions []Position) {
	sectionLength := (len(f.positions) + sectionCount - 1) / sectionCount
	for first := range sectionLength {
		for index := first; index < len(f.positions); index += sectionLength {
			positions = append(positions, f.positions[index])
		}
	}
	return positions
}

// VerifyObjects reads the whole f.
func (f *File) VerifyObjects(ctx context.Context, reporter paging.Reporter) (paging.Result, error) {
	totals, err := paging.CountPages(ctx, f.ReadPages(paging.StoredValues), reporter, "checking")
	return paging.Result{Totals: totals, Revision: f.Manifest.Revision}, err
}
