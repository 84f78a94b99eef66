package engine

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

const lowSpaceGarbageRatio = 0.05

// maxBufferSize bounds the work of one flush.
const maxBufferSize = 128 << 20

// Pool limits the total size of the write buffers of a node's databases, so that a busy database can
// use the memory that idle ones do not need. It is safe for concurrent use.
type Pool struct {
	// Pacer has no effect unless isPaced is true.
	Pacer   Pacer
	isPaced bool

	memoryLimit, maxBufferSize int64
	batches                    batchMemory
	isLowOnSpace               atomic.Bool
	// account is nil if compactions reserve no disk space.
	account *diskspace.Account

	// mutex is acquired after DB.mutex.
	mutex    sync.Mutex
	released sync.Cond
	// limit is at most memoryLimit and diskLimit. retainedSize is that of the drained buffers that snapshots hold.
	limit, diskLimit, retainedSize int64
	// filling has the size of each active buffer, until it moves to scheduled with the start of its flush.
	filling, scheduled map[*DB]int64
	// fillingSize is the sum of filling. It stays within half of limit, so a flush is running whenever
	// totalSize, which counts every buffer until the end of its flush, exceeds limit.
	fillingSize, totalSize int64
}

// NewPool returns a pool of limit bytes. A buffer briefly takes twice its size while it is drained.
func NewPool(limit int64) *Pool {
	p := &Pool{memoryLimit: limit, limit: limit, diskLimit: limit, maxBufferSize: min(limit/2, maxBufferSize), filling: map[*DB]int64{}, scheduled: map[*DB]int64{}}
	p.released.L, p.batches = &p.mutex, newBatchMemory(limit)
	return p
}

// SetDiskSpace also limits the buffers to size, the disk space that their flushes may need. While isLowOnSpace is
// true, the databases keep at most lowSpaceGarbageRatio of deleted values in their blob files.
func (p *Pool) SetDiskSpace(size int64, isLowOnSpace bool) {
	p.isLowOnSpace.Store(isLowOnSpace)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.diskLimit = size
	p.updateLimit()
}

func (p *Pool) addRetainedBytes(size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.retainedSize += int64(size)
	p.updateLimit()
}

// updateLimit lets snapshots retain about memoryLimit. The active buffers, which fill half of the limit, must fit in the rest of that.
func (p *Pool) updateLimit() {
	const minLimitDivisor = 16
	p.limit = min(p.memoryLimit, p.diskLimit, max(2*(p.memoryLimit-p.retainedSize), p.memoryLimit/minLimitDivisor))
	p.flushLargestBuffers()
}

// SetAccount makes the compactions of the pool's databases reserve their disk space. No database may be open.
func (p *Pool) SetAccount(account *diskspace.Account) { p.account = account }

// EnablePacing makes flushes and compactions sleep in real time, which a simulation cannot allow. No database may be open.
func (p *Pool) EnablePacing() { p.isPaced = true }

// selectFlushSize returns a size slightly below maxBufferSize that depends on directory. The replicas of a shard
// receive the same commits, and would otherwise drain their buffers at the same time, on a core each.
func (p *Pool) selectFlushSize(directory string) int64 {
	const spreadDivisor = 8
	if !p.isPaced {
		return p.maxBufferSize
	}
	return p.maxBufferSize - int64(xxhash.Sum64String(directory)%uint64(p.maxBufferSize/spreadDivisor+1))
}

// GetTotalSize returns the bytes that have not been flushed.
func (p *Pool) GetTotalSize() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.totalSize
}

// getBufferSize returns the size of the active buffer of db.
func (p *Pool) getBufferSize(db *DB) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.filling[db] + p.scheduled[db]
}

// IsNearlyFull reports whether commits will soon wait for the running flushes.
func (p *Pool) IsNearlyFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.totalSize > p.limit/4*3
}

// WaitForFlushes returns once no buffer is being flushed or is scheduled for that. Tests in simulated time use it.
func (p *Pool) WaitForFlushes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.totalSize > p.fillingSize {
		p.released.Wait()
	}
}

// waitForMemory returns once neither the pool nor the active buffer of db is full.
func (p *Pool) waitForMemory(db *DB) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.totalSize > p.limit || p.scheduled[db] > 2*maxBufferSize {
		p.released.Wait()
	}
}

// addBytes records the growth of the active buffer of db, and starts the flushes that it requires.
func (p *Pool) addBytes(db *DB, size int64) {
	p.Pacer.addCommittedBytes(size)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totalSize += size
	if p.scheduled[db] > 0 {
		p.scheduled[db] += size
		return
	}
	p.filling[db] += size
	p.fillingSize += size
	if p.filling[db] > db.flushSize {
		p.scheduleFlush(db)
	}
	p.flushLargestBuffers()
}

func (p *Pool) flushLargestBuffers() {
	for p.fillingSize > p.limit/2 {
		var largest *DB
		for db, size := range p.filling {
			if size > p.filling[largest] {
				largest = db
			}
		}
		p.scheduleFlush(largest)
	}
}

func (p *Pool) scheduleFlush(db *DB) {
	p.scheduled[db] = p.removeFilling(db)
	go db.flushUntilClosed()
}

func (p *Pool) removeFilling(db *DB) (size int64) {
	size = p.filling[db]
	p.fillingSize -= size
	delete(p.filling, db)
	return size
}

// beginFlush records that db has no active buffer, and returns the size of the one that it had.
func (p *Pool) beginFlush(db *DB) (size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size = p.removeFilling(db) + p.scheduled[db]
	delete(p.scheduled, db)
	return size
}

// finishFlush releases a result of beginFlush.
func (p *Pool) finishFlush(size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totalSize -= size
	p.released.Broadcast()
}
