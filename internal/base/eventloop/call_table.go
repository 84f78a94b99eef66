package eventloop

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A call's ID is a serial number, which may wrap, above slotBits bits for its slot. Memory limits
// keep a process far below 2^slotBits pending calls.
const slotBits = 22

// call is a request that waits for its reply.
type call struct {
	id                 uint64
	to                 domain.NodeID
	sendTime, deadline time.Duration
	// path, unless nil, records the reply.
	path *Path
	// lateReplyTimeout is how long the call stays pending after its timeout.
	lateReplyTimeout time.Duration
	// done is nil in a free slot.
	done func(wire.Message, error)
}

// callTable holds the pending calls without hashing and without an allocation for each.
type callTable struct {
	slots      []call
	freeSlots  []int
	lastSerial uint64
}

// addCall returns the ID of added, which is not zero.
func (t *callTable) addCall(added call) uint64 {
	if len(t.freeSlots) == 0 {
		t.freeSlots, t.slots = append(t.freeSlots, len(t.slots)), append(t.slots, call{})
	}
	last := len(t.freeSlots) - 1
	slot := t.freeSlots[last]
	t.freeSlots = t.freeSlots[:last]
	t.lastSerial++
	added.id = t.lastSerial<<slotBits | uint64(slot+1)
	t.slots[slot] = added
	return added.id
}

func getSlot(id uint64) uint64 { return id&(1<<slotBits-1) - 1 }

// findCall returns the pending call id to node, or nil.
func (t *callTable) findCall(id uint64, node domain.NodeID) *call {
	slot := getSlot(id)
	if slot >= uint64(len(t.slots)) || t.slots[slot].id != id || t.slots[slot].to != node {
		return nil
	}
	return &t.slots[slot]
}

// removeCall returns the pending call id to node, or the zero call if there is none.
func (t *callTable) removeCall(id uint64, node domain.NodeID) (removed call) {
	if pending := t.findCall(id, node); pending != nil {
		removed, *pending = *pending, call{}
		t.freeSlots = append(t.freeSlots, int(getSlot(id)))
	}
	return removed
}

// listCalls returns copies of the selected calls, oldest first.
func (t *callTable) listCalls(isSelected func(*call) bool) (selected []call) {
	for index := range t.slots {
		if pending := &t.slots[index]; pending.done != nil && isSelected(pending) {
			selected = append(selected, *pending)
		}
	}
	slices.SortFunc(selected, func(a, b call) int { return cmp.Compare(a.id, b.id) })
	return selected
}

func (t *callTable) findEarliestDeadline() (deadline time.Duration, hasCall bool) {
	for index := range t.slots {
		if pending := &t.slots[index]; pending.done != nil && (!hasCall || pending.deadline < deadline) {
			deadline, hasCall = pending.deadline, true
		}
	}
	return deadline, hasCall
}
