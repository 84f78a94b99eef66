package tools

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	proxiedCallTimeout = 30 * time.Second
	// HAProxy 2.6 aborts its connection to a server if trailers arrive while their stream's buffer is nearly full.
	// No response of these tests fills largeHAProxyBufferSize.
	defaultHAProxyBufferSize, largeHAProxyBufferSize = 16 << 10, 12 << 20
)

// proxyTarget is a gateway, with the files that a client needs if it uses TLS.
type proxyTarget struct {
	address string
	files   transport.TLSInfo
	// upstreamBlock, unless empty, defines address as a group of servers for nginx.
	upstreamBlock string
	// globalDirective is a further line of HAProxy's global section, or of nginx's http block.
	globalDirective string
}

func buildNginxCommand(t *testing.T, listenAddress string, target proxyTarget, directives ...string) []string {
	scheme, tlsDirectives := "grpc", ""
	if !target.files.Empty() {
		scheme, tlsDirectives = "grpcs", fmt.Sprintf(
			"grpc_ssl_certificate %q; grpc_ssl_certificate_key %q; grpc_ssl_trusted_certificate %q;"+
				"grpc_ssl_verify on; grpc_ssl_name localhost; grpc_ssl_protocols TLSv1.3;",
			target.files.CertFile, target.files.KeyFile, target.files.TrustedCAFile)
	}
	configuration := kube.WriteTemporaryFile(t, "nginx.conf", fmt.Appendf(nil, `
daemon off; master_process off; pid nginx.pid; error_log stderr info;
events {}
http {
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  %s
  server {
    listen %s http2;
    client_max_body_size 0;
    location / { grpc_pass %s://%s; %s }
  }
}`, target.globalDirective+target.upstreamBlock, listenAddress, scheme, target.address, tlsDirectives+strings.Join(directives, " ")))
	return []string{harness.FindProgram(t, "nginx"), "-e", "stderr", "-p", t.TempDir(), "-c", configuration}
}

func buildHAProxyCommand(t *testing.T, listenAddress string, target proxyTarget, bufferSize int, directives ...string) []string {
	serverOptions := "proto h2"
	if !target.files.Empty() {
		certificate, err := os.ReadFile(target.files.CertFile)
		require.NoError(t, err)
		key, err := os.ReadFile(target.files.KeyFile)
		require.NoError(t, err)
		serverOptions = fmt.Sprintf("ssl alpn h2 ca-file %q crt %q",
			target.files.TrustedCAFile, kube.WriteTemporaryFile(t, "client.pem", append(certificate, key...)))
	}
	configuration := kube.WriteTemporaryFile(t, "haproxy.cfg", fmt.Appendf(nil, `
global
  nbthread 2
  maxconn 256
  tune.bufsize %d
  %s
listen kshard
  mode http
  timeout connect 30s
  timeout client 1h
  timeout server 1h
  bind %s proto h2
  %s
  server gateway %s %s
`, bufferSize, target.globalDirective, listenAddress, strings.Join(directives, "\n  "), target.address, serverOptions))
	return []string{harness.FindProgram(t, "haproxy"), "-db", "-f", configuration}
}

// listValueSizes returns sizes on both sides of each HTTP/2 frame and window size, up to the request limit.
func listValueSizes() []int {
	sizes := []int{0, 1, 1000, 100_000, 1 << 20, 1500 << 10}
	for _, boundary := range []int{8 << 10, 16 << 10, 32 << 10, 48 << 10, 64 << 10, 96 << 10, 128 << 10} {
		for size := boundary - 48; size <= boundary+3; size += 3 {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

func putAndVerifyValue(ctx context.Context, client *clientv3.Client, key string, size int) error {
	ctx, cancel := context.WithTimeout(ctx, proxiedCallTimeout)
	defer cancel()
	value := harness.GenerateValue(size)
	if _, err := client.Put(ctx, key, string(value)); err != nil {
		return fmt.Errorf("put %d bytes: %w", size, err)
	}
	response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, string(value))).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return fmt.Errorf("transaction with %d bytes: %w", size, err)
	}
	if response.Succeeded || !bytes.Equal(value, response.Responses[0].GetResponseRange().Kvs[0].Value) {
		return fmt.Errorf("the transaction did not return the stored value of %d bytes", size)
	}
	return nil
}

