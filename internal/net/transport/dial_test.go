package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// startNameServer returns a resolver that maps every name to 127.0.0.1 after delay, unless isSilent is set.
func startNameServer(t *testing.T, delay time.Duration) (resolver *net.Resolver, isSilent *atomic.Bool) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	isSilent = &atomic.Bool{}
	go func() {
		for buffer := make([]byte, 1500); ; {
			length, client, err := server.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:length]) != nil {
				return
			}
			message.Response, message.Authoritative = true, true
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
			}
			if response, err := message.Pack(); err == nil && !isSilent.Load() {
				time.AfterFunc(delay, func() { _, _ = server.WriteTo(response, client) })
			}
		}
	}()
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}, isSilent
}

func TestBulkDialToAConnectedPeerAlwaysAllowsForALongRoundTrip(t *testing.T) {
	d := &Driver{links: map[linkID]*link{{peer: 2}: {connections: []*connection{{establishTime: time.Second}}}}}
	for range 100 {
		require.Equal(t, longDialTimeout, d.getDialTimeout(linkID{peer: 2, isBulk: true}))
	}
}

func TestPeerIsReachedDespiteSlowOrSilentNameServer(t *testing.T) {
	t.Parallel()
	_, port, err := net.SplitHostPort(startNode(t, 2, "").address)
	require.NoError(t, err)
	resolver, isSilent := startNameServer(t, minDialTimeout*3/2)
	node := startNode(t, 1, "peer.test.:"+port, func(o *Options) { o.Resolver = resolver })
	node.requireEcho(t, 2)

	isSilent.Store(true)
	_, err = node.callPeer(2, &bulkMessage{}) // A bulk message needs a second connection.
	require.NoError(t, err)
}
