package catalogstate

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// advanceCompaction applies the retention settings to the timeline.
func (t *transaction) advanceCompaction() {
	if t.IsIngesting {
		return
	}
	settings, revision := t.Settings, t.limitToBackupHolds(t.RequestedCompactRevision)
	if settings.MinRetention > 0 {
		revision = min(revision, t.timeline.FindRevision(settings.MinRetention))
	}
	if settings.MaxHistoryAge > 0 {
		revision = max(revision, t.timeline.FindRevision(max(settings.MaxHistoryAge, settings.MinRetention)))
	}
	t.CompactRevision = max(t.CompactRevision, revision)
}

// RequestCompaction is a client's Compact call.
type RequestCompaction struct {
	Revision domain.Revision
}

func (c RequestCompaction) apply(t *transaction) error {
	switch covered := max(t.RequestedCompactRevision, t.CompactRevision); {
	case c.Revision <= covered:
		return NewError(ErrAlreadyCompacted, "revision %d is not above the compaction revision %d", c.Revision, covered)
	case c.Revision > t.Sequencer.Ceiling:
		return NewError(ErrInvalid, "revision %d has not been issued", c.Revision)
	case t.IsIngesting:
		return NewError(ErrConflict, "a restore or an import is running")
	}
	t.RequestedCompactRevision = c.Revision
	t.advanceCompaction()
	return nil
}

// RecordSample advances the replicated elapsed time, and notes that Revision was issued before it.
type RecordSample struct {
	Sample Sample
}

func (c RecordSample) apply(t *transaction) error {
	t.timeline = t.timeline.AddSample(c.Sample, t.CompactRevision)
	t.advanceCompaction()
	t.advanceLeaseTracking()
	return nil
}

// ForceCompaction compacts all history older than Age, whatever Settings.MinRetention is and
// whether or not a client has requested it. It is meant for disk pressure. Result.Value is the
// compaction revision in effect afterward.
type ForceCompaction struct {
	Age time.Duration
	// IsRequestedOnly limits the compaction to State.RequestedCompactRevision.
	IsRequestedOnly bool
}

func (c ForceCompaction) apply(t *transaction) error {
	switch {
	case c.Age < 0:
		return NewError(ErrInvalid, "age %v is negative", c.Age)
	case t.IsIngesting:
		return NewError(ErrConflict, "a restore or an import is running")
	}
	revision := t.timeline.FindRevision(c.Age)
	if c.IsRequestedOnly && (c.Age == 0 || revision > t.RequestedCompactRevision) {
		revision = t.RequestedCompactRevision
	}
	t.CompactRevision = max(t.CompactRevision, revision)
	t.value = uint64(t.CompactRevision)
	return nil
}

// BeginIngest sets State.IsIngesting for the restore or import ID, a number above Replaces that
// its caller chooses. It fails while a move or a fill is unfinished.
type BeginIngest struct {
	ID uint64
	// Replaces must be the current State.IngestID. If that ingest is unfinished, this one takes over.
	Replaces uint64
	// IsResumption requires that Replaces is unfinished. A caller that does not set it must have found
	// the cluster empty after the finish of Replaces.
	IsResumption bool `json:"IsTakeover,omitempty" since:"3"`
	// HistoryFloor raises State.HistoryFloor and State.CompactRevision.
	HistoryFloor domain.Revision
}

func (c BeginIngest) apply(t *transaction) error {
	switch {
	case c.ID <= c.Replaces:
		return NewError(ErrInvalid, "the ingest ID %x is not above %x", c.ID, c.Replaces)
	case t.IngestID != c.ID && t.IngestID != c.Replaces:
		return NewError(ErrConflict, "another restore or import (ID %x) has started", t.IngestID)
	case !t.IsIngesting && (t.IngestID == c.ID || (c.IsResumption && !failpoint.IsEnabled("resumption-of-finished-restore"))):
		return NewError(ErrConflict, "restore or import %x has already finished, and its data is kept", t.IngestID)
	case len(t.Deletions) > 0:
		return NewError(ErrConflict, "the range delete of %v is unfinished; wait for it", t.Deletions[0].Span)
	case len(t.Moves) > 0:
		return NewError(ErrConflict, "move %d is unfinished; wait for it or cancel it", t.Moves[0].ID)
	case t.FindFill(keyspace.Span{}) != nil && t.GetFormatVersion() >= codec.Version4:
		return NewError(ErrConflict, "the recovery of a shard is unfinished; see `kshard status`")
	}
	t.IsIngesting, t.IngestID = true, c.ID
	t.HistoryFloor, t.CompactRevision = max(t.HistoryFloor, c.HistoryFloor), max(t.CompactRevision, c.HistoryFloor)
	return nil
}

// ReserveRevisions raises the sequencer's ceiling above Through, so that the sequencer client's
// Advance(Through) can complete. Do both before FinishIngest.
type ReserveRevisions struct {
	Through domain.Revision
}

func (c ReserveRevisions) apply(t *transaction) error {
	limit := cluster.MaxFloor
	if t.GetFormatVersion() < codec.Version6 {
		limit = cluster.MaxRevision / 2
	}
	if c.Through < 0 || c.Through > limit {
		return NewError(ErrInvalid, "revision %d is outside the supported range 0 to %d", c.Through, limit)
	}
	return t.raiseCeilingAbove(c.Through)
}

// FinishIngest clears State.IsIngesting, and raises State.HistoryFloor and State.CompactRevision
// to the given values.
type FinishIngest struct {
	ID uint64
	// Revision raises State.IngestRevision.
	Revision        domain.Revision
	HistoryFloor    domain.Revision
	CompactRevision domain.Revision
	// ImportedRevision replaces State.ImportedRevision.
	ImportedRevision domain.Revision `json:",omitempty" since:"3"`
	// KeepsLeases is false only in the log entries of earlier releases, whose restores cleared State.Leases.
	KeepsLeases bool `json:"IsImport,omitempty" since:"5"`
}

func (c FinishIngest) apply(t *transaction) error {
	switch {
	case t.IngestID != c.ID:
		return NewError(ErrConflict, "the current restore or import is %x, not %x", t.IngestID, c.ID)
	case !t.IsIngesting:
		return nil
	case max(c.HistoryFloor, c.CompactRevision) > t.Sequencer.Ceiling:
		return NewError(ErrInvalid, "revision %d has not been reserved", max(c.HistoryFloor, c.CompactRevision))
	}
	t.IsIngesting, t.IngestRevision, t.ImportedRevision = false, max(t.IngestRevision, c.Revision), c.ImportedRevision
	t.HistoryFloor, t.CompactRevision = max(t.HistoryFloor, c.HistoryFloor), max(t.CompactRevision, c.CompactRevision)
	if c.HistoryFloor != 0 && !c.KeepsLeases {
		t.Leases = cluster.Leases{}
	}
	// Earlier samples would date ingested revisions to before the ingest.
	t.timeline.Samples = nil
	return nil
}
