package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

// listClientProblems names the returned gateways whose clients may still be in their backoff. Those would stall if
// their other gateway stopped.
func listClientProblems(nodes []cluster.Node, getContact func(domain.NodeID) catalog.Contact) (problems []admin.Problem) {
	gateways := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return !node.HasRole(cluster.RoleGateway) })
	// typicalCount replaces a count that an earlier leader of the catalog knew.
	typicalCount := int64(catalog.NoClientService)
	for _, node := range gateways {
		if count := getContact(node.ID).Clients.ExpectedCount; count >= 0 && (typicalCount < 0 || count < typicalCount) {
			typicalCount = count
		}
	}
	for _, node := range gateways {
		contact := getContact(node.ID)
		expectedCount := contact.Clients.ExpectedCount
		if expectedCount == catalog.NoClientService {
			expectedCount = typicalCount
		}
		if count := max(contact.Report.ClientConnectionCount, 0); len(gateways) > 1 && contact.Clients.RemainingTime > 0 && count < expectedCount {
			problems = append(problems, admin.Problem{Description: fmt.Sprintf(
				"gateway %d has returned, but has only %d of %d client connections; the others retry within %v",
				node.ID, count, expectedCount, contact.Clients.RemainingTime.Round(time.Second))})
		}
	}
	return problems
}
