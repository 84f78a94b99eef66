package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
)

func (f *fixture) newHAProxyClient(t *testing.T) *frameClient {
	return f.newFrameClient(t, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100})
}

// readEarlyHeaders returns the data of the PING that follows the headers of streamID.
func (c *frameClient) readEarlyHeaders(streamID uint32) [8]byte {
	headers := readUntil[*http2.MetaHeadersFrame](c)
	require.Equal(c.t, streamID, headers.StreamID)
	require.False(c.t, headers.StreamEnded())
	return readUntil[*http2.PingFrame](c).Data
}

func TestWriteStartsAfterHAProxyHasItsHeaders(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newHAProxyClient(t)
	var pings [][8]byte
	for _, streamID := range []uint32{1, 3, 5} {
		client.startCall(streamID, "Write", []byte("request"))
		pings = append(pings, client.readEarlyHeaders(streamID))
	}
	require.NoError(t, client.WriteRSTStream(3, http2.ErrCodeCancel))
	for _, step := range []struct {
		ping          [8]byte
		expectedCount int
	}{{drainPingData, 0}, {pings[0], 1}, {pings[0], 1}, {pings[1], 1}, {pings[2], 2}} {
		require.NoError(t, client.WritePing(true, step.ping))
		require.Zero(t, client.countDataUntilPing())
		require.Len(t, f.heldStreams, step.expectedCount)
	}
}

func TestOtherCallsAwaitNoPing(t *testing.T) {
	f := startFixture(t, Options{})
	for client, name := range map[*frameClient]string{f.newFrameClient(t): "Write", f.newProxyClient(t): "Write", f.newHAProxyClient(t): "Hold"} {
		client.startCall(1, name, nil)
		receiveValue(t, f.heldStreams)
	}
}

func TestLargeWriteIsAdmittedAfterThePing(t *testing.T) {
	const requestSize = 50_000
	f := startFixture(t, Options{})
	client := f.newHAProxyClient(t)
	client.openStream(1, "AdmitAndWrite")
	client.writeFrames(1, encodeMessage(newPattern(requestSize)))
	require.NoError(t, client.WriteData(1, true, nil))
	ping := client.readEarlyHeaders(1)
	require.Zero(t, client.countDataUntilPing())
	require.Empty(t, f.heldStreams)
	require.NoError(t, client.WritePing(true, ping))
	require.Zero(t, client.countDataUntilPing())
	f.admitRequest(t)
	client.requireStatus(1, codes.OK)
}

func TestWriteFailsAfterThePing(t *testing.T) {
	client := startFixture(t, Options{}).newHAProxyClient(t)
	client.startCall(1, "RefuseWrite", nil)
	require.NoError(t, client.WritePing(true, client.readEarlyHeaders(1)))
	client.requireStatus(1, codes.ResourceExhausted)

	client.openStream(3, "Write")
	require.NoError(t, client.WriteData(3, true, encodeMessage([]byte("truncated"))[:messagePrefixSize+1]))
	require.NoError(t, client.WritePing(true, client.readEarlyHeaders(3)))
	client.requireStatus(3, codes.InvalidArgument)
}
