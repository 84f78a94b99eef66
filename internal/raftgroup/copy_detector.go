package raftgroup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	markerDirectoryName = "marker"
	// markerKey holds the marker's file identity. A second line is the ID of a copy that is still suspect.
	markerKey  = "replication/marker"
	anchorName = "anchor"
)

// copyDetector tells whether the store was put back from a copy, which may be old.
//
// The store has one empty file, the marker. The log records its identity, which no program can copy, and
// its name follows the disk's sequence number. So a new directory has a marker with another identity, an
// overwritten one has two markers, and a log that was put back alone ends below the marker's name. A
// rename follows the write that it names and needs no sync: a crash leaves the same file with a lower name.
type copyDetector struct {
	fs        vfs.FS
	storePath string
	// getFileIdentity is Options.GetFileIdentity.
	getFileIdentity func(path, anchorPath string) (string, error)
	// markerName and identity are empty unless the log has the identity of that marker.
	markerName, identity string
	// currentIdentity is identity, unless release v0.3.0 has recorded only an inode number.
	currentIdentity string
	// markerPrefix caches the path of the marker without its name.
	markerPrefix string
}

func (d *copyDetector) getMarkerPath(name string) string {
	return d.fs.PathJoin(d.storePath, markerDirectoryName, name)
}

func (d *copyDetector) getIdentity(name string) (string, error) {
	return d.getFileIdentity(d.getMarkerPath(name), d.fs.PathJoin(d.storePath, anchorName))
}

// inspectMarkers compares the markers with the log that has just been opened, which ends at sequence.
// The ID is empty for an original, and otherwise specific to this instance of the copy.
func (d *copyDetector) inspectMarkers(record []byte, sequence uint64) (copyID string, err error) {
	recorded, keptID, _ := strings.Cut(string(record), "\n")
	if recorded == "" || d.getFileIdentity == nil {
		return "", nil
	}
	names, err := d.fs.List(d.getMarkerPath(""))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	slices.Sort(names)
	identities, isOriginal := make([]string, len(names)), len(names) > 0
	for index, name := range names {
		if identities[index], err = d.getIdentity(name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
		named, err := strconv.ParseUint(name, 10, 64)
		isOriginal = isOriginal && err == nil && named <= sequence && isSameFile(recorded, identities[index])
	}
	if !isOriginal {
		return witness.ComputeID([]byte(recorded), sequence, names, identities), nil
	}
	d.currentIdentity = identities[0]
	// A crash may keep both names of a rename. A new marker would make the store a copy after a second crash.
	slices.SortStableFunc(names, func(a, b string) int { return len(a) - len(b) })
	d.markerName, d.identity = names[len(names)-1], recorded
	for _, name := range names[:len(names)-1] {
		if err := d.fs.Remove(d.getMarkerPath(name)); err != nil {
			return "", err
		}
	}
	return keptID, nil
}

// isSameFile allows for the record of release v0.3.0 on a file system without birth times.
func isSameFile(recorded, identity string) bool {
	inode, isInodeOnly := strings.CutSuffix(recorded, "born 0.000000000")
	return identity == recorded || isInodeOnly && strings.HasPrefix(identity, inode) && !strings.Contains(identity, "born")
}

// markAsOriginal gives a store that has passed the disk check a valid marker, which a write of encodeRecord then commits.
func (d *copyDetector) markAsOriginal(task *eventloop.Task, sequence uint64) (err error) {
	if d.markerName != "" || d.getFileIdentity == nil {
		return nil
	}
	name, identity := fmt.Sprint(sequence), ""
	task.RunInBackground(func() { identity, err = d.createMarker(name) })
	if err != nil {
		return err
	}
	d.markerName, d.identity, d.currentIdentity = name, identity, identity
	return nil
}

// encodeRecord returns the value of markerKey for which inspectMarkers returns copyID, or nil without a valid marker.
func (d *copyDetector) encodeRecord(copyID string) []byte {
	if d.identity == "" {
		return nil
	}
	return []byte(strings.TrimSpace(d.identity + "\n" + copyID))
}

func (d *copyDetector) createMarker(name string) (identity string, err error) {
	fs, directory := d.fs, d.getMarkerPath("")
	if err := errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, 0o700)); err != nil {
		return "", err
	}
	for _, path := range []string{d.getMarkerPath(name), d.fs.PathJoin(d.storePath, anchorName)} {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return "", err
		}
		if err := file.Close(); err != nil {
			return "", err
		}
	}
	// Programs that copy a store do not sync it, and the next acknowledged write depends on all of it.
	if err := syncTree(fs, d.storePath); err != nil {
		return "", err
	}
	return d.getIdentity(name)
}

// syncTree makes path and everything below it durable. It skips the files that are deleted meanwhile, and
// those with a damaged inode, which cost only their replica.
func syncTree(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) || isMediaError(err) {
		return nil
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || !info.IsDir() {
		return err
	}
	names, err := fs.List(path)
	for _, name := range names {
		err = errors.Join(err, syncTree(fs, fs.PathJoin(path, name)))
	}
	return err
}

// prepareRename returns the background work that must follow the log write of sequence.
func (d *copyDetector) prepareRename(sequence uint64) func() error {
	name := strconv.FormatUint(sequence, 10)
	if d.markerName == "" || d.markerName == name {
		return func() error { return nil }
	}
	if d.markerPrefix == "" {
		d.markerPrefix = strings.TrimSuffix(d.getMarkerPath(name), name)
	}
	fs, oldPath, newPath := d.fs, d.markerPrefix+d.markerName, d.markerPrefix+name
	d.markerName = name
	return func() error { return fs.Rename(oldPath, newPath) }
}
