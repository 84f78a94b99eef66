package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// feedMemory bounds the feeds of all replicas of a node. A feed reserves its cost before it opens, and a gateway
// replaces a refused feed with a wider one, so that no watch waits for this memory.
type feedMemory struct {
	limit, usedBytes int64
	gatewayBytes     map[domain.NodeID]int64
}

// hasHeadroom reports whether gateway may open the feed of request. A gateway may hold half of what the others leave.
// The narrowest feeds may use only a part of the limit, so that the ones that replace them fit. A feed that cannot
// be widened always opens: a gateway has at most one for each route.
func (m *feedMemory) hasHeadroom(gateway domain.NodeID, request *wire.Subscribe) bool {
	if request.WiderSpanCount == 0 {
		return true
	}
	ownBytes, freeBytes := m.gatewayBytes[gateway], m.limit/int64(request.WiderSpanCount)-m.usedBytes
	return ownBytes+wire.GetFeedCost(request.Span) <= (ownBytes+freeBytes)/2
}

// addUsage releases memory if cost is negative.
func (m *feedMemory) addUsage(gateway domain.NodeID, cost int64) {
	m.usedBytes += cost
	flowcontrol.AddUsage(m.gatewayBytes, gateway, cost)
}
