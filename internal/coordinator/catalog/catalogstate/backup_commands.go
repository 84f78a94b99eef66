package catalogstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// RecordBackup sets State.LastBackupUnixTime. It may lower it, so that one backup from a machine
// whose clock is ahead does not hide the age of later ones.
type RecordBackup struct {
	_        struct{} `since:"3"`
	UnixTime int64
}

func (c RecordBackup) apply(t *transaction) error {
	t.LastBackupUnixTime = c.UnixTime
	return nil
}

// ReportContinuousBackup adds or replaces an element of State.ContinuousBackups. A late copy can only hold more history.
type ReportContinuousBackup struct {
	_      struct{} `since:"6"`
	Backup cluster.ContinuousBackup
}

func (c ReportContinuousBackup) apply(t *transaction) error {
	const maxLocationBytes = 256
	switch index := t.FindContinuousBackup(c.Backup.ArchiveID); {
	case c.Backup.HeldRevision < 0 || c.Backup.Lag < 0 || len(c.Backup.Location) > maxLocationBytes:
		return NewError(ErrInvalid, "held revision %d or lag %v is negative, or the location exceeds %d bytes", c.Backup.HeldRevision, c.Backup.Lag, maxLocationBytes)
	case index >= 0:
		// A command that restarts before each base is complete must not reset the lag.
		if previous := t.ContinuousBackups[index]; c.Backup.RestorableRevision == 0 {
			age := time.Duration(max(c.Backup.ReportUnixTime-previous.ReportUnixTime, 0)) * time.Second
			c.Backup.RestorableRevision, c.Backup.Lag = previous.RestorableRevision, domain.ShiftDeadline(previous.Lag, age)
		}
		t.ContinuousBackups = slices.Clone(t.ContinuousBackups)
		t.ContinuousBackups[index] = c.Backup
	case len(t.ContinuousBackups) >= cluster.MaxContinuousBackupCount:
		return NewError(ErrConflict, "the cluster has %d continuous backups; remove a stopped one with `kshard cancel --backup ID`", len(t.ContinuousBackups))
	default:
		t.ContinuousBackups = append(slices.Clip(t.ContinuousBackups), c.Backup)
	}
	t.advanceCompaction()
	return nil
}

// RemoveContinuousBackup deletes an element of State.ContinuousBackups, if it exists.
type RemoveContinuousBackup struct {
	_         struct{} `since:"6"`
	ArchiveID uint64
}

func (c RemoveContinuousBackup) apply(t *transaction) error {
	if index := t.FindContinuousBackup(c.ArchiveID); index >= 0 {
		t.ContinuousBackups = append([]cluster.ContinuousBackup(nil), slices.Delete(slices.Clone(t.ContinuousBackups), index, index+1)...)
	}
	return nil
}

// limitToBackupHolds lowers a compaction revision to what the continuous backups need.
func (t *transaction) limitToBackupHolds(revision domain.Revision) domain.Revision {
	// A stopped backup must not hold history indefinitely, even without Settings.MaxHistoryAge.
	const defaultMaxHoldAge = 2 * time.Hour
	for _, backup := range t.ContinuousBackups {
		revision = min(revision, max(backup.HeldRevision, t.timeline.FindRevision(cmp.Or(t.Settings.MaxHistoryAge, defaultMaxHoldAge))))
	}
	return revision
}

// AdvanceStandby creates State.Standby, or raises its positions as far as its rules allow. The caller reads the result from the state.
type AdvanceStandby struct {
	_       struct{} `since:"6"`
	Standby cluster.Standby
}

func (c AdvanceStandby) apply(t *transaction) error {
	next, current := c.Standby, t.GetStandby()
	switch {
	case !t.IsIngesting || t.IngestID != next.IngestID || (current != nil && current.ArchiveID != next.ArchiveID):
		return NewError(ErrConflict, "standby %x has been promoted, aborted or replaced", next.IngestID)
	case next.Stored.Sequence > next.Limit.Sequence:
		return NewError(ErrInvalid, "stored segment %d is above the limit %d", next.Stored.Sequence, next.Limit.Sequence)
	case current == nil:
		t.Standby = &next
		return nil
	case current.RevertRevision != 0:
		return nil
	case conflictsWithSkip(*current, next) || (t.GetFormatVersion() >= codec.Version7 && !next.Limit.CanBeInOneLog(current.Limit)):
		return NewError(ErrConflict, "standby %x has segment %d and the limit %d, which another command has changed", next.IngestID, current.Stored.Sequence, current.Limit.Sequence)
	}
	if next.SkipRevision = current.SkipRevision; next.IsSkipping && next.Limit.Sequence > current.Limit.Sequence {
		next.SkipRevision = current.Limit.Revision
	}
	if next.Limit.Sequence < current.Limit.Sequence || (current.IsPromoting && !failpoint.IsEnabled("standby-advances-during-promotion")) {
		next.Limit = current.Limit
	}
	if next.Stored.Sequence < current.Stored.Sequence {
		next.Stored = current.Stored
	}
	if next.IsSkipping = (next.IsSkipping || current.IsSkipping) && next.Stored.Sequence < next.Limit.Sequence; !next.IsSkipping {
		next.SkipRevision = 0
	}
	if next.IsPromoting = next.IsPromoting || current.IsPromoting; !next.IsPromoting || next.Stored.Revision >= next.Limit.Revision {
		next.RevertRevision = 0
	}
	t.Standby = &next
	return nil
}

// conflictsWithSkip reports whether next would mix the changes of a skip with any others above its SkipRevision.
func conflictsWithSkip(current, next cluster.Standby) bool {
	switch {
	case !next.IsSkipping:
		return current.IsSkipping && next.Limit.Sequence > current.Stored.Sequence
	case next.Limit.Sequence > current.Limit.Sequence:
		return current.IsPromoting || next.Stored.Sequence != current.Stored.Sequence || next.Limit.Revision < current.Limit.Revision
	}
	isFinished := next.Stored.Sequence == current.Limit.Sequence && current.Stored.Sequence == current.Limit.Sequence
	return next.Limit.Sequence != current.Limit.Sequence || next.Limit.Revision != current.Limit.Revision || (!current.IsSkipping && !isFinished)
}
