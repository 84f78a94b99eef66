package moves

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestPlacementRules(t *testing.T) {
	f := startCluster(t, 4, 3)
	require.Equal(t, []domain.ShardID{1, 2, 3}, slices.Concat(f.listOwners("secrets"), f.listOwners("events"), f.listOwners("leases")))

	f.runCommand("rule", "reserve", "sandboxes.example.com", "--shards", 2)
	require.Equal(t, []domain.ShardID{2}, f.listOwners("example.com/sandboxes"))
	require.NotContains(t, f.listOwners("events"), domain.ShardID(2))
	f.requireFailure("must be from 1 to 3", "rule", "spread", "pods", "--over", 4)
	f.requireFailure("no shard for other keys", "rule", "reserve", "nodes", "--shards", "1,3,4")

	f.runCommand("rule", "spread", "pods", "--over", 3)
	require.ElementsMatch(t, []domain.ShardID{1, 3, 4}, f.listOwners("pods"))
	f.requireFailure("clear that rule first", "move", "pods", "--namespace", "default", "--to", 1)
	f.requireFailure("add a shard or clear a rule first", "shard", "remove", 4)

	f.runCommand("move", "leases", "--to", 4)
	f.requireFailure("would divide the type leases", "move", "leases", "--namespace", "kube-node-lease", "--to", 3)
	f.runCommand("move", "leases", "--namespace", "kube-node-lease", "--to", 3, "--allow-unsafe-split")
	require.Equal(t, []domain.ShardID{4, 3, 4}, f.listOwners("leases"))

	f.Restart(t)
	require.Contains(t, f.runCommand("rule", "list"), `pin ["/registry/leases/kube-node-lease/", "/registry/leases/kube-node-lease0") to shard 3`)
	f.runCommand("rule", "clear", "leases")
	require.Len(t, f.getStatus().Rules, 2)
	f.runCommand("rule", "clear", "--all")
	f.runCommand("balancer", "off")
	status := f.getStatus()
	require.Empty(t, status.Rules)
	require.False(t, status.IsBalancerEnabled)
}

func TestSplitIntoPartsUsesStoredKeys(t *testing.T) {
	f := startCluster(t, 4, 3)
	f.runCommand("split", "secrets", "--parts", 4)
	require.Equal(t, 4, countDistinct(f.listOwners("secrets")), "an empty type")

	client, ctx := harness.NewClient(t, f.Endpoints), harness.NewContext(t)
	for index := range 120 {
		_, err := client.Put(ctx, fmt.Sprintf("/registry/configmaps/team-%02d/item-%03d", index/10, index), "value")
		require.NoError(t, err)
	}
	output := f.runCommand("split", "configmaps", "--parts", 4)
	require.Contains(t, output, `["/registry/configmaps/team-03/", "/registry/configmaps/team-06/")`)
	require.Contains(t, output, `["/registry/configmaps/team-09/", "/registry/configmaps0")`)
	require.Equal(t, output, f.runCommand("split", "configmaps", "--parts", 4), "a repeated split moves nothing")
	f.waitForStatus("the type has its exact key count", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Types, func(resourceType admin.Type) bool {
			return resourceType.Name == "configmaps" && resourceType.KeyCount == 120 && len(resourceType.Shards) == 4
		})
	})
}

func TestBadCommandsChangeNothing(t *testing.T) {
	f := startCluster(t, 1, 3)
	before := f.getStatus()
	f.requireFailure("shard 9 does not exist", "move", "events", "--to", 9)
	f.requireFailure("--to must be a positive ID", "move", "events")
	f.requireFailure("neither a key prefix", "move", "registry/events", "--to", 1)
	f.requireFailure("--parts is 1", "split", "pods", "--parts", 1)
	f.requireFailure("without a slash", "split", "pods", "--at", "a/b")
	f.requireFailure("must be a key under the prefix", "split", "pods", "--at-key", "/registry/secrets/a/b")
	f.requireFailure("add a shard", "shard", "remove", 1)
	f.requireFailure("5 replicas need as many storage nodes", "shard", "add", "--replicas", 5)
	f.requireFailure("node 99 is not a live storage node", "shard", "add", "--nodes", "99,98,97")
	f.requireFailure("node 99 does not exist", "node", "drain", 99)
	f.requireFailure("text or json", "status", "--output", "yaml")
	require.Contains(t, f.runCommand("cancel", "events"), "nothing to cancel")
	after := f.getStatus()
	require.Equal(t, before.Spans, after.Spans)
	require.Empty(t, after.Rules)
	require.Len(t, after.Shards, 1)
}

func TestMoveToAStoppedShardCanBeCancelledOrAwaited(t *testing.T) {
	f := startCluster(t, 2, 6)
	client, ctx := harness.NewClient(t, f.Endpoints), harness.NewContext(t)
	keys := []string{"/registry/pods/default/a", "/registry/secrets/default/a"}
	destinationNodes := f.getStatus().Shards[1].Replicas
	for _, node := range destinationNodes {
		f.PauseNode(t, uint64(node))
	}
	status := f.waitForStatus("shard 2 has no leader", func(status admin.Status) bool { return status.Shards[1].Leader == 0 })
	require.Contains(t, status.Problems[0].Description, "shard 2 has no leader")
	require.Equal(t, []string{"events", "leases"}, status.Problems[0].AffectedTypes)

	f.runCommand("move", "secrets", "--to", 2, "--no-wait")
	waitResult := make(chan error, 1)
	go func() {
		_, err := f.RunSubcommand(ctx, "move", "pods", "--to", "2")
		waitResult <- err
	}()
	f.waitForStatus("both moves are accepted", func(status admin.Status) bool { return len(status.Rules) == 2 })
	require.Contains(t, f.runCommand("cancel", "pods"), "cancelled: the pin rule")
	require.ErrorContains(t, <-waitResult, "was cancelled")
	for _, key := range keys {
		_, err := client.Put(ctx, key, "value")
		require.NoError(t, err)
	}

	// The remaining move needs neither its client nor its controller.
	f.RestartNode(t, uint64(status.Catalog.Leader))
	for _, node := range destinationNodes {
		f.ResumeNode(t, uint64(node))
	}
	f.waitForStatus("the move is complete", func(status admin.Status) bool { return status.Rules[0].IsSatisfied && len(status.Moves) == 0 })
	require.Equal(t, []domain.ShardID{1, 2}, append(f.listOwners("pods"), f.listOwners("secrets")...))
	for _, key := range keys {
		response, err := client.Get(ctx, key, clientv3.WithCountOnly())
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Count)
	}
}

func TestDeadNodeIsReplacedAfterTheConfiguredTimeout(t *testing.T) {
	f := startCluster(t, 1, 4, "--dead-node-timeout=5s")
	before := f.getStatus().Shards[0]
	f.KillNode(t, uint64(before.Leader))
	f.waitForStatus("the spare node has the replica", func(status admin.Status) bool {
		return len(status.Shards[0].Replicas) == 3 && !slices.Contains(status.Shards[0].Replicas, before.Leader)
	})
	require.Regexp(t, fmt.Sprintf(`PROBLEMS\n- node %d \[storage\] has sent no heartbeat`, before.Leader), f.runCommand("status"))
}
