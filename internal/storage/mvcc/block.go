package mvcc

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// countDelta is the change of a block's live-key count at one revision.
type countDelta struct {
	revision domain.Revision
	amount   int64
}

func sumDeltasAbove(deltas []countDelta, revision domain.Revision) (sum int64) {
	for _, delta := range deltas {
		if delta.revision > revision {
			sum += delta.amount
		}
	}
	return sum
}

// block summarizes the keys from start to the next block's start. Its count at a retained revision
// R is liveCount minus the deltas above R, each of which is either in recent or in one count page.
type block struct {
	start string

	liveCount int64
	// lastChanged is at or above the revision of every delta.
	lastChanged domain.Revision
	// byteCount sums roundSize over the live keys.
	byteCount     int64
	deadlineCount int64
	// storedCount estimates the keys with any stored version, which is the cost of a scan.
	storedCount int64
	// oldestPage and newestPage are the last revisions of those pages, or zero without pages.
	oldestPage, newestPage domain.Revision
	// pagedSum is the running sum of the paged deltas at the end of the newest page.
	pagedSum int64
	// recent is in arrival order, which differs from revision order after an import. Readers share its elements.
	recent []countDelta

	// index is the position in blockDirectory.list.
	index int
	// isDirty reports that the block is in blockDirectory.dirty.
	isDirty bool
}

// roundSize keeps the three leading bits of the size of a key and its value, so that most
// overwrites leave their block's record unchanged.
func roundSize(size int) int64 {
	shift := max(bits.Len(uint(size))-3, 0)
	return int64(size>>shift<<shift + 1<<shift>>1)
}

// addKey adds (sign 1) or removes (sign -1) a live version in the totals.
func (b *block) addKey(sign int64, size int, hasDeadline bool) {
	b.liveCount += sign
	b.byteCount += sign * roundSize(size)
	if hasDeadline {
		b.deadlineCount += sign
	}
}

func (b *block) addDelta(revision domain.Revision, amount int64) {
	b.recent = append(b.recent, countDelta{revision, amount})
	b.lastChanged = max(b.lastChanged, revision)
}

func (b *block) appendRecord(buffer []byte) []byte {
	for _, field := range [...]int64{
		b.liveCount, int64(b.lastChanged), b.byteCount, b.deadlineCount, b.storedCount,
		int64(b.oldestPage), int64(b.newestPage),
	} {
		buffer = appendUnsigned(buffer, field)
	}
	return appendDeltas(binary.AppendVarint(buffer, b.pagedSum), b.recent)
}

// decodeRecord sets the stored fields. It leaves recent empty if no delta is above revision.
func (b *block) decodeRecord(record []byte, revision domain.Revision) (err error) {
	fields := decoder{data: record}
	b.liveCount, b.lastChanged = fields.readUnsigned(), fields.readRevision()
	b.byteCount, b.deadlineCount, b.storedCount = fields.readUnsigned(), fields.readUnsigned(), fields.readUnsigned()
	b.oldestPage, b.newestPage, b.pagedSum = fields.readRevision(), fields.readRevision(), fields.readSigned()
	b.recent = b.recent[:0]
	if b.lastChanged > revision {
		b.recent = fields.readDeltas(b.recent)
	}
	return fields.err
}

func appendDeltas(buffer []byte, deltas []countDelta) []byte {
	var previous domain.Revision
	for _, delta := range deltas {
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, int64(delta.revision-previous)), delta.amount)
		previous = delta.revision
	}
	return buffer
}

// readDeltas appends the rest of the record to deltas.
func (d *decoder) readDeltas(deltas []countDelta) []countDelta {
	var revision domain.Revision
	for d.hasMore() {
		revision += domain.Revision(d.readSigned())
		deltas = append(deltas, countDelta{revision, d.readSigned()})
	}
	return deltas
}

// normalizeDeltas sorts deltas in place, joins those of one revision and drops those at or below
// compactRevision.
func normalizeDeltas(deltas []countDelta, compactRevision domain.Revision) []countDelta {
	slices.SortFunc(deltas, func(a, b countDelta) int { return cmp.Compare(a.revision, b.revision) })
	result := deltas[:0]
	for _, delta := range deltas {
		if last := len(result) - 1; last >= 0 && result[last].revision == delta.revision {
			result[last].amount += delta.amount
		} else if delta.revision > compactRevision {
			result = append(result, delta)
		}
	}
	return result
}

func appendPageKey(buffer []byte, start string, lastRevision domain.Revision) []byte {
	return appendRevision(appendPrefix(buffer, tableCountPages, start), lastRevision)
}

// decodeTrailingRevision returns the revision at the end of a Pebble key.
func decodeTrailingRevision(key []byte) domain.Revision {
	return decodeRevision(key[max(len(key)-revisionSize, 0):])
}
