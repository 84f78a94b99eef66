package moves

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestEventsAndLeasesMoveToANewShardUnnoticed(t *testing.T) {
	f := startCluster(t, 1, 6, "--balancer=false")
	config := f.newLoadConfig()
	config.WatchCount, config.TimelineTypes = 3000, []string{"events", "leases"}
	report := f.runUnderLoad(config, func() {
		time.Sleep(config.EventTTL + time.Second) // Events expire from now on.
		require.Contains(t, f.runCommand("shard", "add"), "add shard 2")
		for _, destination := range []domain.ShardID{2, 1, 2} {
			f.runCommand("move", "events", "--to", destination)
			f.runCommand("move", "leases.coordination.k8s.io", "--to", destination)
			require.Equal(t, []domain.ShardID{destination, destination}, append(f.listOwners("events"), f.listOwners("leases")...))
			time.Sleep(time.Second)
		}
	})
	shards := f.getStatus().Shards
	require.NotSubset(t, shards[0].Replicas, shards[1].Replicas[:1], "the new shard uses the spare nodes")

	slowestWrites := map[string]float64{}
	for _, entry := range report.Timeline {
		if entry.Operation == workload.Write {
			slowestWrites[entry.Group] = max(slowestWrites[entry.Group], entry.MaxLatencyMS)
		}
	}
	t.Logf("slowest write in ms: %v", slowestWrites)
	f.logMoves()
}

// logMoves prints the controller's record of each move, which includes the pause.
func (f fixture) logMoves() {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "nodes", "*", "node.log"))
	require.NoError(f.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		for _, line := range regexp.MustCompile(`(moved a span|aborting a move).*`).FindAll(content, -1) {
			f.t.Logf("%s", line)
		}
	}
}

func TestPagedListStaysExactWhileItsSpansMove(t *testing.T) {
	f := startCluster(t, 8, 3, "--balancer=false")
	config := f.newLoadConfig()
	config.FullListType, config.PageSize = "pods", 200
	client, ctx := harness.NewClient(t, f.Endpoints), t.Context()
	const prefix = "/registry/pods/"

	report := f.runUnderLoad(config, func() {
		f.runCommand("split", "pods", "--parts", 8)
		require.Equal(t, 8, countDistinct(f.listOwners("pods")))
		expected, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
		require.NoError(t, err)

		// One list stays open across all of the commands, with a page after each.
		commands := [][]any{{"split", "pods", "--parts", 5}, {"move", "pods", "--to", 2}, {"split", "/registry/pods/", "--at", "d,h,l,p,s,v,x"}, {"move", "/registry/pods", "--to", 4}}
		remaining, start := expected.Kvs, prefix
		for index, command := range commands {
			f.runCommand(command...)
			pageSize := len(remaining) / (len(commands) - index)
			page, err := client.Get(ctx, start, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithKeysOnly(),
				clientv3.WithRev(expected.Header.Revision), clientv3.WithLimit(int64(pageSize)))
			require.NoError(t, err)
			require.EqualValues(t, len(remaining), page.Count)
			require.Equal(t, fmt.Sprint(remaining[:pageSize]), fmt.Sprint(page.Kvs))
			remaining, start = remaining[pageSize:], string(page.Kvs[pageSize-1].Key)+"\x00"
		}
		require.Empty(t, remaining)
	})
	require.NotEmpty(t, report.FullLists)
}

func TestShardRemovalAndNodeDrainUnderLoad(t *testing.T) {
	f := startCluster(t, 3, 4, "--balancer=false")
	drained := f.getStatus().Shards[0].Replicas[0]
	f.runUnderLoad(f.newLoadConfig(), func() {
		f.runCommand("move", "configmaps", "--to", 2)
		f.runCommand("shard", "remove", 2)
		f.requireFailure("drain the node first", "node", "remove", drained)
		f.runCommand("node", "drain", drained)
		f.requireFailure("stop its process first", "node", "remove", drained)
		f.StopNode(t, uint64(drained))
		f.runCommand("node", "remove", drained)
	})
	status := f.getStatus()
	require.Empty(t, status.Rules)
	require.Empty(t, status.Problems)
	require.Len(t, status.Shards, 2)
	for _, shard := range status.Shards {
		require.Len(t, shard.Replicas, 3)
		require.False(t, shard.ID == 2 || slices.Contains(shard.Replicas, drained), "%+v", shard)
	}
	f.requireFailure("no other live storage node", "node", "drain", status.Shards[0].Replicas[0])
}
