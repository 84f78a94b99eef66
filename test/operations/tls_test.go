package operations

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func (d *deployment) createCertificates(t *testing.T, flags ...string) string {
	return harness.RequireCommand(t, d.binary,
		append([]string{"certs", "--cluster-file", d.getPath("cluster.yaml"), "--output-dir", d.getPath("pki")}, flags...)...)
}

func (d *deployment) listNodeTLSFlags(id int) (flags []string) {
	for _, prefix := range []string{"--", "--peer-"} {
		flags = append(flags, prefix+"cert-file", d.getPath("pki/node-%d.crt", id), prefix+"key-file", d.getPath("pki/node-%d.key", id),
			prefix+"trusted-ca-file", d.getPath("pki/ca.crt"))
	}
	return flags
}

func (d *deployment) listClientFlags(id int, identity string) []string {
	return []string{
		"--endpoints", "https://" + d.getClientAddress(id), "--cacert", d.getPath("pki/ca.crt"),
		"--cert", d.getPath("pki/%s.crt", identity), "--key", d.getPath("pki/%s.key", identity),
	}
}

func (d *deployment) loadTLSConfig(t *testing.T, identity string) *tls.Config {
	authority, err := os.ReadFile(d.getPath("pki/ca.crt"))
	require.NoError(t, err)
	pair, err := tls.LoadX509KeyPair(d.getPath("pki/%s.crt", identity), d.getPath("pki/%s.key", identity))
	require.NoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{pair}}
	require.True(t, config.RootCAs.AppendCertsFromPEM(authority))
	return config
}

func (d *deployment) connectWithTLS(t *testing.T, id int, identity string) *clientv3.Client {
	return harness.NewConfiguredClient(t, clientv3.Config{Endpoints: []string{d.getClientAddress(id)}, TLS: d.loadTLSConfig(t, identity)})
}

func (d *deployment) fetchMetricsWithTLS(t *testing.T, id int, identity string) string {
	transport := &http.Transport{TLSClientConfig: d.loadTLSConfig(t, identity), DisableKeepAlives: true}
	metrics, err := fetchURL(&http.Client{Transport: transport}, "https://"+d.getMetricsAddress(id)+"/metrics")
	require.NoError(t, err)
	return metrics
}

// requireRefusal reads after the handshake, because TLS 1.3 reports a refused client only then.
func requireRefusal(t *testing.T, address string, config *tls.Config) {
	t.Helper()
	connection, err := tls.Dial("tcp", address, config)
	if err == nil {
		require.NoError(t, connection.SetDeadline(time.Now().Add(harness.Timeout)))
		_, err = io.ReadAll(connection)
		_ = connection.Close()
	}
	require.ErrorContains(t, err, "remote error: tls:")
}

