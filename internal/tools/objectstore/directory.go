package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
)

// directoryStore keeps each object in a file.
type directoryStore struct{ root string }

func (s directoryStore) String() string { return s.root }

func (s directoryStore) getPath(names ...string) string {
	// filepath.Join would resolve ".." in root without regard to symbolic links.
	if name := filepath.Join(names...); name != "" {
		return s.root + string(filepath.Separator) + name
	}
	return s.root
}

func (s directoryStore) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	file, err := os.Open(s.getPath(name))
	if errors.Is(err, syscall.ENOTDIR) {
		return nil, &fs.PathError{Op: "open", Path: s.getPath(name), Err: fs.ErrNotExist}
	} else if err != nil {
		return nil, err
	}
	return file, nil
}

// createDirectories creates root and the directory of name. A missing parent of root may be an unmounted volume.
func (s directoryStore) createDirectories(name string) error {
	if name == "" {
		return nil
	}
	if err := atomicfile.CreateDirectory(s.root); err != nil {
		return err
	}
	return atomicfile.CreateDirectory(s.getPath(filepath.Dir(name)))
}

func (s directoryStore) CreateObject(_ context.Context, name string, data []byte) error {
	if err := s.createDirectories(name); err != nil {
		return err
	}
	return atomicfile.Create(s.getPath(name), data)
}

func (s directoryStore) WriteObject(_ context.Context, name string, checkTarget func() error, produce func(io.Writer) error) error {
	if err := s.createDirectories(name); err != nil {
		return err
	}
	return atomicfile.WriteStream(s.getPath(name), checkTarget, produce)
}

func (s directoryStore) ListObjects(_ context.Context, directory, startAfter string) (names []string, err error) {
	entries, err := os.ReadDir(s.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name := entry.Name(); name > startAfter && !entry.IsDir() && !strings.HasPrefix(name, ".") {
			names = append(names, name)
		}
	}
	return names, err
}

func (s directoryStore) DeleteObjects(ctx context.Context, directory string, names []string) error {
	for _, name := range names {
		if err := os.Remove(s.getPath(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

func (s directoryStore) DeletePartialObjects(_ context.Context, directory string) error {
	atomicfile.RemoveAbandonedFiles(s.getPath(directory), "")
	return nil
}
