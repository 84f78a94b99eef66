package raftgroup

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// storeFiles accesses the files below Options.Directory. Its methods are safe on any goroutine.
type storeFiles struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
}

func (f storeFiles) getStorePath(name string) string {
	return f.fs.PathJoin(f.directory, storeName, name)
}

func (f storeFiles) listNames(directory, prefix string) ([]string, error) {
	names, err := f.fs.List(directory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

func (f storeFiles) syncDirectory(path string) error {
	directory, err := f.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// removeDirectories deletes the entries of directory that start with prefix and are not in keep.
func (f storeFiles) removeDirectories(directory, prefix string, keep []string) error {
	names, err := f.listNames(directory, prefix)
	for _, name := range names {
		if slices.Contains(keep, name) {
			continue
		}
		// A file with a damaged inode cannot be deleted either, which must not halt the node at every start.
		if removeErr := f.fs.RemoveAll(f.fs.PathJoin(directory, name)); isMediaError(removeErr) {
			f.logger.Error("cannot delete an unused file; check the file system", "error", removeErr)
		} else {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// moveOutOfStore moves a directory of the store, if it exists, to Options.Directory.
func (f storeFiles) moveOutOfStore(oldName, newName string) error {
	fs := f.fs
	if _, err := fs.Stat(f.getStorePath(oldName)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err := fs.Rename(f.getStorePath(oldName), fs.PathJoin(f.directory, newName))
	return errors.Join(err, f.syncDirectory(f.directory), f.syncDirectory(f.getStorePath("")))
}
