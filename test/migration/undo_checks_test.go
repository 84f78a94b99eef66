package migration

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func encodeObject(uid string, ownerUIDs ...string) string {
	var references []string
	for _, owner := range ownerUIDs {
		references = append(references, fmt.Sprintf(`{"uid":%q}`, owner))
	}
	return fmt.Sprintf(`{"metadata":{"uid":%q,"ownerReferences":[%s]}}`, uid, strings.Join(references, ","))
}

func TestOverwriteNamesLiveObjectsThatLoseTheirOwner(t *testing.T) {
	t.Parallel()
	const ownerKey, secretPrefix, encryptedValue = "/registry/configmaps/shop/owner", "/registry/secrets/", "k8s:enc:aescbc:v1:"
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	client := harness.NewClient(t, cluster.Endpoints)
	putValue(t, client, secretPrefix+"shop/older-than-owner", encryptedValue)
	putValue(t, client, ownerKey, encodeObject("old"))
	cluster.RequireSubcommand(t, "backup", path)
	putValue(t, client, ownerKey, encodeObject("new"))
	for name, value := range map[string]string{
		"shop/dependent": encodeObject("1", "new"), "shop/shared": encodeObject("2", "new", "3"), "shop/unrelated": encodeObject("3", "absent"),
		"shop/encrypted": encryptedValue, "other/encrypted": encryptedValue,
		"shop/compressed": compressedValue, "shop/cbor": "\xd9\xd9\xf7\xa0", "shop/future": "future", "shop/malformed": "k8s\x00\x12\x7f\x0a",
	} {
		putValue(t, client, secretPrefix+name, value)
	}
	before, arguments := listObjects(t, client, 0), []string{"restore", path, "--prefix", ownerKey, "--overwrite"}
	requireFailure(t, cluster, "may delete 6 newer objects", arguments...)
	require.Equal(t, before, listObjects(t, client, 0))
	var expected []string
	for _, name := range []string{"cbor", "compressed", "dependent", "encrypted", "future", "malformed"} {
		expected = append(expected, fmt.Sprintf("orphan %q", secretPrefix+"shop/"+name))
	}
	for _, flag := range []string{"--dry-run", "--allow-orphans"} {
		output := cluster.RequireSubcommand(t, append(arguments, flag)...)
		require.Contains(t, output, "1 overwritten")
		require.Equal(t, expected, regexp.MustCompile(`orphan ".*`).FindAllString(output, -1))
	}
}

func TestOverwriteOfLeaseAndOfTerminatingObject(t *testing.T) {
	t.Parallel()
	const leaseKey = "/registry/leases/kube-system/kube-controller-manager"
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	client := harness.NewClient(t, cluster.Endpoints)
	putValue(t, client, leaseKey, "old")
	putValue(t, client, getPodKey(0), `{"metadata":{"uid":"1","deletionTimestamp":"2027-01-01T00:00:00Z"}}`)
	cluster.RequireSubcommand(t, "backup", path)
	putValue(t, client, leaseKey, "k8s\x00\x12\x04\x12\x02\x10\x01") // leaseDurationSeconds: 1
	putValue(t, client, getPodKey(0), encodeObject("2"))
	t.Run("Terminating", func(t *testing.T) {
		requireFailure(t, cluster, "1 objects, listed as terminating", "restore", path, "--prefix", podPrefix, "--overwrite")
	})
	t.Run("MistypedNamespace", func(t *testing.T) {
		requireFailure(t, cluster, `no object in namespace "sho"`, "restore", path, "--namespace=kube-system", "--namespace=sho")
	})
	t.Run("Lease", func(t *testing.T) {
		require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--namespace=kube-system", "--overwrite"), "1 overwritten")
	})
}

func TestOverwriteKeepsIPAddressOfLiveService(t *testing.T) {
	t.Parallel()
	const prefix = "/registry/ipaddresses/"
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	client := harness.NewClient(t, cluster.Endpoints)
	putAddresses := func(parentName string) {
		putValue(t, client, prefix+"10.0.0.1", parentName)
		putValue(t, client, prefix+"10.0.0.2", parentName)
	}
	putAddresses("deleted")
	cluster.RequireSubcommand(t, "backup", path)
	putAddresses("live")
	putValue(t, client, "/registry/services/specs/shop/live", "k8s\x00\x12\x0c\x12\x0a\x1a\x0810.0.0.1") // clusterIP: 10.0.0.1
	output := cluster.RequireSubcommand(t, "restore", path, "--prefix", prefix, "--overwrite")
	require.Contains(t, output, `keep "`+prefix+`10.0.0.1"`)
	require.Contains(t, output, `overwrite "`+prefix+`10.0.0.2"`)
	putAddresses("encrypted")
	putValue(t, client, "/registry/services/specs/shop/encrypted", "k8s:enc:aescbc:v1:key:ciphertext")
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--prefix", prefix, "--overwrite"), `keep "`+prefix+`10.0.0.2"`)
}
