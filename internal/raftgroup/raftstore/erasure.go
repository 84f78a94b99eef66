package raftstore

import (
	"errors"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// SealLog separates the entries so far from all later ones. The disk must be verified.
func (s *Store) SealLog() {
	s.log.SealSegments()
	s.AdvanceSequence()
}

// DeleteSealedLog reports whether the files with the entries before SealLog are gone. The caller must repeat it until then.
// A follower that lacks such an entry will need a snapshot. The disk must be verified.
func (s *Store) DeleteSealedLog() bool {
	s.AdvanceSequence()
	return s.log.ExpireSealedSegments()
}

// ListDataCopies returns the paths that may hold values, apart from the log and the databases in openNames. The node deletes
// the temporary ones by itself. A preserved one may be the last good copy of its data. All earlier deletions are durable.
func (s *Store) ListDataCopies(task *eventloop.Task, openNames []string, preservedPrefixes ...string) (temporary, preserved []string, err error) {
	usedNames := append([]string{LogName, markerDirectoryName, anchorName}, openNames...)
	listPaths := func(directory string, prefixes ...string) (paths []string) {
		names, listErr := s.Files.ListNames(directory, "")
		err = errors.Join(err, listErr, s.Files.SyncDirectory(directory))
		for _, name := range names {
			if !slices.Contains(usedNames, name) && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				paths = append(paths, s.Files.FS.PathJoin(directory, name))
			}
		}
		return paths
	}
	task.RunInBackground(func() {
		// A directory is renamed only from an earlier list to a later one.
		temporary = listPaths(s.Files.GetStorePath(""), ReplicaPrefix, checkpointName)
		preserved = slices.DeleteFunc(listPaths(s.Files.GetStorePath(""), ""), func(path string) bool {
			name := s.Files.FS.PathBase(path)
			return strings.HasPrefix(name, ReplicaPrefix) || name == checkpointName
		})
		preserved = slices.Concat(preserved, listPaths(s.Files.GetStorePath(LogName), wal.ArchivePrefix),
			listPaths(s.Files.Directory, append(preservedPrefixes, QuarantinePrefix)...))
	})
	return temporary, preserved, err
}
