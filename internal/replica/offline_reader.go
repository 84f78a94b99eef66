package replica

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// OfflineReader reads a replica's database that no node uses, such as a fork-shard-* directory. Values are in
// their stored form. It is not safe for concurrent use.
type OfflineReader struct {
	// Revision is at or above that of every stored version.
	Revision domain.Revision
	machine  *DetachedMachine
}

// OpenOfflineReader opens the database in directory.
func OpenOfflineReader(directory, keyPrefix string) (*OfflineReader, error) {
	db, err := mvcc.OpenReadOnlyDatabase(directory)
	if err != nil {
		return nil, fmt.Errorf("open %q, which must be a replica's database that no node uses: %w", directory, err)
	}
	machine, err := OpenDetachedMachine(db, nil, Options{KeyPrefix: keyPrefix})
	revision := machine.SummarizeState().LastRevision
	if err == nil && revision == 0 {
		err = errors.New("it belongs to the catalog, or to a shard without any write")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read the database %q: %w", directory, err), db.Close())
	}
	return &OfflineReader{Revision: revision, machine: machine}, nil
}

// Close releases the database.
func (r *OfflineReader) Close() error { return r.machine.db.Close() }

// ReadObjects yields pages of the live keys in ascending order, each with its remaining TTL. An error is the last element.
func (r *OfflineReader) ReadObjects() iter.Seq2[[]domain.KeyValue, error] {
	return func(yield func([]domain.KeyValue, error) bool) {
		// The compaction revision can be above Revision.
		for request := (wire.ScanRequest{Revision: cluster.MaxRevision, Limit: math.MaxInt32}); ; {
			reply, err := r.machine.applier.store.Scan(&request)
			if err != nil {
				yield(nil, err)
				return
			}
			reply.Elapsed = r.machine.applier.state.Elapsed
			reply.ConvertDeadlines()
			domain.ShiftDeadlines(reply.KeyValues, 0)
			if !yield(slices.DeleteFunc(slices.Clone(reply.KeyValues), r.isDeleted), nil) || !reply.HasMore {
				return
			}
			request.Span.Start = reply.GetNextKey()
		}
	}
}

// isDeleted reports whether version belongs to a committed range deletion that the replica has not finished.
func (r *OfflineReader) isDeleted(version domain.KeyValue) bool {
	active := &r.machine.applier.state.deletions.Active
	return active.IsCommitted && active.Span.ContainsKey(version.Key)
}

// VisitVersions calls visit for each retained put and delete.
func (r *OfflineReader) VisitVersions(visit func(domain.KeyValue)) error {
	for cursor := []byte(nil); ; {
		chunk, next, err := r.machine.applier.store.Export(keyspace.Span{}, cursor, r.Revision, wire.MaxPageBytes)
		if err != nil {
			return err
		}
		for _, version := range chunk.Versions {
			visit(version.KeyValue)
		}
		if cursor = next; cursor == nil {
			return nil
		}
	}
}
