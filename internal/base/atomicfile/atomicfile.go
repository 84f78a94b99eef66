// Package atomicfile replaces files so that readers and crashes never see a partial one.
// It has no state, so any goroutine may call it.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Write durably replaces path with a file that holds data and is private to its owner.
func Write(path string, data []byte) error {
	return WriteStream(path, func() error { return nil }, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is Write for content that produce writes. It calls checkTarget before produce, and again
// directly before it replaces path. If either function fails, path is unchanged.
func WriteStream(path string, checkTarget func() error, produce func(io.Writer) error) error {
	// The rename would replace a device or a pipe, and fail late on a directory.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%q exists and is not a regular file", path)
	}
	if err := checkTarget(); err != nil {
		return err
	}
	prefix := "." + filepath.Base(path) + "-partial-"
	removeAbandonedFiles(filepath.Dir(path), prefix)
	file, err := os.CreateTemp(filepath.Dir(path), prefix+"*")
	if err != nil {
		return err
	}
	// Sync reports the write errors. The lock must last until the rename.
	defer func() { _ = file.Close() }()
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // Without locks, removeAbandonedFiles removes nothing.
	if err = produce(&syncingWriter{file: file}); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = checkTarget()
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// removeAbandonedFiles deletes the temporary files of killed writers, as far as it can. A writer locks its file
// before the first write, so an empty one may be in use.
func removeAbandonedFiles(directory, prefix string) {
	entries, _ := os.ReadDir(directory) // A directory may be writable but not readable.
	for _, entry := range entries {
		number, hasPrefix := strings.CutPrefix(entry.Name(), prefix)
		if _, err := strconv.ParseUint(number, 10, 64); !hasPrefix || err != nil || !entry.Type().IsRegular() {
			continue
		}
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			continue
		}
		if info, err := file.Stat(); err == nil && info.Size() > 0 && syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
			_ = os.Remove(file.Name())
		}
		_ = file.Close()
	}
}

// syncIntervalBytes keeps each fsync short, since a long one delays those of a node on the same disk.
const syncIntervalBytes = 4 << 20

type syncingWriter struct {
	file          *os.File
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if w.unsyncedBytes += count; err == nil && w.unsyncedBytes >= syncIntervalBytes {
		w.unsyncedBytes, err = 0, w.file.Sync()
	}
	return count, err
}
