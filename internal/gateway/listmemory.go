package gateway

import "github.com/rovana-cloud/kshard/internal/base/flowcontrol"

// memoryKind separates lists by how long they hold memory, so that the slow ones cannot displace the
// quick ones, even those of the same client.
type memoryKind uint8

const (
	// memorySmall holds the results of classSmall.
	memorySmall memoryKind = iota
	memoryPage
	// memoryLong holds the pages of slotLong. They would otherwise take all released memory while a short list
	// waits for its slot.
	memoryLong
	// memoryGrowing holds the responses of several scans, whose overdrafts leave no headroom.
	memoryGrowing
	// memoryBulk holds the lists with isBulk, which advance only as fast as their clients read.
	memoryBulk
	memoryKindCount
)

// Of the memory that the others leave, a kind may hold kindShare, and a client within it clientShare.
const (
	kindShare   = 0.75
	clientShare = 0.5
	// maxBulkFraction caps memoryBulk, which slow readers hold for minutes.
	maxBulkFraction = 0.375
)

// listMemory divides Options.ListMemoryBytes by kind, and each kind by client.
type listMemory struct {
	root   *flowcontrol.Budget
	kinds  [memoryKindCount]*flowcontrol.Budget
	quotas map[quotaKey]*quota
	// shortages holds the quotas that have delayed a scan since clearShortages.
	shortages map[*quota]struct{}
}

type quotaKey struct {
	client ClientID
	kind   memoryKind
}

// quota is the memory of one kind that one client may hold. It exists while an account uses it.
type quota struct {
	*flowcontrol.Budget
	key          quotaKey
	accountCount int
	// isStalled is true from the abort of a list until the client reads or cancels another. Meanwhile
	// only one of its lists at a time holds memory.
	isStalled bool
}

func newListMemory(limit int64) *listMemory {
	m := &listMemory{root: flowcontrol.NewBudget(limit), quotas: map[quotaKey]*quota{}, shortages: map[*quota]struct{}{}}
	for kind := range m.kinds {
		m.kinds[kind] = m.root.NewShare(kindShare)
	}
	m.kinds[memoryBulk] = m.root.NewChild(int64(maxBulkFraction*float64(limit)), kindShare)
	return m
}

// openQuota must be paired with closeQuota.
func (m *listMemory) openQuota(key quotaKey) *quota {
	opened := m.quotas[key]
	if opened == nil {
		opened = &quota{Budget: m.kinds[key.kind].NewShare(clientShare), key: key}
		m.quotas[key] = opened
	}
	opened.accountCount++
	return opened
}

func (m *listMemory) closeQuota(closed *quota) {
	closed.accountCount--
	if closed.accountCount == 0 {
		delete(m.quotas, closed.key)
	}
}

// canReserve reports whether owner may take size more bytes, and thereby exceed its share by overcommitBytes.
func (m *listMemory) canReserve(owner *quota, size, overcommitBytes int64) bool {
	if owner.isStalled && owner.GetUsed() > 0 && overcommitBytes == 0 {
		return false
	}
	if owner.GetUsed() == 0 && owner.key.kind != memoryBulk {
		// The other clients may be above their shares, which fall as other kinds grow.
		overcommitBytes = m.root.GetLimit() / 16
	}
	// An overcommit leaves memory for small lists, as a share does.
	return size <= min(owner.GetHeadroom()+overcommitBytes, int64(kindShare*float64(m.root.GetHeadroom())))
}

func (m *listMemory) recordShortage(owner *quota) { m.shortages[owner] = struct{}{} }
func (m *listMemory) clearShortages()             { clear(m.shortages) }

// isContended reports whether owner lacks memory itself, or holds more than a quota that does.
func (m *listMemory) isContended(owner *quota) bool {
	for short := range m.shortages {
		if short.GetUsed() <= owner.GetUsed() && (short == owner || !short.isStalled) {
			return true
		}
	}
	return false
}
