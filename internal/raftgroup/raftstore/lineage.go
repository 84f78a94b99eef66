package raftstore

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// lineagePrefix starts the name of an empty file in a database's directory, one for each replica of its
// lineage. They are not records, because all replicas of a group hold the same records.
const lineagePrefix = "lineage-"

// Lineage lists the replicas whose errors a database may hold: its own, and each one through which its
// state was copied since a comparison last confirmed it. It is sorted, and empty if it is unknown.
type Lineage []domain.ReplicaID

// NewLineage returns the lineage that consists of ids.
func NewLineage(ids ...domain.ReplicaID) Lineage {
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// Code implements codec.Coder.
func (l *Lineage) Code(c *codec.Codec) {
	codec.CodeList(c, (*[]domain.ReplicaID)(l), (*domain.ReplicaID).Code)
}

// IsIndependentOf reports whether the two lineages share no replica.
func (l Lineage) IsIndependentOf(other Lineage) bool {
	return len(l) > 0 && len(other) > 0 && !slices.ContainsFunc(l, func(id domain.ReplicaID) bool { return slices.Contains(other, id) })
}

// GetLineage returns the lineage of d. An unknown one may include any member of applied.
func (d *Database) GetLineage(applied *AppliedState) Lineage {
	switch {
	case len(d.Lineage) > 0:
		return d.Lineage
	case d.Record.Generation == 0:
		return Lineage{d.Record.ID}
	default: // Release 0.3 or an earlier one made the copy.
		return NewLineage(applied.ListMembers()...)
	}
}

func (f Files) readLineage(record ReplicaRecord) (Lineage, error) {
	names, err := f.ListNames(f.GetStorePath(record.GetDirectoryName()), lineagePrefix)
	var ids []domain.ReplicaID
	for _, name := range names {
		id, parseErr := strconv.ParseUint(strings.TrimPrefix(name, lineagePrefix), 16, 64)
		ids, err = append(ids, domain.ReplicaID(id)), errors.Join(err, parseErr)
	}
	return NewLineage(ids...), err
}

// WriteLineage durably stores ids as the lineage of record's database.
func (f Files) WriteLineage(record ReplicaRecord, ids Lineage) error {
	var names []string
	for _, id := range ids {
		names = append(names, fmt.Sprintf("%s%x", lineagePrefix, uint64(id)))
	}
	return f.replaceEmptyFiles(record, lineagePrefix, names)
}

// replaceEmptyFiles durably makes names the only files with prefix in the directory of a database.
func (f Files) replaceEmptyFiles(record ReplicaRecord, prefix string, names []string) error {
	fs, directory := f.FS, f.GetStorePath(record.GetDirectoryName())
	for _, name := range names {
		file, err := fs.Create(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(f.removeDirectories(directory, prefix, names), f.SyncDirectory(directory))
}
