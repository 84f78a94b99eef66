// Package standby keeps a closed cluster current with an archive, and promotes it.
//
// A standby is an ingest that does not finish, with a cluster.Standby record in the catalog:
//
//	loading    the ingest has no record yet. A command that starts now loads the cluster again.
//	following  any command may continue from the record's Stored position. It raises Limit, stores, and raises Stored.
//	promoting  Limit is final. A command stores the remainder, and finishes the ingest.
//
// Every command stores the same versions of a key in the same order, and a shard skips one that is not newer. So a
// repeated, concurrent or paused command changes nothing through Stored, and none stores a version above the final Limit.
// The promoted cluster therefore has exactly the state at that revision.
package standby

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

const pollInterval = 250 * time.Millisecond

// errPromoting stops a command at the final Limit.
var errPromoting = errors.New("a promotion has begun")

// Options configure Follow and Promote.
type Options struct {
	// Archive may be nil for Promote.
	Archive *archive.Archive
	// Connect returns a new connection to the standby.
	Connect func(context.Context) (*clusterclient.Cluster, error)
	// MinRevision is as for restore.LoadCluster.
	MinRevision domain.Revision
	Reporter    paging.Reporter
}

// replayer stores the changes of an archive. It serves one goroutine.
type replayer struct {
	Options
	ingest restore.Ingest
	// record is the catalog's as of the last call.
	record cluster.Standby
	// position is how far this command knows the changes to be stored.
	position archive.Point
	// hasStoredPut is set by each change that a TTL's expiry cannot explain.
	hasStoredPut bool
}

func newReplayer(options Options, c *clusterclient.Cluster, record cluster.Standby) *replayer {
	return &replayer{
		Options: options, ingest: restore.Ingest{Cluster: c, ID: record.IngestID}, record: record,
		position: archive.Point{ArchiveID: record.ArchiveID, ArchivePosition: record.Stored},
	}
}

func (r *replayer) advanceRecord(ctx context.Context, limit cluster.ArchivePosition, isPromoting bool) error {
	record, err := r.ingest.AdvanceStandby(ctx, cluster.Standby{
		IngestID: r.ingest.ID, ArchiveID: r.position.ArchiveID, Stored: r.position.ArchivePosition, Limit: limit, IsPromoting: isPromoting,
	})
	if err == nil {
		r.record = record
	}
	return err
}

// replayToEnd stores all segments. It fails if one before the last is missing, or if the location is not that of the standby's archive.
func (r *replayer) replayToEnd(ctx context.Context) error {
	lastSequence, err := r.Archive.FindLastSequence(ctx, r.position.Sequence)
	if err != nil {
		return err
	} else if lastSequence == r.position.Sequence {
		return r.Archive.CheckPoint(ctx, r.position)
	}
	return r.replaySegments(ctx, lastSequence)
}

// replayUntilAbsent needs no listing, but takes the first missing segment for the end.
func (r *replayer) replayUntilAbsent(ctx context.Context) error {
	if err := r.replaySegments(ctx, math.MaxUint64); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (r *replayer) replaySegments(ctx context.Context, lastSequence uint64) error {
	_, err := r.Archive.Replay(ctx, r.position, archive.Target{}, lastSequence, func(batch archive.Batch) error {
		destination := batch.Destination.ArchivePosition
		if destination.Sequence > r.record.Limit.Sequence {
			if err := r.advanceRecord(ctx, destination, false); err != nil {
				return err
			} else if destination.Sequence > r.record.Limit.Sequence {
				return errPromoting
			}
		}
		r.hasStoredPut = r.hasStoredPut || slices.ContainsFunc(batch.Changes, func(change domain.KeyValue) bool { return change.IsLive() })
		domain.ShiftDeadlines(batch.Changes, -time.Duration(time.Now().UnixNano()))
		if err := r.ingest.StoreChanges(ctx, batch.Changes, paging.StoredValues); err != nil || !batch.IsComplete {
			return err
		}
		restore.UpdateIndexes(ctx, r.ingest.Cluster, r.position.Indexes, batch.Destination.Indexes, r.Reporter)
		r.position = batch.Destination
		return r.advanceRecord(ctx, destination, false)
	})
	return err
}
