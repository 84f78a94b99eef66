package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestCopyOfAnAttemptRepeatsItsReply(t *testing.T) {
	c := startCluster(t)
	request := c.newPutRequest()
	first := c.callNode(c.leader, request)
	require.True(t, first.(*wire.WriteReply).Succeeded)
	require.Equal(t, first, c.callNode(c.leader, request))
	require.EqualValues(t, 1, c.readKey().Version)
}

func TestCopyOfAForgottenAttemptIsNotExecuted(t *testing.T) {
	c := startCluster(t)
	delayed := c.newPutRequest()
	revision := c.putKey()
	require.Equal(t, wire.StatusUnavailable, c.callNode(c.leader, delayed).GetHeader().Status)
	require.Equal(t, revision, c.readKey().ModRevision)
}

func TestAttemptOfAnotherTermIsRefused(t *testing.T) {
	c := startCluster(t)
	request := c.newPutRequest()
	request.Term--
	require.Equal(t, wire.StatusNotLeader, c.callNode(c.leader, request).GetHeader().Status)
	require.Zero(t, c.readKey())
}
