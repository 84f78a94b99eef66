package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// BackupReportInterval separates the reports of a continuous backup. Each is a change of the catalog, which all nodes receive.
	BackupReportInterval = 10 * time.Second
	// MaxContinuousBackupCount bounds State.ContinuousBackups.
	MaxContinuousBackupCount = 16
)

// ContinuousBackup is the last report of the command that writes one archive. No promise depends on it.
type ContinuousBackup struct {
	// ArchiveID identifies the archive, and Location describes it for the operator.
	ArchiveID uint64 `json:"archive_id"`
	Location  string `json:"location"`
	// HeldRevision is the oldest revision that the command still needs. It limits State.CompactRevision, unless
	// Settings.MaxHistoryAge or a shard's disk demands more.
	HeldRevision domain.Revision `json:"held_revision"`
	// RestorableRevision is the last revision that the archive can restore, or zero.
	RestorableRevision domain.Revision `json:"restorable_revision"`
	// Lag was the age of that revision, or else of the archive, when a gateway got the report at ReportUnixTime.
	Lag            time.Duration `json:"lag"`
	ReportUnixTime int64         `json:"report_unix_time"`
}

// GetLag returns the reported lag, plus the age of the report once that is overdue.
func (b *ContinuousBackup) GetLag(now time.Time) time.Duration {
	if age := now.Sub(time.Unix(b.ReportUnixTime, 0)); age > 2*BackupReportInterval {
		return domain.ShiftDeadline(b.Lag, age)
	}
	return b.Lag
}

// FindContinuousBackup returns the index of the archive in ContinuousBackups, or -1.
func (s *State) FindContinuousBackup(archiveID uint64) int {
	return slices.IndexFunc(s.ContinuousBackups, func(backup ContinuousBackup) bool { return backup.ArchiveID == archiveID })
}

// Standby is the progress of an ingest that follows an archive. Any number of commands may work on it.
//
// A command raises Limit before it stores a version above it. Once IsPromoting is set, Limit is final, so no
// command stores a later version, and the cluster may open as soon as Stored has reached Limit. Once RevertRevision
// is set, Stored is final too and stays below Limit, and the cluster may open only after a revert to Stored.
type Standby struct {
	IngestID  uint64 `json:"ingest_id"`
	ArchiveID uint64 `json:"archive_id"`
	// The shards have all changes through Stored, and none above Limit.
	Stored      ArchivePosition `json:"stored"`
	Limit       ArchivePosition `json:"limit"`
	IsPromoting bool            `json:"is_promoting,omitempty"`
	// IsSkipping means that a command stores only the differences between the states at Stored and Limit. Only a skip to a
	// later Limit may replace it, and no state between Stored and Limit is complete.
	IsSkipping bool `json:"is_skipping,omitempty" since:"7"`
	// SkipRevision is the revision of the Limit before that of the skip. The catalog sets it. Above Stored, the shards may have
	// any part of the versions through it.
	SkipRevision domain.Revision `json:"skip_revision,omitempty" since:"7"`
	// RevertRevision, unless zero, is below the revisions of the versions that undo the changes above Stored.
	RevertRevision domain.Revision `json:"revert_revision,omitempty" since:"7"`
}

// GetFinalPosition returns the state with which the cluster would open if a promotion began now.
func (s *Standby) GetFinalPosition() ArchivePosition {
	if s.RevertRevision != 0 {
		return s.Stored
	}
	return s.Limit
}

// ArchivePosition is a revision that an archive can restore.
type ArchivePosition struct {
	// Sequence numbers the segment that ends at Revision.
	Sequence uint64          `json:"sequence"`
	Revision domain.Revision `json:"revision"`
	// Ceiling was above all revisions that the source had issued at Time.
	Ceiling domain.Revision `json:"ceiling"`
	Time    time.Time       `json:"time"`
}

// CanBeInOneLog reports whether the sequence numbers of p and other order them as their revisions do.
// A backup uses the numbers of lost segments again.
func (p ArchivePosition) CanBeInOneLog(other ArchivePosition) bool {
	return p.Revision == other.Revision || cmp.Compare(p.Sequence, other.Sequence) == cmp.Compare(p.Revision, other.Revision)
}

// GetStandby returns the standby that the cluster is, or nil.
func (s *State) GetStandby() *Standby {
	if !s.IsIngesting || s.Standby == nil || s.Standby.IngestID != s.IngestID {
		return nil
	}
	return s.Standby
}
