package watch

import (
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	// watchBytes approximates the memory of a watch with a topic and a feed of its own, and keyCopyCount
	// is how often its keys count.
	watchBytes   = 4 << 10
	keyCopyCount = 2
	// Beyond Options.MaxWatches, another 1/reservedWatchDivisor of it is open to the streams, and to the
	// namespaces of a stream, that have few watches.
	reservedWatchDivisor = 8
	ownerShare           = 0.5
)

// watchOwner stands for the user of a watch.
type watchOwner struct {
	stream    *Stream
	namespace string
}

// watchMemory counts the memory of all watches, and of each owner that has one.
type watchMemory struct {
	total         *flowcontrol.Budget
	reservedBytes int64
	usedBytes     map[watchOwner]int64
}

func (o Options) newWatchMemory() *watchMemory {
	reservedBytes := int64(o.MaxWatches/reservedWatchDivisor) * watchBytes
	return &watchMemory{o.Memory.NewChild(int64(o.MaxWatches)*watchBytes+reservedBytes, 1), reservedBytes, map[watchOwner]int64{}}
}

// getCost returns a multiple of watchBytes.
func (r Request) getCost() int64 {
	return (1 + keyCopyCount*(int64(len(r.Span.Start)+len(r.Span.End))+r.Hint.GetMemorySize())/watchBytes) * watchBytes
}

func (s *Stream) findOwner(request Request) watchOwner {
	return watchOwner{s, s.hub.state.GetLayout().ParseScope(request.Span.Start).Namespace}
}

func (m *watchMemory) hasHeadroom(owner watchOwner, cost int64) bool {
	usedBytes, freeBytes := m.usedBytes[owner], m.total.GetHeadroom()
	return cost <= max(freeBytes-m.reservedBytes, int64(ownerShare*float64(usedBytes+freeBytes))-usedBytes)
}

// addUsage releases memory if cost is negative.
func (m *watchMemory) addUsage(owner watchOwner, cost int64) {
	m.total.Add(cost)
	flowcontrol.AddUsage(m.usedBytes, owner, cost)
}
