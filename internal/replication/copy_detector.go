package replication

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/eventloop"
)

const (
	markerDirectoryName = "marker"
	// markerKey holds the marker's file identity. Release 0.2 ignores both.
	markerKey = "replication/marker"
	// markerRenameInterval is the shortest time between two renames of the marker.
	markerRenameInterval = 100 * time.Millisecond
)

// copyDetector tells whether the store was put back from a copy, which may be old.
//
// The store has one empty file, the marker. The log records its identity, which no program can copy, and
// its name follows the disk's sequence number. So a new directory has a marker with another identity, an
// overwritten one has two markers, and a log that was put back alone ends below the marker's name. A
// rename follows the write that it names and needs no sync: a crash leaves the same file with a lower name.
type copyDetector struct {
	host *Host
	// copyID is empty for an original. Otherwise it names this instance of the copy, until the disk check passes.
	copyID string
	// markerName is empty unless the log has the identity of that marker.
	markerName     string
	nextRenameTime time.Duration
}

func (d *copyDetector) getMarkerPath(name string) string {
	return d.host.options.FS.PathJoin(d.host.getStorePath(markerDirectoryName), name)
}

// isUnconfirmedCopy reports whether the store is a copy that neither other nodes nor the operator have vouched for.
func (d *copyDetector) isUnconfirmedCopy() bool {
	return d.copyID != "" && d.copyID != d.host.options.AcceptedCopyID
}

// inspectMarkers compares the markers with the log that has just been opened, which ends at sequence.
func (d *copyDetector) inspectMarkers(sequence uint64) error {
	h := d.host
	recorded := h.log.GetValue(markerKey)
	if recorded == nil || h.options.GetFileIdentity == nil {
		return nil
	}
	names, err := h.listNames(d.getMarkerPath(""), "")
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	identities := make([]string, len(names))
	for index, name := range names {
		if identities[index], err = h.options.GetFileIdentity(d.getMarkerPath(name)); err != nil {
			return err
		}
	}
	if len(names) == 1 && identities[0] == string(recorded) {
		if named, err := strconv.ParseUint(names[0], 10, 64); err == nil && named <= sequence {
			d.markerName = names[0]
			return nil
		}
	}
	d.copyID = fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, recorded, sequence, names, identities)))
	return nil
}

// markAsOriginal gives a store that has passed the disk check a valid marker.
func (d *copyDetector) markAsOriginal(task *eventloop.Task) (err error) {
	h := d.host
	if d.markerName != "" || h.options.GetFileIdentity == nil {
		return nil
	}
	name, identity := fmt.Sprint(h.witness.own.Sequence), ""
	task.RunInBackground(func() { identity, err = d.createMarker(name) })
	if err != nil {
		return err
	}
	d.copyID, d.markerName = "", name
	h.writer.addValue(markerKey, []byte(identity))
	return nil
}

func (d *copyDetector) createMarker(name string) (identity string, err error) {
	fs, directory := d.host.options.FS, d.getMarkerPath("")
	if err := errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, 0o700)); err != nil {
		return "", err
	}
	file, err := fs.Create(d.getMarkerPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	// Programs that copy a store do not sync it, and the next acknowledged write depends on all of it.
	if err := errors.Join(file.Close(), syncTree(fs, d.host.getStorePath(""))); err != nil {
		return "", err
	}
	return d.host.options.GetFileIdentity(d.getMarkerPath(name))
}

// syncTree makes path and everything below it durable. It skips the files that are deleted meanwhile.
func syncTree(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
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
	name, now := strconv.FormatUint(sequence, 10), d.host.loop.GetTime()
	if d.markerName == "" || d.markerName == name || now < d.nextRenameTime {
		return func() error { return nil }
	}
	fs, oldPath, newPath := d.host.options.FS, d.getMarkerPath(d.markerName), d.getMarkerPath(name)
	d.markerName, d.nextRenameTime = name, now+markerRenameInterval
	return func() error { return fs.Rename(oldPath, newPath) }
}
