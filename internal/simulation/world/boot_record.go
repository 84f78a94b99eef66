package world

import (
	"strconv"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// BootRecord implements witness.BootRecord for the last disk of a machine. An assignment copies it.
type BootRecord struct {
	bootCount int
	disk      domain.DiskID
	sequence  uint64
}

// RestartMachine clears the record.
func (r *BootRecord) RestartMachine() { *r = BootRecord{bootCount: r.bootCount + 1} }

// GetBootID implements witness.BootRecord.
func (r *BootRecord) GetBootID() string { return strconv.Itoa(r.bootCount) }

// ReadSequence implements witness.BootRecord.
func (r *BootRecord) ReadSequence(disk domain.DiskID) uint64 {
	if disk != r.disk {
		return 0
	}
	return r.sequence
}

// WriteSequence implements witness.BootRecord.
func (r *BootRecord) WriteSequence(disk domain.DiskID, sequence uint64) error {
	r.disk, r.sequence = disk, sequence
	return nil
}
