package tools

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/test/harness"
)

const proxiedKey = "/registry/pods/default/web"

// findDocumentedText returns the group of the only match of pattern in the page with the proxies' settings.
func findDocumentedText(t *testing.T, pattern string) string {
	const path = "docs/api-servers.md"
	page, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(t), path))
	require.NoError(t, err)
	matches := regexp.MustCompile(pattern).FindAllSubmatch(page, -1)
	require.Len(t, matches, 1, "matches of %q in %s", pattern, path)
	return string(matches[0][1])
}

// mockGateway answers each put after putDelay, with the port of the connection's client as the member ID.
type mockGateway struct {
	pb.UnimplementedKVServer
	putDelay time.Duration
}

func (*mockGateway) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{}, nil
}

func (g *mockGateway) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	time.Sleep(g.putDelay)
	caller, _ := peer.FromContext(ctx)
	return &pb.PutResponse{Header: &pb.ResponseHeader{MemberId: uint64(caller.Addr.(*net.TCPAddr).Port)}}, nil
}

func (*mockGateway) DeleteRange(context.Context, *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return nil, errors.New(strings.Repeat("exceeds grpc_buffer_size ", 400))
}

func startMockGateway(t *testing.T, putDelay time.Duration) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterKVServer(server, &mockGateway{putDelay: putDelay})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func startNginxWithMockGateway(t *testing.T, putDelay time.Duration, upstreamDirectives string, directives ...string) *clientv3.Client {
	target := proxyTarget{address: "gateways", upstreamBlock: fmt.Sprintf("upstream gateways { server %s; %s }", startMockGateway(t, putDelay), upstreamDirectives)}
	return startProxy(t, func(address string) []string { return buildNginxCommand(t, address, target, directives...) })
}

// nginx avoids a gateway after any timeout, so no call that waits for a shard may cause one.
func TestDocumentedNginxTimeoutExceedsTheWaitForAShard(t *testing.T) {
	const timeDivisor = 20
	timeout, err := time.ParseDuration(findDocumentedText(t, "`grpc_read_timeout (\\w+)`"))
	require.NoError(t, err)
	client := startNginxWithMockGateway(t, shardclient.RequestTimeout/timeDivisor, "", fmt.Sprintf("grpc_read_timeout %dms;", timeout.Milliseconds()/timeDivisor))
	_, err = client.Put(harness.NewContext(t), proxiedKey, "value")
	require.NoError(t, err)
}

func TestDocumentedNginxUpstreamReusesItsConnection(t *testing.T) {
	const putCount = 40
	client := startNginxWithMockGateway(t, 0, findDocumentedText(t, "`(keepalive \\d+)` in the `upstream`")+";")
	ports := map[uint64]bool{}
	for range putCount {
		response, err := client.Put(harness.NewContext(t), proxiedKey, "value")
		require.NoError(t, err)
		ports[response.Header.MemberId] = true
	}
	// The bound lets nginx replace some connections. Without the directive, each put has its own.
	require.Less(t, len(ports), putCount/2)
}

func TestDocumentedNginxServersStayInUseAfterAFailure(t *testing.T) {
	server := fmt.Sprintf("server %s %s;", startMockGateway(t, 0), findDocumentedText(t, "`(max_fails=\\d+)`"))
	target := proxyTarget{address: "gateways", upstreamBlock: "upstream gateways {" + server + server + "}"}
	client := pb.NewKVClient(startProxy(t, func(address string) []string { return buildNginxCommand(t, address, target) }).ActiveConnection())
	for range 2 {
		_, err := client.DeleteRange(harness.NewContext(t), &pb.DeleteRangeRequest{})
		require.ErrorContains(t, err, "502")
	}
	_, err := client.Put(harness.NewContext(t), &pb.PutRequest{})
	require.NoError(t, err)
}

func TestDocumentedNginxConnectTimeoutIsBelowTheStallBound(t *testing.T) {
	timeout, err := time.ParseDuration(findDocumentedText(t, "`grpc_connect_timeout (\\w+)`"))
	require.NoError(t, err)
	require.Less(t, timeout, 10*time.Second)
}

