package raftgroup

import (
	"slices"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

// applyBudget bounds the bytes of the entries that the groups of a node apply at the same time.
type applyBudget struct {
	limits    *tuning.Replication
	usedBytes int
	// waiters is in order of arrival, and empty while usedBytes is below the limit.
	waiters []func()
	// resultBytes is the sum over each open ResultMemory.
	resultBytes atomic.Int64
}

// ResultMemory counts the stored data that the results of one batch hold, which the size of its entries does
// not bound. A nil ResultMemory has no limit.
type ResultMemory struct {
	budget    *applyBudget
	usedBytes int
}

// TryAddBytes reports whether the batch may hold byteCount more bytes.
func (m *ResultMemory) TryAddBytes(byteCount int) bool {
	if m == nil || byteCount == 0 {
		return true
	}
	limits := m.budget.limits
	if m.usedBytes+byteCount > limits.SmallBatchBytes && m.budget.resultBytes.Load() >= int64(limits.ApplyBytes) {
		return false
	}
	m.usedBytes += byteCount
	m.budget.resultBytes.Add(int64(byteCount))
	return true
}

func (m *ResultMemory) shouldEndBatch() bool { return m.usedBytes >= m.budget.limits.BatchBytes }

func (m *ResultMemory) releaseBytes() { m.budget.resultBytes.Add(-int64(m.usedBytes)) }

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

// newApplyBudget returns an unused budget.
func newApplyBudget(limits *tuning.Replication) *applyBudget { return &applyBudget{limits: limits} }

// newResultMemory returns the account of one batch.
func (b *applyBudget) newResultMemory() *ResultMemory { return &ResultMemory{budget: b} }
