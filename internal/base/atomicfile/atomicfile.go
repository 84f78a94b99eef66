// Package atomicfile replaces files so that readers and crashes never see a partial one.
// It has no state, so any goroutine may call it.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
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
	RemoveAbandonedFiles(filepath.Dir(path), filepath.Base(path))
	return writeTemporaryFile(path, produce, func(temporaryPath string) error {
		if err := checkTarget(); err != nil {
			return err
		}
		return os.Rename(temporaryPath, path)
	})
}

// Create is Write, but fails with fs.ErrExist if path exists. It leaves RemoveAbandonedFiles to the caller.
func Create(path string, data []byte) error {
	produce := func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
	return writeTemporaryFile(path, produce, func(temporaryPath string) error {
		if err := os.Link(temporaryPath, path); err != nil {
			return err
		}
		return os.Remove(temporaryPath)
	})
}

// CreateDirectory durably creates path, unless it exists.
func CreateDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(filepath.Clean(path)))
}

// writeTemporaryFile passes a synced file with the output of produce to publish, which moves it to path.
func writeTemporaryFile(path string, produce func(io.Writer) error, publish func(temporaryPath string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+temporaryInfix+"*")
	if err != nil {
		return err
	}
	// Sync reports the write errors. The lock must last until the rename.
	defer func() { _ = file.Close() }()
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // Without locks, RemoveAbandonedFiles removes nothing.
	if err = produce(&syncingWriter{file: file}); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = publish(file.Name())
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

const temporaryInfix = "-partial-"

var temporaryNamePattern = regexp.MustCompile(`(?s)^\.(.+)` + temporaryInfix + `\d+$`)

// RemoveAbandonedFiles deletes the temporary files that killed writers of targetName have left, as far as it can. An empty
// targetName selects all. A writer locks its file before the first write, so an empty one may be in use.
func RemoveAbandonedFiles(directory, targetName string) {
	entries, _ := os.ReadDir(directory) // A directory may be writable but not readable.
	for _, entry := range entries {
		match := temporaryNamePattern.FindStringSubmatch(entry.Name())
		if match == nil || (targetName != "" && match[1] != targetName) || !entry.Type().IsRegular() {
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
