package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// writeExpiredKey returns a function that checks the deadline which a node reports for that key's version.
func writeExpiredKey(c *testCluster) (checkDeadline func(*testNode) error) {
	put := c.newPutRequest()
	put.TTL = 5 * time.Second
	deadline, revision := c.GetTime()+put.TTL, c.callNode(c.leader, put).(*wire.WriteReply).Revision
	c.RunFor(time.Minute)
	require.Zero(c.t, c.getUsage().KeyCount)
	return func(node *testNode) error {
		reply := c.callNode(node, &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: revision, Limit: 1}).(*wire.ScanReply)
		require.Len(c.t, reply.KeyValues, 1)
		reply.ConvertDeadlines()
		if excess := c.GetTime() + reply.KeyValues[0].Deadline - deadline; excess.Abs() > time.Second {
			return fmt.Errorf("the deadline is late by %v", excess)
		}
		return nil
	}
}

func TestIdleShardReportsTheDeadlinesOfPastVersions(t *testing.T) {
	c := startCluster(t)
	checkDeadline := writeExpiredKey(c)
	for _, node := range c.listNodes() {
		require.NoError(t, checkDeadline(node))
	}
}

func TestKnownIssueRestartOfAnIdleShardDelaysPastDeadlines(t *testing.T) {
	c := startCluster(t)
	checkDeadline := writeExpiredKey(c)
	c.restartNodes()
	knownissue.ExpectFailure(t, checkDeadline(c.leader), "the deadline is late")
}
