package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestCompactNeedsAMajorityOfTheSequencerMembers(t *testing.T) {
	c := newTestCluster(t, 1)
	c.settings.MinRetention = 0
	gateway := c.startCluster()
	c.allocateRevision(gateway, 1)
	members := gateway.view.GetState().Sequencer.Members
	for index, expected := range []error{nil, catalogstate.ErrUnavailable} {
		c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
			_, isPoll := message.(*pollRequest)
			return !isPoll || from != gateway.Loop.ID || (to != members[0].Node && to != members[index].Node)
		}
		revision := c.allocateRevision(gateway, 1)
		c.runTask(gateway, func(task *eventloop.Task) { require.ErrorIs(t, gateway.client.Compact(task, revision), expected) })
	}
}

func TestCompactReturnsOnceOtherGatewaysKnowOfIt(t *testing.T) {
	c := newTestCluster(t, 1)
	c.settings.MinRetention = 0
	gateway, other := c.startCluster(), c.startNode(11, cluster.RoleGateway)
	c.waitUntil("the other gateway is registered", other.client.IsRegistered)
	compactDuringPause := func(pause time.Duration) (requested, known domain.Revision) {
		requested = c.allocateRevision(gateway, 1)
		other.Pause(pause)
		c.runTask(gateway, func(task *eventloop.Task) {
			require.NoError(t, gateway.client.Compact(task, requested))
			known = other.view.GetState().CompactRevision
		})
		return requested, known
	}
	requested, known := compactDuringPause(time.Second)
	require.Equal(t, requested, known)
	requested, known = compactDuringPause(time.Minute)
	require.Less(t, known, requested, "a hung gateway must not block the compaction")
}

func TestConcurrentCompactionsShareOneCommand(t *testing.T) {
	c := newTestCluster(t, 1)
	c.settings.MinRetention = 0
	gateway := c.startCluster()
	var revisions []domain.Revision
	for range 100 {
		revisions = append(revisions, c.allocateRevision(gateway, 1))
	}
	highest := revisions[len(revisions)-1]
	revisions = append(revisions, highest)
	var compacted []domain.Revision
	finishedCount := 0
	for _, revision := range revisions {
		gateway.Loop.StartTask(func(task *eventloop.Task) {
			if err := gateway.client.Compact(task, revision); err == nil {
				compacted = append(compacted, revision)
			} else {
				require.ErrorIs(t, err, catalogstate.ErrAlreadyCompacted)
			}
			require.GreaterOrEqual(t, gateway.view.GetState().CompactRevision, revision)
			finishedCount++
		})
	}
	c.waitUntil("all calls return", func() bool { return finishedCount == len(revisions) })
	require.Equal(t, []domain.Revision{highest}, compacted)
}
