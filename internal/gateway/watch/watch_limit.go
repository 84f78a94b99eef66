package watch

import "github.com/rovana-cloud/kshard/internal/base/flowcontrol"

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

func (o Options) newWatchMemory() *flowcontrol.KeyedBudget[watchOwner] {
	watchCount := o.MaxWatches + o.MaxWatches/reservedWatchDivisor
	return &flowcontrol.KeyedBudget[watchOwner]{Budget: o.Memory.NewChild(int64(watchCount)*watchBytes, 1)}
}

// getCost returns a multiple of watchBytes.
func (r Request) getCost() int64 {
	return int64(1+keyCopyCount*(len(r.Span.Start)+len(r.Span.End))/watchBytes) * watchBytes
}

// getWatchMemory obliges the caller to call Release on the result.
func (s *Stream) getWatchMemory(request Request) *flowcontrol.KeyedBudget[watchOwner] {
	return s.hub.watchMemory.GetChild(watchOwner{s, s.hub.state.GetLayout().ParseScope(request.Span.Start).Namespace}, ownerShare)
}

func (s *Stream) hasWatchMemory(request Request) bool {
	memory := s.getWatchMemory(request)
	defer memory.Release(0)
	reservedBytes := int64(s.hub.options.MaxWatches/reservedWatchDivisor) * watchBytes
	return request.getCost() <= max(s.hub.watchMemory.GetHeadroom()-reservedBytes, memory.GetHeadroom())
}
