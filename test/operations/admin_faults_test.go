package operations

import (
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/test/harness"
)

// rawCodec passes *[]byte messages through unchanged.
type rawCodec struct{}

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (rawCodec) Name() string                        { return "proto" }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = slices.Clone(data)
	return nil
}

// lossyProxy forwards unary calls to a gateway. It records each admin call that has an ID, and loses its first reply.
type lossyProxy struct {
	gateway  *grpc.ClientConn
	mutex    sync.Mutex
	payloads []string
}

func (p *lossyProxy) forwardCall(_ any, stream grpc.ServerStream) error {
	var payload, reply []byte
	if err := stream.RecvMsg(&payload); err != nil {
		return err
	}
	method, _ := grpc.MethodFromServerStream(stream)
	if err := p.gateway.Invoke(stream.Context(), method, &payload, &reply); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if request, _ := admin.DecodeRequest(payload); request.Call.Token != 0 && !slices.Contains(p.payloads, string(payload)) {
		p.payloads = append(p.payloads, string(payload))
		return status.Error(codes.Unavailable, "the reply is lost")
	}
	return stream.SendMsg(&reply)
}

func TestAdminCommandsSurviveSilentEndpointsLostRepliesAndLateCopies(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	d.startNode(t, 1)
	waitForPut(t, harness.NewClient(t, []string{d.getClientAddress(1)}), "value")
	gateway, err := grpc.NewClient(d.getClientAddress(1), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{})))
	require.NoError(t, err)
	t.Cleanup(func() { _ = gateway.Close() })
	proxy := &lossyProxy{gateway: gateway}
	server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(proxy.forwardCall))
	t.Cleanup(server.Stop)
	var endpoints []string
	for index := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		if endpoints = append(endpoints, listener.Addr().String()); index == 2 {
			go func() { _ = server.Serve(listener) }()
		}
	}
	runCommand := func(endpoints []string, line string) string {
		return harness.RequireCommand(t, d.binary, append(strings.Fields(line), "--endpoints", strings.Join(endpoints, ","))...)
	}

	require.Contains(t, runCommand(endpoints, "backup --skip-unreachable "+filepath.Join(t.TempDir(), "partial.backup")), "saved 1 objects")
	runCommand(endpoints, "settings --min-retention 1m")
	for _, line := range []string{"balancer on", "shard add", "move configmaps --to 3", "split pods --at m", "cancel events", "shard remove 3"} {
		runCommand(endpoints[2:], line)
	}
	require.Contains(t, runCommand(endpoints[2:], "rule clear --all"), "cleared:")

	direct := []string{d.getClientAddress(1)}
	for _, line := range []string{"settings --min-retention 1h", "balancer off", "move events --to 1"} {
		runCommand(direct, line)
	}
	describeCluster := func() string { return runCommand(direct, "settings") + runCommand(direct, "rule list") }
	expected := describeCluster()
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	require.Len(t, proxy.payloads, 9)
	for _, payload := range proxy.payloads {
		var reply []byte
		require.NoError(t, gateway.Invoke(harness.NewContext(t), admin.FullMethod, new([]byte(payload)), &reply))
		require.NoError(t, admin.DecodeResponse(reply, nil), payload)
	}
	require.Equal(t, expected, describeCluster())
}
