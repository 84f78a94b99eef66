package raftgroup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ownerPrefix starts the name of an empty file in a database's directory. The rest names the disk and the
// replica. Without it, an intact database of another shard or cluster would pass every check if its applied
// index lay within the log. It is not a record, because all replicas of a group hold the same records.
// Release 0.2 neither writes nor deletes it.
const ownerPrefix = "owner-"

// getOwnerFileName may run in the background: the disk's ID changes only while no database is in use.
func (s *diskStore) getOwnerFileName(record replicaRecord) string {
	return fmt.Sprintf("%s%x-%x", ownerPrefix, uint64(s.mark.Disk), uint64(record.ID))
}

// checkOwnerFile accepts a database that has none.
func (s *diskStore) checkOwnerFile(record replicaRecord) error {
	names, err := s.files.listNames(s.files.getStorePath(record.getDirectoryName()), ownerPrefix)
	for _, name := range names {
		if expected := s.getOwnerFileName(record); name != expected {
			return fmt.Errorf("%s holds the database of another replica: it has the file %q, expected %q", record.getDirectoryName(), name, expected)
		}
	}
	return err
}

// checkMembers recognizes the database of another shard of the node, also if it has no owner file.
func (d *database) checkMembers() error {
	members := slices.Concat(d.flushed.Voters, d.flushed.Learners)
	index := slices.IndexFunc(members, func(id domain.ReplicaID) bool { return id.GetNode() == d.record.ID.GetNode() })
	if index >= 0 && !slices.Contains(members, d.record.ID) {
		return fmt.Errorf("%s holds the database of another replica, %x", d.record.getDirectoryName(), uint64(members[index]))
	}
	return nil
}

func (s *diskStore) writeOwnerFile(record replicaRecord) error {
	fs, directory := s.files.fs, s.files.getStorePath(record.getDirectoryName())
	file, err := fs.Create(fs.PathJoin(directory, s.getOwnerFileName(record)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.files.syncDirectory(directory))
}
