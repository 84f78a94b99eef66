package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

func TestReplacedClusterWithoutALinkToItsSuccessorIssuesNoRevision(t *testing.T) {
	const recoveredNode = 20
	c := newTestCluster(t, 1)
	c.otherNodes = []domain.NodeID{recoveredNode}
	formerID := c.startCluster().Loop.GetClusterID()
	recoveredID := cluster.DeriveClusterID(formerID, 3, time.Unix(0, 0))
	require.True(t, cluster.IsReplacedCluster(formerID, recoveredID))
	c.crashNode(recoveredNode)
	c.nodes[recoveredNode].disk.values[membershipKey] = catalogstate.EncodeVersioned(&membershipRecord{ClusterID: recoveredID})
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return (from == recoveredNode) == (to == recoveredNode)
	}
	for _, id := range []domain.NodeID{recoveredNode, 1, 2, 3} {
		c.startNode(id, c.nodes[id].role)
	}
	gateway := c.startNode(10, cluster.RoleGateway)
	c.RunFor(10 * time.Second)
	require.Equal(t, recoveredID, c.nodes[recoveredNode].Loop.GetClusterID())
	var violation error
	gateway.Run(func() {
		gateway.sequencer.Allocate(1, func(sequencer.Range) { violation = errors.New("the replaced cluster has issued a revision") })
	})
	c.RunFor(10 * time.Second)
	knownissue.ExpectFailure(t, violation, "replaced cluster has issued")
}
