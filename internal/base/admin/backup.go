package admin

import (
	"time"
)

// The controller's methods for backups, with their request and reply bodies.
const (
	MethodFindRevision = "revision.find" // FindRevisionRequest, domain.Revision
	MethodRecordBackup = "backup.record" // RecordBackupRequest, none
)

// FindRevisionRequest asks for the highest retained revision that is known to be at least Age old.
type FindRevisionRequest struct {
	Age time.Duration `json:"age"`
}

// RecordBackupRequest reports a complete backup of the cluster as it was at StartTime.
type RecordBackupRequest struct {
	StartTime time.Time `json:"start_time"`
}
