package admin

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The controller's methods for backups, with their request and reply bodies.
const (
	MethodFindRevision = "revision.find" // FindRevisionRequest, domain.Revision
	MethodFindAge      = "revision.age"  // FindAgeRequest, time.Duration
	MethodRemoveBackup = "backup.remove" // RemoveBackupRequest, CancelReply
	MethodRecordBackup = "backup.record" // RecordBackupRequest, none
)

// FindRevisionRequest asks for the highest retained revision that is known to be at least Age old.
type FindRevisionRequest struct {
	Age time.Duration `json:"age"`
}

// FindAgeRequest asks how long ago the cluster was at Revision.
type FindAgeRequest struct {
	Revision domain.Revision `json:"revision"`
}

// RemoveBackupRequest deletes the last report of a continuous backup.
type RemoveBackupRequest struct {
	ArchiveID uint64 `json:"archive_id"`
}

// ContinuousBackup is the part of a Status for one archive.
type ContinuousBackup struct {
	ID       string `json:"id"`
	Location string `json:"location"`
	// RestorableRevision is zero until the first base is complete. LagSeconds is its age, or else that of the archive.
	RestorableRevision domain.Revision `json:"restorable_revision"`
	LagSeconds         float64         `json:"lag_seconds"`
}

// Standby is the part of a Status for a cluster that follows an archive.
type Standby struct {
	Revision   domain.Revision `json:"revision"`
	LagSeconds float64         `json:"lag_seconds"`
}

// RecordBackupRequest reports a complete backup of the cluster as it was at StartTime.
type RecordBackupRequest struct {
	StartTime time.Time `json:"start_time"`
}
