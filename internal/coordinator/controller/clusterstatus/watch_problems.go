package clusterstatus

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// maxWatchLag exceeds the delay of a failover.
const maxWatchLag = 5 * time.Second

func (r *Reporter) listWatchProblems(state *cluster.State) (problems []admin.Problem) {
	for _, node := range state.Nodes {
		if lag := r.Catalog.GetContact(node.ID).Report.WatchLag; lag > maxWatchLag && r.Nodes.IsLive(node.ID) {
			problems = append(problems, admin.Problem{IsAdvisory: true, Description: fmt.Sprintf(
				"a watch on gateway %d is %v behind, so its client acts on old objects; if that lasts, the client reads too slowly or the gateway's link is full",
				node.ID, lag.Round(time.Second))})
		}
	}
	return problems
}
