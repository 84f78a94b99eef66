package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

const (
	// maxBufferedBytes bounds the log entries that a source keeps in memory for the tail.
	maxBufferedBytes = 64 << 20
	// After the tail has been incomplete for maxLagDuration, the source admits only half a chunk
	// of writes to the span per export, for the rest of the move. The limit does not apply while
	// no export has been answered for writeLimitLifetime plus four round trips to the destination.
	maxLagDuration     = 10 * time.Second
	writeLimitLifetime = 500 * time.Millisecond
)

// changeBatch holds the versions that one log entry added to the moving span, in revision order.
type changeBatch struct {
	versions []domain.StoredVersion
	// byteCount is the size of the entry, which the values keep in memory.
	byteCount int
}

func (b *changeBatch) getLastRevision() domain.Revision {
	return b.versions[len(b.versions)-1].ModRevision
}

// outgoingMove is the source leader's state of a move, from the first export on. Losing it costs
// only time: the store has the same changes.
type outgoingMove struct {
	move domain.MoveID
	// batches hold every applied change of the span above after.
	batches   []changeBatch
	after     domain.Revision
	byteCount int

	// exportTime is the time of the last export, and caughtUpTime of the last with a complete tail.
	exportTime, caughtUpTime time.Duration
	isLimitingWrites         bool
	roundTrip                time.Duration
	// admissibleBytes is what remains of the limit until the next export.
	admissibleBytes int
}

// recordEntry must be called for every applied entry.
func (o *outgoingMove) recordEntry(result *applyResult, entryBytes int) {
	if o.move == 0 {
		return
	}
	if o.move != result.state.Move.ID {
		*o = outgoingMove{}
	} else if len(result.movingVersions) > 0 {
		o.batches, o.byteCount = append(o.batches, changeBatch{result.movingVersions, entryBytes}), o.byteCount+entryBytes
		o.dropChanges(0)
	}
}

// dropChanges drops the batches at or below through, and the oldest ones beyond maxBufferedBytes.
func (o *outgoingMove) dropChanges(through domain.Revision) {
	for len(o.batches) > 0 && (o.batches[0].getLastRevision() <= through || o.byteCount > maxBufferedBytes) {
		o.after, o.byteCount = o.batches[0].getLastRevision(), o.byteCount-o.batches[0].byteCount
		o.batches[0], o.batches = changeBatch{}, o.batches[1:]
	}
}

// visitChanges visits about maxBytes of the buffered changes above after, and returns the
// revision through which it visited all. lastRevision is the shard's last applied revision.
func (o *outgoingMove) visitChanges(after, lastRevision domain.Revision, maxBytes int, visit func(*domain.StoredVersion)) (reached domain.Revision) {
	byteCount := 0
	for _, batch := range o.batches {
		for index := range batch.versions {
			version := &batch.versions[index]
			if byteCount >= maxBytes {
				return version.ModRevision - 1
			}
			if version.ModRevision > after {
				visit(version)
				byteCount += mvcc.GetItemSize(&version.KeyValue)
			}
		}
	}
	return lastRevision
}

func (o *outgoingMove) recordExport(now time.Duration, isTailComplete bool, chunkBytes int) {
	// An absent destination is not a slow one.
	if isTailComplete || now-o.exportTime > exportTimeout+4*o.roundTrip {
		o.caughtUpTime = now
	}
	o.exportTime, o.admissibleBytes = now, chunkBytes/2
	o.isLimitingWrites = o.isLimitingWrites || now-o.caughtUpTime > maxLagDuration
}

// admitWrite reports whether a write of byteCount bytes to the moving span may proceed.
func (o *outgoingMove) admitWrite(now time.Duration, byteCount int) bool {
	if o.isLimitingWrites && o.admissibleBytes <= 0 && now-o.exportTime < writeLimitLifetime+4*o.roundTrip {
		return false
	}
	o.admissibleBytes -= byteCount
	return true
}
