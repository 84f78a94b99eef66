package process

import (
	"cmp"
	"math/rand/v2"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

// addressResolver finds peer addresses in the cluster file and in the catalog.
type addressResolver struct {
	configured map[domain.NodeID]string
	view       *cluster.View
}

func newAddressResolver(file *config.File, view *cluster.View) addressResolver {
	resolver := addressResolver{configured: map[domain.NodeID]string{}, view: view}
	for _, node := range file.Nodes {
		resolver.configured[node.ID] = node.PeerAddress
	}
	return resolver
}

// resolveAddress picks a source at random, because either may be the stale one after a node has
// moved. The handshake refuses another node at the old address, and the next dial picks again.
func (r addressResolver) resolveAddress(id domain.NodeID) string {
	configured, registered := r.configured[id], r.view.FindPeerAddress(id)
	if rand.IntN(2) == 0 {
		return cmp.Or(configured, registered)
	}
	return cmp.Or(registered, configured)
}
