package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTransferredBytesGrowWhileTheSocketDrains(t *testing.T) {
	client := newUnreadClient(t, newManualWorker(t, Options{}))
	c := client.connection
	client.fillSocket()
	client.startCall(3, "Hold", nil)
	stream := c.streams.getStream(3)
	stream.HasOwnLimits = true
	stream.addOutput(outputItem{message: &patternMessage{size: 1 << 20}})
	measureGrowth := func(readSize int) int64 {
		previousBytes := stream.GetTransferredBytes()
		_, err := unix.Read(client.descriptor, make([]byte, readSize))
		require.NoError(t, err)
		c.checkTimeouts()
		return stream.GetTransferredBytes() - previousBytes
	}
	require.Zero(t, measureGrowth(0), "the socket is unread")
	require.Positive(t, measureGrowth(64<<10))
	stream.sendWindow = 0
	require.Zero(t, measureGrowth(64<<10), "the stream has no send window")
}
