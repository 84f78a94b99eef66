package clusterstatus

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// listLinkProblems describes the cut links between live nodes.
func (r *Reporter) listLinkProblems(state *cluster.State) (problems []admin.Problem) {
	reportersByPeer := map[domain.NodeID][]domain.NodeID{}
	for _, node := range state.Nodes {
		if !r.Nodes.IsLive(node.ID) {
			continue
		}
		for _, peer := range r.Catalog.GetContact(node.ID).Report.UnreachablePeers {
			reportersByPeer[peer] = append(reportersByPeer[peer], node.ID)
		}
	}
	for _, node := range state.Nodes {
		if reporters := reportersByPeer[node.ID]; len(reporters) > 0 && r.Nodes.IsLive(node.ID) {
			description := fmt.Sprintf("node %d does not answer nodes %v; if it is running, repair the network between them before you stop another node", node.ID, reporters)
			problems = append(problems, admin.Problem{Description: description})
		}
	}
	return problems
}
