package config

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const sampleFile = `name: test
shards: 2
replicas: 1
settings:
  min_retention: 0
  balancer: false
nodes:
  - id: 1
    roles: [coordinator, storage]
    zone: a
    peer_address: 10.0.0.1:2380
  - id: 2
    roles: [gateway]
    peer_address: "[fd00::1]:2380"
    client_address: gateway.example.com:2379
`

func TestParseAppliesDefaults(t *testing.T) {
	expected := NewDefaultFile()
	expected.Name, expected.ShardCount, expected.ReplicaCount = "test", 2, 1
	expected.Settings.MinRetention, expected.Settings.IsBalancerEnabled = 0, false
	expected.Nodes = []Node{
		{ID: 1, Roles: []cluster.Role{"coordinator", "storage"}, Zone: "a", PeerAddress: "10.0.0.1:2380"},
		{ID: 2, Roles: []cluster.Role{"gateway"}, PeerAddress: "[fd00::1]:2380", ClientAddress: "gateway.example.com:2379"},
	}
	for _, text := range []string{
		sampleFile, "\ufeff" + strings.ReplaceAll(sampleFile, "\n", "\r\n"), "---\n" + sampleFile + "---\n",
		strings.Replace(sampleFile, "    zone: a", "    <<: {zone: a}", 1),
	} {
		file, err := Parse([]byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, file)
	}
	require.Equal(t, []domain.NodeID{2}, expected.ListNodeIDs(cluster.RoleGateway))
	require.Equal(t, cluster.Settings{ReplicaCount: 1, InitialShardCount: 2, InitialStorageNodeCount: 1, MaxHistoryAge: 2 * time.Hour},
		expected.GetInitialSettings())
}

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expectedError string }{
		{sampleFile, "# nothing", "the file is empty"},
		{sampleFile, sampleFile + "---\nname: b", "line 17: a second YAML document"},
		{"  balancer", "\tbalancer", "line 6: indent with ordinary spaces and no tabs"},
		{`"[fd00::1]:2380"`, "[fd00::1]:2380", "line 14: put the IPv6 address in quotes"},
		{"[gateway]", "[gateway]\n    zone: A", `node 1 has zone "a", and node 2 has zone "A"`},
		{"name: test", "name: test\nzones: [b]", `node 1: zone is "a"`},
		{"name: test", "name: test\nzones: [a]", `node 2: zone is ""`},
		{"name: test", "", `name is ""`},
		{"name: test", "name: test\nversion: 2", "version is 2"},
		{"shards: 2", "shard: 2", `line 2: unknown field "shard"`},
		{"shards: 2", "shards: 2\nshards: 3", "already defined"},
		{"shards: 2", "shards: 010", "line 2: shards must be a decimal integer"},
		{"shards: 2", "shards: 1.5", "shards must be a decimal integer"},
		{"shards: 2", "shards:", "shards must be a decimal integer"},
		{"shards: 2", "shards: 0", "shards is 0"},
		{"replicas: 1", "replicas: 2", "use 1, 3 or 5"},
		{"replicas: 1", "replicas: 3", "1 nodes have the role storage"},
		{"min_retention: 0", "min_retention: 30", "line 5: min_retention must be a duration with a unit"},
		{"min_retention: 0", "key_prefix: /my registry", "without spaces"},
		{"balancer: false", "balancer: maybe", "true or false"},
		{"id: 2", "id: 1", "element 2 of nodes has id 1"},
		{"id: 2", "id: 4294967298", "id must be a decimal integer in range"},
		{"[gateway]", "gateway", "roles must be a list"},
		{"[gateway]", "[proxy]", `role "proxy"`},
		{"[gateway]", "[storage]", "client_address is set without the role gateway"},
		{"coordinator, ", "", "0 nodes have the role coordinator"},
		{"10.0.0.1:2380", "https://10.0.0.1:2380", "without a URL scheme"},
		{"10.0.0.1:2380", "10.0.0.256:2380", "is invalid"},
		{"10.0.0.1:2380", "0.0.0.0:2380", "names no host"},
		{"gateway.example.com:2379", "10.0.0.1:2380", "already used by node 1"},
	} {
		_, err := Parse([]byte(strings.Replace(sampleFile, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expectedError, test.replacement)
	}
}

func TestParseReadsTheKeyPrefixAsAnAPIServerDoes(t *testing.T) {
	for text, expected := range map[string]string{"/": "", `""`: "", "registry": "/registry", "/a/b/": "/a/b"} {
		file, err := Parse([]byte(strings.Replace(sampleFile, "min_retention: 0", "key_prefix: "+text, 1)))
		require.NoError(t, err)
		require.Equal(t, expected, file.Settings.KeyPrefix)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Add([]byte("nodes: &a [*a]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		encoded, err := file.Encode()
		require.NoError(t, err)
		again, err := Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, file.Nodes, again.Nodes)
		require.Equal(t, file.GetInitialSettings(), again.GetInitialSettings())
	})
}
