package raftstore

import (
	"slices"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

// ApplyBudget bounds the bytes of the entries that the groups of a node apply at the same time.
type ApplyBudget struct {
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
	budget    *ApplyBudget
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

// ShouldEndBatch reports whether the batch's results have reached their limit.
func (m *ResultMemory) ShouldEndBatch() bool { return m.usedBytes >= m.budget.limits.BatchBytes }

// ReleaseBytes returns the bytes to the node's budget.
func (m *ResultMemory) ReleaseBytes() {
	if !failpoint.IsEnabled("results-stay-charged") {
		m.budget.resultBytes.Add(-int64(m.usedBytes))
	}
}

// GetUsedBytes returns the size of the entries being applied, and of their results.
func (b *ApplyBudget) GetUsedBytes() int64 { return int64(b.usedBytes) + b.resultBytes.Load() }

// TryAcquireBytes reports whether a batch may start. Otherwise it calls retry once the batch would be admitted.
func (b *ApplyBudget) TryAcquireBytes(byteCount int, retry func()) bool {
	if byteCount > b.limits.SmallBatchBytes && b.usedBytes >= b.limits.ApplyBytes {
		b.waiters = append(b.waiters, retry)
		return false
	}
	b.usedBytes += byteCount
	return true
}

// ReleaseBytes returns the bytes to the node's budget.
func (b *ApplyBudget) ReleaseBytes(byteCount int) {
	for b.usedBytes -= byteCount; len(b.waiters) > 0 && b.usedBytes < b.limits.ApplyBytes; {
		retry := b.waiters[0]
		b.waiters = slices.Delete(b.waiters, 0, 1)
		retry()
	}
}

// NewApplyBudget returns an unused budget.
func NewApplyBudget(limits *tuning.Replication) *ApplyBudget { return &ApplyBudget{limits: limits} }

// NewResultMemory returns the account of one batch.
func (b *ApplyBudget) NewResultMemory() *ResultMemory { return &ResultMemory{budget: b} }
