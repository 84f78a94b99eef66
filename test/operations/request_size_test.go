package operations

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestMaxRequestBytes(t *testing.T) {
	d, ctx := createDeployment(t, 1, allRoles, harness.RoleGateway), harness.NewContext(t)
	d.createCertificates(t)
	for _, size := range []string{"0", "3MiB"} {
		require.ErrorContains(t, d.runFailingNode(t, 1, "--max-request-bytes", size), "expected 65536 to 2097152")
	}
	d.startNode(t, 1, append(d.listNodeTLSFlags(1), "--max-request-bytes", "2MiB")...)
	d.startNode(t, 2, append(d.listNodeTLSFlags(2), "--max-request-bytes", "64KiB")...)
	raised, lowered := d.connectWithTLS(t, 1, "client"), d.connectWithTLS(t, 2, "client")
	value := make([]byte, 2<<20-1<<10)
	_, _ = rand.Read(value)
	waitForPut(t, lowered, string(value[:63<<10]))
	_, err := lowered.Put(ctx, testKey, string(value[:64<<10]))
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)

	events := lowered.Watch(ctx, testKey, clientv3.WithCreatedNotify())
	<-events
	waitForPut(t, raised, string(value))
	require.Equal(t, value, (<-events).Events[0].Kv.Value)

	// The limit of the destination does not apply to a confirmed restore.
	d.runAdminCommand(t, "backup", d.getPath("test.backup"))
	destination := createDeployment(t, 1, allRoles)
	destination.createCertificates(t)
	destination.startNode(t, 1, append(destination.listNodeTLSFlags(1), "--max-request-bytes", "64KiB")...)
	destination.runAdminCommand(t, "restore", d.getPath("test.backup"), "--accept-unverified", "sizes")
	requireValue(t, destination.connectWithTLS(t, 1, "client"), string(value))
}
