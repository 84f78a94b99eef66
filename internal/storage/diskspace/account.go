package diskspace

import (
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// assumedTotalBytes is the capacity of a disk that has never been measured.
const assumedTotalBytes = 100 << 30

// Account holds the reservations of one disk.
type Account struct {
	fs        vfs.FS
	directory string

	mutex     sync.Mutex
	lastUsage Usage
	// reservedBytes is the sum of all reservations, and urgentBytes that of the urgent ones.
	reservedBytes, urgentBytes int64
}

// NewAccount returns the account of the disk that holds directory.
func NewAccount(fs vfs.FS, directory string) *Account { return &Account{fs: fs, directory: directory} }

// MeasureUsage asks the file system. After a failure, nothing counts as free.
func (a *Account) MeasureUsage() Usage {
	usage, err := a.fs.GetDiskUsage(a.directory)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil && !errors.Is(err, vfs.ErrUnsupported) && !errors.Is(err, errors.ErrUnsupported) {
		a.lastUsage = Usage{TotalBytes: cmp.Or(a.lastUsage.TotalBytes, assumedTotalBytes)}
	} else {
		const maxBytes = 1 << 56 // Some network file systems report a capacity of 2^63.
		a.lastUsage = Usage{TotalBytes: int64(min(usage.TotalBytes, maxBytes)), FreeBytes: int64(min(usage.AvailBytes, maxBytes))}
	}
	return a.lastUsage
}

// GetLastUsage returns the last result of MeasureUsage.
func (a *Account) GetLastUsage() Usage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lastUsage
}

// Reservation is space that one job is going to write.
type Reservation struct {
	account   *Account
	isUrgent  bool
	byteCount int64
}

// NewReservation returns an empty reservation. An urgent one is for a single file. It competes only with
// other urgent ones, because all others leave much more free.
func (a *Account) NewReservation(isUrgent bool) *Reservation {
	return &Reservation{account: a, isUrgent: isUrgent}
}

// TryReserve adds byteCount bytes, if thresholdBytes of usage remain free after all competing reservations.
func (r *Reservation) TryReserve(usage Usage, byteCount, thresholdBytes int64) bool {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	competingBytes := r.account.reservedBytes
	if r.isUrgent {
		competingBytes = r.account.urgentBytes
	}
	if !usage.HasFreeBytes(competingBytes + byteCount + thresholdBytes) {
		return false
	}
	r.addBytes(byteCount)
	return true
}

// RecordWrite shrinks the reservation by byteCount bytes, which measurements now show.
func (r *Reservation) RecordWrite(byteCount int64) {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	r.addBytes(-min(byteCount, r.byteCount))
}

// Release returns the rest of the reservation.
func (r *Reservation) Release() {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	r.addBytes(-r.byteCount)
}

func (r *Reservation) addBytes(byteCount int64) {
	r.byteCount += byteCount
	if r.account.reservedBytes += byteCount; r.isUrgent {
		r.account.urgentBytes += byteCount
	}
}
