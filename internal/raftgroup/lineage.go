package raftgroup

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

// lineage lists the replicas whose errors a database may hold: its own, and each one through which its
// state was copied since a comparison last confirmed it. It is sorted, and empty if it is unknown.
type lineage []domain.ReplicaID

func newLineage(ids ...domain.ReplicaID) lineage {
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// Code implements codec.Coder.
func (l *lineage) Code(c *codec.Codec) {
	codec.CodeList(c, (*[]domain.ReplicaID)(l), (*domain.ReplicaID).Code)
}

func (l lineage) isIndependentOf(other lineage) bool {
	return len(l) > 0 && len(other) > 0 && !slices.ContainsFunc(l, func(id domain.ReplicaID) bool { return slices.Contains(other, id) })
}

// getLineage returns the lineage of d. An unknown one may include any member of applied.
func (d *database) getLineage(applied *appliedState) lineage {
	switch {
	case len(d.lineage) > 0:
		return d.lineage
	case d.record.Generation == 0:
		return lineage{d.record.ID}
	default: // Release 0.3 or an earlier one made the copy.
		return newLineage(applied.listMembers()...)
	}
}

func (f storeFiles) readLineage(record replicaRecord) (lineage, error) {
	names, err := f.listNames(f.getStorePath(record.getDirectoryName()), lineagePrefix)
	var ids []domain.ReplicaID
	for _, name := range names {
		id, parseErr := strconv.ParseUint(strings.TrimPrefix(name, lineagePrefix), 16, 64)
		ids, err = append(ids, domain.ReplicaID(id)), errors.Join(err, parseErr)
	}
	return newLineage(ids...), err
}

func (f storeFiles) writeLineage(record replicaRecord, ids lineage) error {
	var names []string
	for _, id := range ids {
		names = append(names, fmt.Sprintf("%s%x", lineagePrefix, uint64(id)))
	}
	return f.replaceEmptyFiles(record, lineagePrefix, names)
}

// replaceEmptyFiles durably makes names the only files with prefix in the directory of a database.
func (f storeFiles) replaceEmptyFiles(record replicaRecord, prefix string, names []string) error {
	fs, directory := f.fs, f.getStorePath(record.getDirectoryName())
	for _, name := range names {
		file, err := fs.Create(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(f.removeDirectories(directory, prefix, names), f.syncDirectory(directory))
}
