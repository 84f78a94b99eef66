package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// listPrefixProblems has one problem for each --etcd-prefix in use that is not the cluster's key prefix.
func (r *Reporter) listPrefixProblems(state *cluster.State) (problems []admin.Problem) {
	var prefixes []string
	for _, node := range state.Nodes {
		prefix := r.Catalog.GetContact(node.ID).Report.ForeignKeyPrefix
		if prefix == "" || !r.Nodes.IsLive(node.ID) || slices.Contains(prefixes, prefix) {
			continue
		}
		prefixes = append(prefixes, prefix)
		problems = append(problems, admin.Problem{IsAdvisory: true, Description: fmt.Sprintf(
			"an API server on gateway %d uses --etcd-prefix %q, but key_prefix is %q, so its types and health checks are not recognized; see docs/failures.md",
			node.ID, prefix, state.KeyPrefix)})
	}
	return problems
}
