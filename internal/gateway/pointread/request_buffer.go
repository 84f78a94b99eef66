package pointread

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// requestBuffer groups keys by node. It keeps its slices between flushes. The zero value is empty.
type requestBuffer struct {
	keys map[domain.NodeID][]wire.ReplicaReadKey
	// nodes lists the nodes that have keys, in a deterministic order.
	nodes []domain.NodeID
}

// addKey does nothing if node is zero.
func (b *requestBuffer) addKey(node domain.NodeID, key wire.ReplicaReadKey) {
	if node == 0 {
		return
	}
	if b.keys == nil {
		b.keys = map[domain.NodeID][]wire.ReplicaReadKey{}
	}
	keys := b.keys[node]
	if len(keys) == 0 {
		b.nodes = append(b.nodes, node)
	}
	b.keys[node] = append(keys, key)
}

// flushRequests empties the buffer. The keys are valid only during the call of send.
func (b *requestBuffer) flushRequests(send func(domain.NodeID, []wire.ReplicaReadKey)) {
	for _, node := range b.nodes {
		keys := b.keys[node]
		send(node, keys)
		clear(keys)
		b.keys[node] = keys[:0]
	}
	b.nodes = b.nodes[:0]
}
