package raftstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// OwnerPrefix starts the name of an empty file in a database's directory. The rest names the disk and the
// replica. Without it, an intact database of another shard or cluster would pass every check if its applied
// index lay within the log. It is not a record, because all replicas of a group hold the same records.
// Release 0.2 neither writes nor deletes it.
const OwnerPrefix = "owner-"

// GetOwnerFileName may run in the background: the disk's ID changes only while no database is in use.
func (s *Store) GetOwnerFileName(record ReplicaRecord) string {
	return fmt.Sprintf("%s%x-%x", OwnerPrefix, uint64(s.lsn.Disk), uint64(record.ID))
}

// checkOwnerFile accepts a database that has none.
func (s *Store) checkOwnerFile(record ReplicaRecord) error {
	names, err := s.Files.ListNames(s.Files.GetStorePath(record.GetDirectoryName()), OwnerPrefix)
	for _, name := range names {
		if expected := s.GetOwnerFileName(record); name != expected {
			return fmt.Errorf("%s holds the database of another replica: it has the file %q, expected %q", record.GetDirectoryName(), name, expected)
		}
	}
	return err
}

// checkMembers recognizes the database of another shard of the node, also if it has no owner file.
func (d *Database) checkMembers() error {
	members := slices.Concat(d.Flushed.Voters, d.Flushed.Learners)
	index := slices.IndexFunc(members, func(id domain.ReplicaID) bool { return id.GetNode() == d.Record.ID.GetNode() })
	if index >= 0 && !slices.Contains(members, d.Record.ID) {
		return fmt.Errorf("%s holds the database of another replica, %x", d.Record.GetDirectoryName(), uint64(members[index]))
	}
	return nil
}

func (s *Store) writeOwnerFile(record ReplicaRecord) error {
	fs, directory := s.Files.FS, s.Files.GetStorePath(record.GetDirectoryName())
	file, err := fs.Create(fs.PathJoin(directory, s.GetOwnerFileName(record)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.Files.SyncDirectory(directory))
}
