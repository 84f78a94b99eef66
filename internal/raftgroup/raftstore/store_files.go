package raftstore

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Files accesses the files below Options.Directory. Its methods are safe on any goroutine.
type Files struct {
	FS        vfs.FS
	Directory string
	logger    *slog.Logger
}

// GetStorePath returns the path of name in the store's directory.
func (f Files) GetStorePath(name string) string {
	return f.FS.PathJoin(f.Directory, StoreName, name)
}

// ListNames returns the entries of directory that start with prefix.
func (f Files) ListNames(directory, prefix string) ([]string, error) {
	names, err := f.FS.List(directory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

// SyncDirectory makes the entries of the directory at path durable.
func (f Files) SyncDirectory(path string) error {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// removeDirectories deletes the entries of directory that start with prefix and are not in keep.
func (f Files) removeDirectories(directory, prefix string, keep []string) error {
	names, err := f.ListNames(directory, prefix)
	for _, name := range names {
		if slices.Contains(keep, name) {
			continue
		}
		// A file with a damaged inode cannot be deleted either, which must not halt the node at every start.
		if removeErr := f.FS.RemoveAll(f.FS.PathJoin(directory, name)); IsMediaError(removeErr) {
			f.logger.Error("cannot delete an unused file; check the file system", "error", removeErr)
		} else {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// MoveOutOfStore moves a directory of the store, if it exists, to Options.Directory.
func (f Files) MoveOutOfStore(oldName, newName string) error {
	fs := f.FS
	if _, err := fs.Stat(f.GetStorePath(oldName)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err := fs.Rename(f.GetStorePath(oldName), fs.PathJoin(f.Directory, newName))
	return errors.Join(err, f.SyncDirectory(f.Directory), f.SyncDirectory(f.GetStorePath("")))
}
