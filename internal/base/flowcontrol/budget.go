package flowcontrol

import "sync/atomic"

// Unlimited is a limit that no usage reaches.
const Unlimited = 1 << 50

// Budget is a node in a tree of memory limits. Its usage includes that of its descendants.
//
// A child may hold only its share of what the other children leave. It therefore gets most of an idle
// parent, n saturated children converge on equal parts, and some of the parent always remains for a
// child that holds little. No holder has to be evicted for that.
//
// Concurrent callers can each see the same headroom, so usage may exceed a limit by one request for
// each goroutine.
type Budget struct {
	parent *Budget
	limit  int64
	share  float64
	used   atomic.Int64
	// unflushed is the part of used that the ancestors lack. Its magnitude stays below flushSize.
	unflushed, flushSize int64
}

// NewBudget returns a root of limit bytes.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit} }

// NewChild returns a budget of at most limit bytes, and at most the fraction share of what the other
// children of b leave.
func (b *Budget) NewChild(limit int64, share float64) *Budget {
	return &Budget{parent: b, limit: limit, share: share}
}

// NewShare is NewChild without a fixed limit.
func (b *Budget) NewShare(share float64) *Budget { return b.NewChild(Unlimited, share) }

// NewBuffer returns a child that may use all of b, and charges b only in steps of flushSize bytes or
// at Flush. That keeps goroutines from contending for the counters of b. Only one goroutine may use
// the child and its descendants.
func (b *Budget) NewBuffer(flushSize int64) *Budget {
	buffer := b.NewShare(1)
	buffer.flushSize = flushSize
	return buffer
}

// Flush charges the parent of a buffer with what it lacks.
func (b *Budget) Flush() {
	if b.unflushed != 0 {
		b.parent.Add(b.unflushed)
		b.unflushed = 0
	}
}

// Add charges size bytes whatever the headroom. A negative size releases them.
func (b *Budget) Add(size int64) {
	b.used.Add(size)
	switch {
	case b.flushSize > 0:
		b.unflushed += size
		if max(b.unflushed, -b.unflushed) >= b.flushSize {
			b.Flush()
		}
	case b.parent != nil:
		b.parent.Add(size)
	}
}

// TryAdd charges size bytes if they fit in the headroom, and reports whether they did.
func (b *Budget) TryAdd(size int64) bool {
	if size > b.GetHeadroom() {
		return false
	}
	b.Add(size)
	return true
}

// GetUsed returns the charged bytes.
func (b *Budget) GetUsed() int64 { return b.used.Load() }

// GetLimit returns the fixed limit.
func (b *Budget) GetLimit() int64 { return b.limit }

// GetHeadroom returns how many more bytes b may hold. It is negative while b is above its share.
func (b *Budget) GetHeadroom() int64 {
	used := b.used.Load()
	if b.parent == nil {
		return b.limit - used
	}
	available := used - b.unflushed + b.parent.GetHeadroom()
	return min(b.limit, int64(b.share*float64(available))) - used
}

// AddUsage adds size to the entry of key, and removes it at zero. It serves holders that are too many for a Budget each.
func AddUsage[Key comparable](usedBytes map[Key]int64, key Key, size int64) {
	if size += usedBytes[key]; size == 0 {
		delete(usedBytes, key)
	} else {
		usedBytes[key] = size
	}
}
