package process

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	sharedMemoryDirectory = "/dev/shm"
	bootIDPath            = "/proc/sys/kernel/random/boot_id"
	sequenceSize          = 8
)

// bootRecord implements witness.BootRecord with one file for each disk.
type bootRecord struct {
	directory, bootID string
	// file is that of disk, or nil before the first write.
	file *os.File
	disk domain.DiskID
}

// OpenBootRecord returns the record that this user's nodes keep on this machine, or nil if shared memory is unusable.
func OpenBootRecord() witness.BootRecord {
	record, err := openBootRecord(sharedMemoryDirectory, bootIDPath)
	if err != nil {
		return nil
	}
	return record
}

// openBootRecord uses a private directory in parentDirectory, which other users may be able to write.
func openBootRecord(parentDirectory, bootIDPath string) (*bootRecord, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	r := &bootRecord{bootID: strings.TrimSpace(string(bootID))}
	r.directory = filepath.Join(parentDirectory, fmt.Sprintf("kshard-%d-%s", os.Geteuid(), r.bootID))
	if err := os.Mkdir(r.directory, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	info, err := os.Lstat(r.directory)
	if err != nil {
		return nil, err
	}
	if status, ok := info.Sys().(*syscall.Stat_t); !ok || !info.IsDir() || int(status.Uid) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return nil, fmt.Errorf("%q is not a directory that only user %d can write", r.directory, os.Geteuid())
	}
	return r, nil
}

func (r *bootRecord) getPath(disk domain.DiskID) string {
	return filepath.Join(r.directory, fmt.Sprintf("disk-%x", uint64(disk)))
}

// GetBootID implements witness.BootRecord.
func (r *bootRecord) GetBootID() string { return r.bootID }

// ReadSequence implements witness.BootRecord.
func (r *bootRecord) ReadSequence(disk domain.DiskID) uint64 {
	contents, err := os.ReadFile(r.getPath(disk))
	if err != nil || len(contents) != sequenceSize {
		return 0
	}
	return binary.LittleEndian.Uint64(contents)
}

// WriteSequence implements witness.BootRecord. A missing record proves nothing and an outdated one is wrong, so it
// fails only if it can neither write nor delete the record. A full file system thus does not stop the node.
func (r *bootRecord) WriteSequence(disk domain.DiskID, sequence uint64) (err error) {
	if r.file == nil || r.disk != disk {
		r.closeFile()
		r.disk = disk
		r.file, err = os.OpenFile(r.getPath(disk), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, err = r.file.WriteAt(binary.LittleEndian.AppendUint64(nil, sequence), 0)
	}
	if err == nil {
		return nil
	}
	r.closeFile()
	if r.ReadSequence(disk) == 0 {
		return nil
	}
	return os.Remove(r.getPath(disk))
}

func (r *bootRecord) closeFile() {
	_ = r.file.Close() // fails only for a nil file
	r.file = nil
}