func TestDocumentedStreamLimitsAdmitACallBesideManyOpenOnes(t *testing.T) {
	const openCallCount = 200
	target := proxyTarget{address: startMockGateway(t, 0), globalDirective: findDocumentedText(t, "`(tune.h2.max-concurrent-streams \\d+)`")}
	for name, client := range map[string]*clientv3.Client{
		"HAProxy": startProxy(t, func(address string) []string {
			return buildHAProxyCommand(t, address, target, defaultHAProxyBufferSize)
		}),
		"nginx": startProxy(t, func(address string) []string {
			return buildNginxCommand(t, address, proxyTarget{address: target.address, globalDirective: findDocumentedText(t, "`(http2_max_concurrent_streams \\d+)`") + ";"})
		}),
	} {
		ctx := harness.NewContext(t)
		for range openCallCount {
			_, err := client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{}, "/etcdserverpb.KV/Range")
			require.NoError(t, err, name)
		}
		_, err := client.Put(ctx, proxiedKey, "value")
		require.NoError(t, err, name)
	}
}

func waitForLogText(t *testing.T, process *harness.Process, text string) {
	process.WaitUntil(t, "the log has the expected text", func() error {
		if !strings.Contains(process.ReadLog(t), text) {
			return fmt.Errorf("the log lacks %q", text)
		}
		return nil
	})
}

// startCheckingHAProxy returns once the documented health check of pod has succeeded.
func startCheckingHAProxy(t *testing.T, pod *staticPod) (*harness.Process, *clientv3.Client) {
	serverOptions := strings.ReplaceAll(findDocumentedText(t, "`(check port [^`]+)`"), "METRICS_PORT", strconv.Itoa(pod.metricsPort))
	proxy, client := launchProxy(t, func(address string) []string {
		return buildHAProxyCommand(t, address, pod.getProxyTarget(), defaultHAProxyBufferSize, "option log-health-checks",
			findDocumentedText(t, "`(option httpchk [^`]+)`"), "default-server "+serverOptions+" "+findDocumentedText(t, "with TLS also `([^`]+)`"))
	})
	waitForLogText(t, proxy, "Layer7 check passed")
	return proxy, client
}

func waitForProxiedPut(t *testing.T, proxy *harness.Process, client *clientv3.Client) {
	proxy.WaitUntil(t, "a put through the proxy succeeds", func() error {
		_, err := client.Put(harness.NewContext(t), proxiedKey, "value")
		return err
	})
}

func TestDocumentedHAProxyCheckPassesWithTLS(t *testing.T) {
	proxy, client := startCheckingHAProxy(t, startStaticPod(t))
	waitForProxiedPut(t, proxy, client)
}

func TestDocumentedRestoreSucceedsWhileHAProxyHasNoServer(t *testing.T) {
	findDocumentedText(t, "(Give `kshard` commands the gateways' own addresses)")
	pod, directory := startStaticPod(t), t.TempDir()
	buildArguments := func(arguments ...string) []string {
		return append(arguments, "--endpoints", pod.clientAddress, "--command-timeout", harness.Timeout.String(),
			"--cacert", pod.getCredentialPath("ca.crt"), "--cert", pod.getCredentialPath("admin.crt"), "--key", pod.getCredentialPath("admin.key"))
	}
	backupPath := filepath.Join(directory, "test.backup")
	harness.RequireCommand(t, pod.binary, buildArguments("backup", backupPath)...)
	proxy, client := startCheckingHAProxy(t, pod)

	// An import leaves the same state as a restore, but cannot finish before its interruption.
	interrupted := harness.StartProcess(t, filepath.Join(directory, "import.log"),
		buildArguments(pod.binary, "import", "--source-endpoints", harness.StartEtcd(t), "--cutover-file", filepath.Join(directory, "cutover"))...)
	waitForLogText(t, interrupted, "ready for the cut-over")
	interrupted.Kill()
	waitForLogText(t, proxy, "has no server available")

	harness.RequireCommand(t, pod.binary, buildArguments("restore", backupPath)...)
	waitForProxiedPut(t, proxy, client)
}
