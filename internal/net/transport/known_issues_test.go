package transport

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// The test closes the silent connection itself, instead of waiting for maxSilentCheckCount checks.
func TestKnownIssueBulkMessageIsLostAfterAFirewallSilencesItsConnection(t *testing.T) {
	t.Parallel()
	var peerAddress atomic.Value
	node := startNode(t, 1, "", func(options *Options) {
		options.ResolveAddress = func(domain.NodeID) string { return peerAddress.Load().(string) }
	})
	peer := startNode(t, 2, "")
	peerAddress.Store(peer.address)
	node.requireEcho(t, 2)
	_, err := node.callPeer(2, &bulkMessage{})
	require.NoError(t, err)

	peerAddress.Store("")
	node.runOnLoop(func() { node.getLink(linkID{2, true}).connections[0].cancel(errSilent) })
	require.Eventually(t, func() bool {
		return node.Statistics.DisconnectCount.Load() > 0 && peer.Statistics.DisconnectCount.Load() > 0
	}, testTimeout, time.Millisecond)
	_, _ = peer.callPeer(1, &bulkMessage{}) // The failed dial starts the bypass for the peer's replies.
	node.requireEcho(t, 2)

	var violation error
	if _, err := node.callPeer(2, &bulkMessage{}); err != nil {
		require.ErrorIs(t, err, eventloop.ErrDisconnected)
		violation = fmt.Errorf("a bulk message to a connected peer is lost: %w", err)
	}
	knownissue.ExpectFailure(t, violation, "connected peer is lost")
	_, err = node.callPeer(2, &bulkMessage{})
	require.NoError(t, err, "a failed dial must start the bypass")
}