// checkAllSizes returns the error of a failed unary call. Wrong data and a failed watch fail t.
func checkAllSizes(t *testing.T, client *clientv3.Client, prefix string) error {
	sizes := listValueSizes()
	responses := client.Watch(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)
	group, groupContext := errgroup.WithContext(t.Context())
	group.SetLimit(8)
	for _, size := range sizes {
		group.Go(func() error { return putAndVerifyValue(groupContext, client, fmt.Sprint(prefix, size), size) })
	}
	if err := group.Wait(); err != nil {
		return err
	}

	ctx := harness.NewContext(t)
	requireIntactValue := func(key, value []byte) {
		require.Equal(t, fmt.Sprint(prefix, len(value)), string(key))
		require.True(t, bytes.Equal(harness.GenerateValue(len(value)), value), "value of %s", key)
	}
	for eventCount := 0; eventCount < len(sizes); {
		select {
		case response, isOpen := <-responses:
			require.True(t, isOpen)
			require.NoError(t, response.Err())
			for _, event := range response.Events {
				requireIntactValue(event.Kv.Key, event.Kv.Value)
			}
			eventCount += len(response.Events)
		case <-ctx.Done():
			require.FailNow(t, "watch timeout", "received %d of %d events", eventCount, len(sizes))
		}
	}
	list, err := client.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return fmt.Errorf("list: %w", err)
	}
	require.Len(t, list.Kvs, len(sizes))
	for _, row := range list.Kvs {
		requireIntactValue(row.Key, row.Value)
	}
	_, err = client.Put(ctx, prefix+"oversized", string(harness.GenerateValue(1900<<10)))
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)
	return nil
}

// launchProxy returns the proxy that buildCommand configures, and a client of it.
func launchProxy(t *testing.T, buildCommand func(listenAddress string) []string) (*harness.Process, *clientv3.Client) {
	address := harness.FormatLoopbackAddress(harness.ReservePorts(t, 1))
	proxy := harness.StartProcess(t, filepath.Join(t.TempDir(), "proxy.log"), buildCommand(address)...)
	return proxy, harness.NewClient(t, []string{address})
}

// startProxy returns the client of launchProxy once the proxy serves it.
func startProxy(t *testing.T, buildCommand func(listenAddress string) []string) *clientv3.Client {
	proxy, client := launchProxy(t, buildCommand)
	proxy.WaitUntil(t, "a read through the proxy succeeds", func() error {
		_, err := client.Get(harness.NewContext(t), "/probe")
		return err
	})
	return client
}

func runThroughEachProxy(t *testing.T, target proxyTarget) {
	t.Run("nginx", func(t *testing.T) {
		client := startProxy(t, func(address string) []string { return buildNginxCommand(t, address, target) })
		require.NoError(t, checkAllSizes(t, client, "/registry/secrets/nginx/"))
	})
	t.Run("HAProxy with large buffers", func(t *testing.T) {
		client := startProxy(t, func(address string) []string {
			return buildHAProxyCommand(t, address, target, largeHAProxyBufferSize)
		})
		require.NoError(t, checkAllSizes(t, client, "/registry/secrets/large-buffers/"))
	})
}

func TestProxiesWithoutTLS(t *testing.T) {
	runThroughEachProxy(t, proxyTarget{address: harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}).Endpoints[0]})
}

func (p *staticPod) getProxyTarget() proxyTarget {
	return proxyTarget{address: p.clientAddress, files: transport.TLSInfo{
		CertFile: p.getCredentialPath("client.crt"), KeyFile: p.getCredentialPath("client.key"), TrustedCAFile: p.getCredentialPath("ca.crt"),
	}}
}

func TestProxiesWithTLS(t *testing.T) {
	runThroughEachProxy(t, startStaticPod(t).getProxyTarget())
}
