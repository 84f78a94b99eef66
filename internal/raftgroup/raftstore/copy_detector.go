package raftstore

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
	// MarkerKey holds the marker's file identity. A second line is the ID of a copy that is still suspect.
	MarkerKey  = "replication/marker"
	anchorName = "anchor"
)

// copyDetector tells whether the store was put back from a copy, which may be old.
//
// The store has one empty file, the marker. The log records its identity, which no program can copy, and
// its name follows the disk's sequence number. So a new directory has a marker with another identity, an
// overwritten one has two markers, and a log that was put back alone ends below the marker's name. A
// rename follows the write that it names and needs no sync: a crash leaves the same file with a lower name.
type copyDetector struct {
	FS        vfs.FS
	StorePath string
	// getFileIdentity is Options.GetFileIdentity.
	getFileIdentity func(path, anchorPath string) (string, error)
	// MarkerName and identity are empty unless the log has the identity of that marker.
	MarkerName, Identity string
	// CurrentIdentity is identity, unless release v0.3.0 has recorded only an inode number.
	CurrentIdentity string
	// markerPrefix caches the path of the marker without its name.
	markerPrefix string
}

func (d *copyDetector) GetMarkerPath(name string) string {
	return d.FS.PathJoin(d.StorePath, markerDirectoryName, name)
}

func (d *copyDetector) getIdentity(name string) (string, error) {
	return d.getFileIdentity(d.GetMarkerPath(name), d.FS.PathJoin(d.StorePath, anchorName))
}

// InspectMarkers compares the markers with the log that has just been opened, which ends at sequence.
// The ID is empty for an original, and otherwise specific to this instance of the copy.
func (d *copyDetector) InspectMarkers(record []byte, sequence uint64) (copyID string, err error) {
	recorded, keptID, _ := strings.Cut(string(record), "\n")
	if recorded == "" || d.getFileIdentity == nil {
		return "", nil
	}
	names, err := d.FS.List(d.GetMarkerPath(""))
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
	d.CurrentIdentity = identities[0]
	// A crash may keep both names of a rename. A new marker would make the store a copy after a second crash.
	slices.SortStableFunc(names, func(a, b string) int { return len(a) - len(b) })
	d.MarkerName, d.Identity = names[len(names)-1], recorded
	for _, name := range names[:len(names)-1] {
		if err := d.FS.Remove(d.GetMarkerPath(name)); err != nil {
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

// MarkAsOriginal gives a store that has passed the disk check a valid marker, which a write of EncodeRecord then commits.
func (d *copyDetector) MarkAsOriginal(task *eventloop.Task, sequence uint64) (err error) {
	if d.MarkerName != "" || d.getFileIdentity == nil {
		return nil
	}
	name, identity := fmt.Sprint(sequence), ""
	task.RunInBackground(func() { identity, err = d.createMarker(name) })
	if err != nil {
		return err
	}
	d.MarkerName, d.Identity, d.CurrentIdentity = name, identity, identity
	return nil
}

// EncodeRecord returns the value of MarkerKey for which InspectMarkers returns copyID, or nil without a valid marker.
func (d *copyDetector) EncodeRecord(copyID string) []byte {
	if d.Identity == "" {
		return nil
	}
	return []byte(strings.TrimSpace(d.Identity + "\n" + copyID))
}

func (d *copyDetector) createMarker(name string) (identity string, err error) {
	fs, directory := d.FS, d.GetMarkerPath("")
	if err := errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, 0o700)); err != nil {
		return "", err
	}
	for _, path := range []string{d.GetMarkerPath(name), d.FS.PathJoin(d.StorePath, anchorName)} {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return "", err
		}
		if err := file.Close(); err != nil {
			return "", err
		}
	}
	// Programs that copy a store do not sync it, and the next acknowledged write depends on all of it.
	if err := SyncTree(fs, d.StorePath); err != nil {
		return "", err
	}
	return d.getIdentity(name)
}

// SyncTree makes path and everything below it durable. It skips the files that are deleted meanwhile, and
// those with a damaged inode, which cost only their replica.
func SyncTree(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) || IsMediaError(err) {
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
		err = errors.Join(err, SyncTree(fs, fs.PathJoin(path, name)))
	}
	return err
}

// prepareRename returns the background work that must follow the log write of sequence.
func (d *copyDetector) prepareRename(sequence uint64) func() error {
	name := strconv.FormatUint(sequence, 10)
	if d.MarkerName == "" || d.MarkerName == name {
		return func() error { return nil }
	}
	if d.markerPrefix == "" {
		d.markerPrefix = strings.TrimSuffix(d.GetMarkerPath(name), name)
	}
	fs, oldPath, newPath := d.FS, d.markerPrefix+d.MarkerName, d.markerPrefix+name
	d.MarkerName = name
	return func() error { return fs.Rename(oldPath, newPath) }
}
