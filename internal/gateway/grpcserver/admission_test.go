package grpcserver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

func (c *frameClient) writeFrames(streamID uint32, data []byte) {
	for frame := range slices.Chunk(data, maxFrameSize) {
		require.NoError(c.t, c.WriteData(streamID, false, frame))
	}
}

func (f *fixture) admitRequest(t *testing.T) {
	receiveValue(t, f.heldStreams).ResumeInput()
	f.server.Flush()
}

func (f *fixture) newProxyClient(t *testing.T) *frameClient {
	client := f.newFrameClient(t)
	require.NoError(t, client.WriteWindowUpdate(0, maxWindow-defaultWindow))
	return client
}

func TestAdmissionCoversANegativeWindow(t *testing.T) {
	f := startFixture(t, Options{})
	client, message := f.newFrameClient(t), encodeMessage(newPattern(defaultWindow+100))
	client.openStream(1, "AdmitAndEcho")
	client.writeFrames(1, message[:defaultWindow])
	require.Zero(t, client.countDataUntilPing())
	f.admitRequest(t)
	window := streamReceiveWindow - defaultWindow + int(readUntil[*http2.WindowUpdateFrame](client).Increment)
	require.GreaterOrEqual(t, window, len(message)-defaultWindow)
}

func TestCompleteRequestWaitsForItsAdmission(t *testing.T) {
	const requestSize = 50_000
	f := startFixture(t, Options{})
	client := f.newProxyClient(t)
	client.openStream(1, "AdmitAndEcho")
	client.writeFrames(1, encodeMessage(newPattern(requestSize)))
	require.NoError(t, client.WriteData(1, true, nil))
	require.Zero(t, client.countDataUntilPing())
	f.admitRequest(t)
	require.Equal(t, messagePrefixSize+requestSize, client.countDataUntilPing()+client.countDataUntilPing())
}

func TestUnadmittedRequestsOfAProxyStayWithinTheBudget(t *testing.T) {
	f := startFixture(t, Options{MessageMemory: flowcontrol.NewBudget(1 << 20)})
	client := f.newProxyClient(t)
	client.openStream(1, "AdmitAndEcho")
	client.writeFrames(1, encodeMessage(newPattern(1<<20)))
	_, code := client.readStatus()
	require.Equal(t, codes.ResourceExhausted, code)
}

func TestProxyIsRecognizedBeforeTheFirstResponse(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100}))
	client.openStream(1, "AdmitAndEcho")
	client.writeFrames(1, encodeMessage(newPattern(50_000))[:maxFrameSize])
	require.True(t, receiveValue(t, f.heldStreams).IsFromProxy())
}
