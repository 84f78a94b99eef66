package process

import (
	"cmp"
	"math/rand/v2"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/config"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// addressResolver finds peer addresses in the cluster file and in the catalog.
type addressResolver struct {
	configured map[wire.NodeID]string
	view       *cluster.View
}

func newAddressResolver(file *config.File, view *cluster.View) addressResolver {
	resolver := addressResolver{configured: map[wire.NodeID]string{}, view: view}
	for _, node := range file.Nodes {
		resolver.configured[node.ID] = node.PeerAddress
	}
	return resolver
}

// resolveAddress picks a source at random, because either may be the stale one after a node has
// moved. The handshake refuses another node at the old address, and the next dial picks again.
func (r addressResolver) resolveAddress(id wire.NodeID) string {
	configured, registered := r.configured[id], r.view.FindPeerAddress(id)
	if rand.IntN(2) == 0 {
		return cmp.Or(configured, registered)
	}
	return cmp.Or(registered, configured)
}
