package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Each cut has no effect until a further node stops, and then stalls requests.
func TestStatusNamesACutLinkThatNoLeaderUses(t *testing.T) {
	listFollowers := func(group admin.Shard) []domain.NodeID {
		return slices.DeleteFunc(slices.Clone(group.Replicas), func(id domain.NodeID) bool { return id == group.Leader })
	}
	for name, selectLinks := range map[string]func(admin.Status) (senders []domain.NodeID, receiver domain.NodeID){
		"between followers": func(status admin.Status) ([]domain.NodeID, domain.NodeID) {
			followers := listFollowers(status.Shards[0])
			return followers[:1], followers[1]
		},
		"from storage nodes to a coordinator": func(status admin.Status) ([]domain.NodeID, domain.NodeID) {
			return slices.Sorted(slices.Values(status.Shards[0].Replicas)), listFollowers(status.Catalog)[0]
		},
		"from the gateway to a coordinator": func(status admin.Status) ([]domain.NodeID, domain.NodeID) {
			return []domain.NodeID{gatewayID}, listFollowers(status.Catalog)[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			senders, receiver := selectLinks(c.GetStatus())
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
				return to != receiver || !slices.Contains(senders, from)
			}
			c.RunFor(5 * time.Second)
			problem := c.findProblem(fmt.Sprintf("node %d does not answer nodes %v", receiver, senders))
			require.NotNil(t, problem, "problems: %v", c.GetStatus().Problems)
			require.False(t, problem.IsAdvisory)
			c.Filter = nil
			c.waitUntilHealthy()
		})
	}
}
