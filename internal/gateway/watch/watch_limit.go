package watch

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	// watchBytes approximates the memory of a watch with a topic of its own, which has up to includedSourceCount sources.
	// keyWatchBytes does so for a single key, which has one. keyCopyCount is how often the keys count.
	watchBytes    = 4 << 10
	keyWatchBytes = 2 << 10
	keyCopyCount  = 2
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
	total *flowcontrol.Budget
	// feeds is charged with the cost of each feed. Hub.selectFeedRoute limits that.
	feeds         *flowcontrol.Budget
	reservedBytes int64
	usedBytes     map[watchOwner]int64
}

func (o Options) newWatchMemory() *watchMemory {
	reservedBytes := int64(o.MaxWatches/reservedWatchDivisor) * watchBytes
	return &watchMemory{
		total: o.Memory.NewChild(int64(o.MaxWatches)*watchBytes+reservedBytes, 1), feeds: o.Memory.NewChild(flowcontrol.Unlimited, 1),
		reservedBytes: reservedBytes, usedBytes: map[watchOwner]int64{},
	}
}

// getCost returns a multiple of keyWatchBytes.
func (r Request) getCost() int64 {
	unit := int64(watchBytes)
	if r.Span.IsSingleKey() {
		unit = keyWatchBytes
	}
	return (1 + keyCopyCount*(int64(len(r.Span.Start)+len(r.Span.End))+r.Hint.GetMemorySize())/unit) * unit
}

// getWatchLimit returns the number of watches that fit, if further ones cost as much as the open ones.
func (h *Hub) getWatchLimit() int {
	count, memory := int64(h.statistics.Watches), h.watchMemory
	usedBytes := memory.total.GetUsed()
	if usedBytes == 0 {
		return h.options.MaxWatches
	}
	return int(count * min(int64(h.options.MaxWatches)*watchBytes, usedBytes+max(memory.total.GetHeadroom()-memory.reservedBytes, 0)) / usedBytes)
}

// describeWatchLimit names only remedies that can work. A client sends all watches of one stream to one gateway.
func (s *Stream) describeWatchLimit() string {
	remedy := "add gateways"
	if 2*len(s.watchers) > s.hub.statistics.Watches {
		remedy = fmt.Sprintf("add API servers, since this client has %d of them in one stream, which cannot use a second gateway", len(s.watchers))
	}
	return fmt.Sprintf("kshard: the gateway has reached its limit of %d watches; raise its --memory-limit or %s", s.hub.getWatchLimit(), remedy)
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
