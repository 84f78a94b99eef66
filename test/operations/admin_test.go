package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// runAdminCommand runs a subcommand against node 1 with the admin certificate.
func (d *deployment) runAdminCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	return harness.RequireCommand(t, d.binary, slices.Concat(arguments, d.listClientFlags(1, "admin"))...)
}

func TestAdminCommandsOverTLS(t *testing.T) {
	d, other := createDeployment(t, 1, allRoles), createDeployment(t, 1, allRoles)
	d.createCertificates(t)
	other.createCertificates(t)
	d.startNode(t, 1, d.listNodeTLSFlags(1)...)
	waitForPut(t, d.connectWithTLS(t, 1, "client"), "value")

	for _, arguments := range [][]string{
		{"status"}, {"settings"}, {"balancer", "off"}, {"shard", "add"}, {"move", "configmaps", "--to", "3"}, {"split", "pods", "--at", "m"},
		{"rule", "list"}, {"rule", "clear", "--all"}, {"shard", "remove", "3"},
	} {
		_, err := harness.RunCommand(harness.NewContext(t), d.binary, slices.Concat(arguments, d.listClientFlags(1, "client"))...)
		require.ErrorContains(t, err, "requires an admin client certificate", "%v", arguments)
		d.runAdminCommand(t, arguments...)
	}

	authority, certificate, key := d.getPath("pki/ca.crt"), d.getPath("pki/admin.crt"), d.getPath("pki/admin.key")
	for _, test := range []struct {
		flags         []string
		expectedError string
	}{
		{nil, "the TLS flags"},
		{[]string{"--cacert", authority}, "the TLS flags"},
		{[]string{"--cacert", authority, "--cert", certificate}, "--cert and --key must be passed together"},
		{[]string{"--cacert", d.getPath("absent.crt")}, "read --cacert"},
		{[]string{"--cacert", key}, "contains no PEM certificate"},
		{[]string{"--cacert", authority, "--cert", certificate, "--key", d.getPath("pki/client.key")}, "private key does not match"},
		{[]string{"--cacert", other.getPath("pki/ca.crt"), "--cert", certificate, "--key", key}, "unknown authority"},
		{[]string{"--cacert", authority, "--cert", other.getPath("pki/admin.crt"), "--key", other.getPath("pki/admin.key")}, "the TLS flags"},
	} {
		_, err := harness.RunCommand(harness.NewContext(t), d.binary,
			append([]string{"status", "--endpoints", d.getClientAddress(1), "--command-timeout", "2s"}, test.flags...)...)
		require.Regexp(t, "kshard: .*"+test.expectedError, fmt.Sprint(err))
	}
}

func TestSettingsChangeAtRunTime(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	d.createCertificates(t)
	node := d.startNode(t, 1, d.listNodeTLSFlags(1)...)
	client, ctx := d.connectWithTLS(t, 1, "client"), harness.NewContext(t)
	waitForPut(t, client, "first")
	first, err := client.Get(ctx, testKey)
	require.NoError(t, err)
	second, err := client.Put(ctx, testKey, "second")
	require.NoError(t, err)
	_, err = client.Compact(ctx, second.Header.Revision)
	require.NoError(t, err)
	_, err = client.Get(ctx, testKey, clientv3.WithRev(first.Kvs[0].ModRevision))
	require.NoError(t, err)

	require.JSONEq(t, `{"min_retention": "0s", "max_history_age": "2h0m0s", "replicas": 1, "balancer": true}`,
		d.runAdminCommand(t, "settings", "--min-retention", "0", "--output", "json"))
	_, err = client.Get(ctx, testKey, clientv3.WithRev(first.Kvs[0].ModRevision))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	require.Contains(t, d.runAdminCommand(t, "settings", "--replicas", "3"), "2 existing shards keep another number of replicas")
	for flag, expectedError := range map[string]string{"--replicas=2": "use 1, 3 or 5", "--max-history-age=-1h": "must not be negative"} {
		_, err := harness.RunCommand(ctx, d.binary, append([]string{"settings", flag}, d.listClientFlags(1, "admin")...)...)
		require.ErrorContains(t, err, expectedError)
	}

	require.NotContains(t, node.ReadLog(t), "is ignored")
	node.Stop(t)
	node = d.startNode(t, 1, d.listNodeTLSFlags(1)...)
	waitForLogLine(t, node, "setting=min_retention file_value=30m0s cluster_value=0s")
	require.Regexp(t, `min_retention +0s\nmax_history_age +2h0m0s\nreplicas +3\n`, d.runAdminCommand(t, "settings"))
}

func TestStatusKeepsTheProcessOfANodeAcrossCatalogLeaders(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	status := cluster.GetStatus(t)
	expected := status.GetNodesWithRole(harness.RoleStorage)[0]
	// A later catalog change commits after the records of the processes.
	cluster.RequireSubcommand(t, "balancer", "off")
	cluster.KillNode(t, expected.ID)
	for _, coordinator := range status.GetNodesWithRole(harness.RoleCoordinator) {
		cluster.RestartNode(t, coordinator.ID)
	}
	require.Contains(t, cluster.GetStatus(t).Nodes, expected)
}
