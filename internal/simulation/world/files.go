package world

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// EditFile durably replaces the contents of the file at path with the result of edit. Open handles
// see the change unless it shortens the file, since vfs cannot truncate.
func EditFile(fs vfs.FS, path string, edit func(contents []byte) []byte) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	contents, err := io.ReadAll(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	edited := edit(contents)
	if len(edited) < len(contents) {
		if err := file.Close(); err != nil {
			return err
		}
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
	}
	_, err = file.WriteAt(edited, 0)
	return errors.Join(err, file.Sync(), file.Close(), syncParent(fs, path))
}

// RemoveFile durably deletes the file at path.
func RemoveFile(fs vfs.FS, path string) error {
	return errors.Join(fs.Remove(path), syncParent(fs, path))
}

// RenameFile durably renames a file or a directory within its parent directory.
func RenameFile(fs vfs.FS, oldPath, newPath string) error {
	return errors.Join(fs.Rename(oldPath, newPath), syncParent(fs, newPath))
}

func syncParent(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(fs.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
