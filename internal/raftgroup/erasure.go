package raftgroup

import (
	"errors"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// SealLog separates the entries so far from all later ones. The disk must be verified.
func (h *Host) SealLog() {
	h.store.log.SealSegments()
	h.store.advanceSequence()
}

// DeleteSealedLog reports whether the files with the entries before SealLog are gone. The caller must repeat it until then.
// A follower that lacks such an entry will need a snapshot. The disk must be verified.
func (h *Host) DeleteSealedLog() bool {
	h.store.advanceSequence()
	return h.store.log.ExpireSealedSegments()
}

// ListDataCopies returns the paths that may hold values, apart from the log and the open databases. The node deletes
// the temporary ones by itself. A preserved one may be the last good copy of its data. All earlier deletions are durable.
func (h *Host) ListDataCopies(task *eventloop.Task) (temporary, preserved []string, err error) {
	usedNames := []string{logName, markerDirectoryName, anchorName}
	for _, group := range h.ListGroups() {
		usedNames = append(usedNames, group.database.record.getDirectoryName())
	}
	listPaths := func(directory string, prefixes ...string) (paths []string) {
		names, listErr := h.store.files.listNames(directory, "")
		err = errors.Join(err, listErr, h.store.files.syncDirectory(directory))
		for _, name := range names {
			if !slices.Contains(usedNames, name) && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				paths = append(paths, h.store.files.fs.PathJoin(directory, name))
			}
		}
		return paths
	}
	task.RunInBackground(func() {
		// A directory is renamed only from an earlier list to a later one.
		temporary = listPaths(h.store.files.getStorePath(""), replicaPrefix, checkpointName)
		preserved = slices.DeleteFunc(listPaths(h.store.files.getStorePath(""), ""), func(path string) bool {
			name := h.store.files.fs.PathBase(path)
			return strings.HasPrefix(name, replicaPrefix) || name == checkpointName
		})
		preserved = slices.Concat(preserved, listPaths(h.store.files.getStorePath(logName), wal.ArchivePrefix),
			listPaths(h.store.files.directory, quarantinePrefix, forkPrefix, undrainedPrefix))
	})
	return temporary, preserved, err
}
