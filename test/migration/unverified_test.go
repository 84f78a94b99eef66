package migration

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	formerKeyValue, currentKeyValue = "k8s:enc:aescbc:v1:former:ciphertext", "k8s:enc:aescbc:v1:current:ciphertext"
	// compressedValue has the header of Kubernetes 1.38's storage compression.
	compressedValue = "\x00k8s\x01\x02\x03"
)

func TestUndoRefusesWhatItCannotVerify(t *testing.T) {
	t.Parallel()
	const (
		secretKey, otherSecretKey = "/registry/secrets/shop/a", "/registry/secrets/other/a"
		serviceKey, serviceValue  = "/registry/services/specs/shop/a", "k8s\x00\x12\x0c\x12\x0a\x1a\x0810.0.0.1"
		widgetKey, definitionKey  = "/registry/example.com/widgets/shop/a", "/registry/apiextensions.k8s.io/customresourcedefinitions/widgets.example.com"
		otherServiceKey, nodeKey  = "/registry/services/specs/other/a", "/registry/minions/a"
	)
	type values map[string]string
	encodeDefinition := func(version string) string {
		return fmt.Sprintf(`{"metadata":{},"status":{"storedVersions":[%q]}}`, version)
	}
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 2})
	client := harness.NewClient(t, cluster.Endpoints)
	putValues := func(objects values) {
		for key, value := range objects {
			putValue(t, client, key, value)
		}
	}
	for name, test := range map[string]struct {
		saved, live values
		expected    string
	}{
		"retired key":        {values{secretKey: formerKeyValue}, values{otherSecretKey: currentKeyValue}, "readability"},
		"retired identity":   {values{secretKey: serviceValue}, values{otherSecretKey: currentKeyValue}, "readability"},
		"retired version":    {values{widgetKey: `{"apiVersion":"example.com/v1","metadata":{}}`, definitionKey: encodeDefinition("v1")}, values{definitionKey: encodeDefinition("v2")}, "readability"},
		"opaque Service":     {values{serviceKey: currentKeyValue}, values{otherServiceKey: currentKeyValue}, "allocations"},
		"opaque live holder": {values{serviceKey: serviceValue}, values{otherServiceKey: compressedValue}, "allocations"},
		"opaque bitmap":      {values{serviceKey: serviceValue}, values{"/registry/ranges/serviceips": compressedValue}, "allocations"},
		"opaque Namespace":   {values{serviceKey: serviceValue}, values{"/registry/namespaces/shop": compressedValue}, "deletions"},
		"opaque kept object": {values{secretKey: serviceValue}, values{secretKey: compressedValue}, "deletions"},
		"opaque dependent":   {values{secretKey: compressedValue, nodeKey: encodeObject("1")}, values{otherSecretKey: compressedValue}, "owners"},
		"opaque owner":       {values{secretKey: encodeObject("2", "1"), nodeKey: compressedValue}, nil, "owners"},
		"future encoding":    {values{secretKey: "future", "/registry/namespaces/kube-system": "future"}, nil, "owners,readability"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "test.backup")
			deleteAllObjects(t, client)
			putValues(test.saved)
			cluster.RequireSubcommand(t, "backup", path)
			deleteAllObjects(t, client)
			putValues(test.live)
			before := listObjects(t, client, 0)
			requireFailure(t, cluster, "pass --accept-unverified "+test.expected+"\nNothing was changed", "restore", path, "--namespace=shop")
			require.Equal(t, before, listObjects(t, client, 0))
			if strings.Contains(test.expected, ",") { // A success takes 5 s, so only one case has it.
				require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--namespace=shop", "--accept-unverified", test.expected), "1 created")
			}
		})
	}
}

func TestFillRefusesObjectsOfARetiredKey(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, "/registry/secrets/shop/")
	client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "test.backup")
	putValue(t, client, "/registry/secrets/shop/a", formerKeyValue)
	cluster.RequireSubcommand(t, "backup", path)
	putValue(t, client, "/registry/secrets/other/a", currentKeyValue)
	killMajority()
	_, arguments := planShardRecovery(t, cluster, "3", "--backup", path, "--accept-unverified=readability")
	requireFailure(t, cluster, `encrypted with "aescbc:v1:former"`, "recover", "shard", "3", "--backup", path, "--confirm", arguments[len(arguments)-1])
	require.Contains(t, cluster.RequireSubcommand(t, arguments...), `opaque "/registry/secrets/other/a"`)
}

func TestImportAndRestoreRefuseObjectAboveTheRequestLimit(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t, "--max-request-bytes=2000000"), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	putValue(t, harness.NewClient(t, []string{endpoint}), getPodKey(0), strings.Repeat("x", 3<<19))
	arguments, path := []string{"import", "--source-endpoints", endpoint, "--quiet-period=0"}, filepath.Join(t.TempDir(), "test.backup")
	requireFailure(t, cluster, "--accept-unverified sizes", arguments...)
	cluster.RequireSubcommand(t, append(arguments, "--accept-unverified=sizes")...)
	cluster.RequireSubcommand(t, "backup", path)
	requireFailure(t, harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), "--accept-unverified sizes\nNothing was changed", "restore", path)
}
