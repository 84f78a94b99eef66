package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

// applyBudget bounds the bytes of the entries that the groups of a node apply at the same time.
type applyBudget struct {
	limits    *tuning.Replication
	usedBytes int
	// waiters is in order of arrival, and empty while usedBytes is below the limit.
	waiters []func()
}

// tryAcquireBytes reports whether a batch may start. Otherwise it calls retry once the batch would be admitted.
func (b *applyBudget) tryAcquireBytes(byteCount int, retry func()) bool {
	if byteCount > b.limits.SmallBatchBytes && b.usedBytes >= b.limits.ApplyBytes {
		b.waiters = append(b.waiters, retry)
		return false
	}
	b.usedBytes += byteCount
	return true
}

func (b *applyBudget) releaseBytes(byteCount int) {
	for b.usedBytes -= byteCount; len(b.waiters) > 0 && b.usedBytes < b.limits.ApplyBytes; {
		retry := b.waiters[0]
		b.waiters = slices.Delete(b.waiters, 0, 1)
		retry()
	}
}
