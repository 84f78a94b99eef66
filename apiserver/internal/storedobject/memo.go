package storedobject

import (
	"sync"
	"sync/atomic"
)

// memo keeps the first successful result of a computation. It keeps no error, because that of a KMS plugin or a
// conversion webhook may be transient.
type memo[Value any] struct {
	// value is constant once hasValue is set.
	hasValue atomic.Bool
	value    Value

	mutex        sync.Mutex
	attemptCount atomic.Int64
	lastError    error
}

// getValue returns an error only from an attempt that started during this call. Concurrent calls share that attempt.
func (m *memo[Value]) getValue(compute func() (Value, error)) (Value, error) {
	if m.hasValue.Load() {
		return m.value, nil
	}
	earlierCount := m.attemptCount.Load()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.hasValue.Load() && m.attemptCount.Load() == earlierCount {
		m.attemptCount.Add(1)
		m.value, m.lastError = compute()
		m.hasValue.Store(m.lastError == nil)
	}
	return m.value, m.lastError
}