func TestMutualTLS(t *testing.T) {
	d := createDeployment(t, 1, harness.RoleCoordinator, harness.RoleStorage, harness.RoleGateway)
	d.createCertificates(t)
	for id := 1; id <= 3; id++ {
		d.startNode(t, id, d.listNodeTLSFlags(id)...)
	}
	client := d.connectWithTLS(t, 3, "client")
	waitForPut(t, client, "encrypted")
	requireValue(t, client, "encrypted")

	t.Run("etcdctl works with the client certificate", func(t *testing.T) {
		output := harness.RequireCommand(t, harness.BuildEtcdctl(t), append(d.listClientFlags(3, "client"), "get", testKey)...)
		require.Equal(t, testKey+"\nencrypted\n", output)
	})
	t.Run("only the admin certificate makes admin calls", func(t *testing.T) {
		harness.RequireCommand(t, d.binary, append([]string{"status"}, d.listClientFlags(3, "admin")...)...)
		for _, identity := range []string{"client", "node-2"} {
			_, err := harness.RunCommand(harness.NewContext(t), d.binary, append([]string{"status"}, d.listClientFlags(3, identity)...)...)
			require.ErrorContains(t, err, "requires an admin client certificate")
		}
	})
	t.Run("only the admin certificate starts an erasure with Defragment", func(t *testing.T) {
		ctx, address := harness.NewContext(t), d.getClientAddress(3)
		require.ErrorContains(t, getError(client.Defragment(ctx, address)), "requires an admin client certificate")
		require.NoError(t, getError(d.connectWithTLS(t, 3, "admin").Defragment(ctx, address)))
	})
	t.Run("only the admin certificate takes a backup", func(t *testing.T) {
		arguments := []string{"backup", d.getPath("test.backup")}
		_, err := harness.RunCommand(harness.NewContext(t), d.binary, append(arguments, d.listClientFlags(3, "client")...)...)
		require.ErrorContains(t, err, "requires an admin client certificate")
		require.Contains(t, harness.RequireCommand(t, d.binary, append(arguments, d.listClientFlags(3, "admin")...)...), "saved 1 objects")
	})
	t.Run("only node certificates open peer connections", func(t *testing.T) {
		requireRefusal(t, d.getPeerAddress(2), d.loadTLSConfig(t, "client"))
		requireRefusal(t, d.getPeerAddress(2), d.loadTLSConfig(t, "admin"))
		err := d.runFailingNode(t, 2, append(d.listNodeTLSFlags(2),
			"--peer-cert-file", d.getPath("pki/client.crt"), "--peer-key-file", d.getPath("pki/client.key"))...)
		require.ErrorContains(t, err, "lacks the organizational unit kshard-node")
	})
	t.Run("everything but the health checks requires a certificate of the CA", func(t *testing.T) {
		other := createDeployment(t, 1, allRoles)
		other.createCertificates(t)
		anonymous, foreign := d.loadTLSConfig(t, "client"), d.loadTLSConfig(t, "client")
		anonymous.Certificates = nil
		foreign.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &other.loadTLSConfig(t, "node-1").Certificates[0], nil
		}
		for _, address := range []string{d.getPeerAddress(3), d.getClientAddress(3)} {
			requireRefusal(t, address, anonymous)
			requireRefusal(t, address, foreign)
		}
		requireRefusal(t, d.getMetricsAddress(3), foreign)
		prober := &http.Client{Transport: &http.Transport{TLSClientConfig: anonymous, DisableKeepAlives: true}}
		for _, path := range []string{"/metrics", "/livez/../metrics", "/debug/pprof/"} {
			_, err := fetchURL(prober, "https://"+d.getMetricsAddress(3)+path)
			require.ErrorContains(t, err, "status 403", path)
		}
		for _, path := range []string{"/livez", "/startupz", "/readyz"} {
			_, err := fetchURL(prober, "https://"+d.getMetricsAddress(3)+path)
			require.NoError(t, err, path)
		}
		require.Contains(t, d.fetchMetricsWithTLS(t, 3, "client"), "kshard_peer_sent_messages_total")
	})
	t.Run("the metrics certificate reads only metrics", func(t *testing.T) {
		config := d.loadTLSConfig(t, "metrics")
		requireRefusal(t, d.getClientAddress(3), config)
		requireRefusal(t, d.getPeerAddress(3), config)
		require.Contains(t, d.fetchMetricsWithTLS(t, 3, "metrics"), "kshard_peer_sent_messages_total")
	})
	t.Run("the reader certificate backs up and changes nothing", func(t *testing.T) {
		ctx, reader, flags := harness.NewContext(t), d.connectWithTLS(t, 3, "reader"), d.listClientFlags(3, "reader")
		requireValue(t, reader, "encrypted")
		for _, operation := range []clientv3.Op{clientv3.OpPut(testKey, ""), clientv3.OpDelete(testKey), clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(testKey, "")}, nil)} {
			require.ErrorContains(t, getError(reader.Do(ctx, operation)), "a reader certificate allows no change")
		}
		for _, err := range []error{getError(reader.Grant(ctx, 60)), getError(reader.Compact(ctx, 1)), getError(reader.Defragment(ctx, d.getClientAddress(3)))} {
			require.ErrorContains(t, err, "a reader certificate allows no change")
		}
		path := d.getPath("reader.backup")
		for _, arguments := range [][]string{{"status"}, {"backup", path}} {
			harness.RequireCommand(t, harness.BuildKshard(t), append(arguments, flags...)...)
		}
		writer := harness.StartProcess(t, d.getPath("backup.log"), append([]string{harness.BuildKshard(t), "backup", d.getPath("archive"), "--continuous"}, flags...)...)
		writer.WaitUntil(t, "the continuous backup has reported its base", func() error {
			if output := harness.RequireCommand(t, d.binary, append([]string{"status"}, flags...)...); !strings.Contains(output, "restorable through") {
				return errors.New(output)
			}
			return nil
		})
		writer.Stop(t)
		require.NotContains(t, writer.ReadLog(t), "warning")
		for _, arguments := range [][]string{{"restore", path}, {"erase"}, {"shard", "add"}, {"settings", "--min-retention=1s"}, {"cancel", "--backup=1"}} {
			require.ErrorContains(t, getError(harness.RunCommand(ctx, harness.BuildKshard(t), append(arguments, flags...)...)), "requires an admin client certificate")
		}
		requireRefusal(t, d.getPeerAddress(3), d.loadTLSConfig(t, "reader"))
	})
	t.Run("an added node gets a certificate and joins", func(t *testing.T) {
		d.roles = append(d.roles, harness.RoleGateway)
		d.writeClusterFile(t)
		require.Contains(t, d.createCertificates(t), "kept node-3.crt\nissued node-4.crt\n")
		d.startNode(t, 4, d.listNodeTLSFlags(4)...)
		requireValue(t, d.connectWithTLS(t, 4, "client"), "encrypted")
	})
	t.Run("a new CA and certificates apply without a restart", func(t *testing.T) {
		require.NoError(t, os.Rename(d.getPath("pki"), d.getPath("old-pki")))
		d.createCertificates(t)
		for address, identity := range map[string]string{d.getPeerAddress(2): "node-1", d.getClientAddress(3): "client"} {
			harness.WaitUntil(t, "the node presents its new certificate", func() error {
				connection, err := tls.Dial("tcp", address, d.loadTLSConfig(t, identity))
				if err != nil {
					return err
				}
				_ = connection.Close()
				return nil
			})
		}
		requireValue(t, client, "encrypted")
		requireValue(t, d.connectWithTLS(t, 3, "client"), "encrypted")
	})
}

func getError[T any](_ T, err error) error { return err }
