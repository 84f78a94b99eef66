package clusterstatus

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

// UnsafeSplitRisk tells the operator why an indivisible type belongs on one shard.
const UnsafeSplitRisk = "while one of its shards is down, Kubernetes misses its changes on the others, " +
	"and can then remove all endpoints from all Services (leases), grant revoked permissions or assign a cluster IP twice"

// listDivisionProblems describes the indivisible types that are on several shards, or whose rules can put them there.
func listDivisionProblems(state *cluster.State) (problems []admin.Problem) {
	layout := state.GetLayout()
	isDividedByRule := ConvertRules(state.Rules).FindDividedTypes(layout)
	for _, span := range layout.ListIndivisibleSpans() {
		name, condition := admin.GetResourceName(layout.GetTypeName(span.Start)), "by its placement rules"
		if owners := balancer.ListOwners(state.Routing, span); len(owners) > 1 {
			condition = fmt.Sprint("among shards ", owners)
		} else if !isDividedByRule[span] {
			continue
		}
		description := fmt.Sprintf("the type %s is divided %s: %s; join it with `kshard move %[1]s --to SHARD`", name, condition, UnsafeSplitRisk)
		problems = append(problems, admin.Problem{Description: description, AffectedTypes: []string{name}, IsAdvisory: true})
	}
	return problems
}
