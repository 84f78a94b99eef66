package clusterstatus

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// LeaseSplitRisk tells the operator why the leases belong on one shard.
const LeaseSplitRisk = "while one of several shards of leases is down, kube-controller-manager can stay the leader " +
	"without seeing the nodes' heartbeats, and then removes all endpoints from all Services"

// listLeaseProblems describes leases that are on several shards, or whose rules can put them there.
func listLeaseProblems(state *cluster.State) []admin.Problem {
	leases := state.GetLayout().GetLeaseSpan()
	owners := balancer.ListOwners(state.Routing, leases)
	var condition string
	switch {
	case len(owners) > 1:
		condition = fmt.Sprintf("the leases are divided among shards %v", owners)
	case ConvertRules(state.Rules).DividesSpan(leases):
		condition = "the placement rules divide the leases"
	default:
		return nil
	}
	description := fmt.Sprintf("%s: %s; join them with `kshard move leases --to SHARD`", condition, LeaseSplitRisk)
	return []admin.Problem{{Description: description, AffectedTypes: []string{"leases"}, IsAdvisory: true}}
}
