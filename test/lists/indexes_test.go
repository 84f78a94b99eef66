package lists

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/test/harness"
)

const indexedPodCount, indexedNamespaceCount, indexedNodeCount = 3000, 8, 5

// indexFixture is a cluster whose pods change their node and their label "group".
type indexFixture struct {
	*harness.Cluster
	t      *testing.T
	client *clientv3.Client
}

// changePods writes or deletes count pods, makes a few opaque, and returns the revision after that.
func (f indexFixture) changePods(seed uint64, count int) int64 {
	const writerCount = 50
	runParallel(writerCount, func(writer int) {
		random := rand.New(rand.NewPCG(seed, uint64(writer)))
		for range count / writerCount {
			number := random.IntN(indexedPodCount)
			key := fmt.Sprint(getNamespacePrefix(number%indexedNamespaceCount), number)
			operation := clientv3.OpPut(key, encodePod(random.IntN(indexedNodeCount), random.IntN(indexedNodeCount)))
			if choice := random.IntN(100); choice == 0 {
				operation = clientv3.OpPut(key, "k8s:enc:aescbc:v1:key:data")
			} else if choice < 15 {
				operation = clientv3.OpDelete(key)
			}
			_, err := f.client.Do(harness.NewContext(f.t), operation)
			assert.NoError(f.t, err)
		}
	})
	response, err := f.client.Get(harness.NewContext(f.t), podsPrefix)
	require.NoError(f.t, err)
	return response.Header.Revision
}

// countScans sums the counter of indexed or unindexed scans over the nodes that run.
func (f indexFixture) countScans(kind string) (count int) {
	file, err := config.Load(filepath.Join(f.Directory, "cluster.yaml"))
	require.NoError(f.t, err)
	for _, node := range file.Nodes {
		response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
		if err != nil {
			continue
		}
		text, err := io.ReadAll(response.Body)
		require.NoError(f.t, err)
		require.NoError(f.t, response.Body.Close())
		for _, match := range regexp.MustCompile(`(?m)^kshard_replica_`+kind+`_scans_total\S+ (\d+)$`).FindAllSubmatch(text, -1) {
			value, _ := strconv.Atoi(string(match[1]))
			count += value
		}
	}
	return count
}

// checkLists compares the lists by node and by label with the decoded pods of a list without a hint.
func (f indexFixture) checkLists(revision int64) {
	all, revision := listPages(f.t, f.client, newPodsRequest(nil, revision, 0))
	formatVersions := func(pods []*mvccpb.KeyValue) (versions []string) {
		for _, pod := range pods {
			versions = append(versions, fmt.Sprintf("%s at %d", pod.Key, pod.ModRevision))
		}
		return versions
	}
	number := int(revision % indexedNodeCount)
	for _, hint := range []*selector.Hint{newNodeHint(number), newGroupHint(number)} {
		expected := slices.DeleteFunc(slices.Clone(all), func(stored *mvccpb.KeyValue) bool {
			pod, requirement := decodePod(stored.Value), hint.Requirements[0]
			return pod != nil && pod.Spec.NodeName != requirement.Values[0] && pod.Labels["group"] != requirement.Values[0]
		})
		actual, _ := listPages(f.t, f.client, newPodsRequest(hint, revision, 70))
		require.NotEmpty(f.t, expected)
		require.Equal(f.t, formatVersions(expected), formatVersions(actual), "pods by %s at revision %d", hint.Requirements[0].Attribute.Name, revision)
	}
}

// checkIndexedLists is checkLists for revisions at which every shard must use an index.
func (f indexFixture) checkIndexedLists(revisions ...int64) {
	indexedCount, unindexedCount := f.countScans("indexed"), f.countScans("unindexed")
	for _, revision := range revisions {
		f.checkLists(revision)
	}
	require.Greater(f.t, f.countScans("indexed"), indexedCount)
	require.Equal(f.t, unindexedCount, f.countScans("unindexed"))
}

func TestIndexesStayExactThroughMovesCompactionKillsAndRestore(t *testing.T) {
	harness.SkipOnEtcd(t)
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 3, Flags: []string{"--min-retention", "0", "--balancer=false"}})
	f := indexFixture{cluster, t, harness.NewClient(t, cluster.Endpoints)}
	beforeIndex := f.changePods(1, 2*indexedPodCount)
	require.Contains(t, f.RequireSubcommand(t, "index", "add", "pods", "--label", "group", "--no-wait"), "accepted")
	duringBackfill := f.changePods(2, 500)
	require.Contains(t, f.RequireSubcommand(t, "index", "add", "pods", "--label", "group"), "done")
	f.checkLists(beforeIndex)
	f.checkLists(duringBackfill)
	require.Positive(t, f.countScans("unindexed"), "the label's index cannot serve revision %d", beforeIndex)

	beforeMove := f.changePods(3, 500)
	f.SplitPrefix(t, podsPrefix, getNamespace(3), getNamespace(6))
	afterSplit := f.changePods(4, 500)
	f.MovePrefix(t, podsPrefix, 1)
	f.checkIndexedLists(beforeMove, afterSplit, f.changePods(5, 500))

	_, err := f.client.Compact(harness.NewContext(t), afterSplit, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	_, err = f.client.Delete(harness.NewContext(t), getNamespacePrefix(2), clientv3.WithPrefix())
	require.NoError(t, err)
	f.KillNode(t, f.WaitForLeader(t, 1))
	afterKill := f.changePods(6, 500)
	f.checkIndexedLists(afterSplit, afterKill)
	f.Crash(t)
	f.Start(t)
	f.checkIndexedLists(afterSplit, afterKill, 0)

	path := filepath.Join(t.TempDir(), "pods.backup")
	f.RequireSubcommand(t, "backup", path)
	f.Stop(t)
	f.Cluster = harness.StartCluster(t, harness.ClusterOptions{ShardCount: 2})
	f.client = harness.NewClient(t, f.Endpoints)
	f.RequireSubcommand(t, "restore", path)
	f.checkLists(0)
	// A restore does not wait for its indexes, and the status has the last periodic report of each shard.
	harness.WaitUntil(t, "the restored index is complete", func() error {
		if status := f.RequireSubcommand(t, "status"); !strings.Contains(status, "pods by label group: complete") {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
	f.checkIndexedLists(0)

	require.Contains(t, f.RequireSubcommand(t, "index", "remove", "pods", "--label", "group"), "removed")
	require.Contains(t, f.RequireSubcommand(t, "index", "remove", "pods", "--label", "group"), "no such index")
	f.checkLists(f.changePods(7, 500))
	var indexes []admin.Index
	require.NoError(t, json.Unmarshal([]byte(f.RequireSubcommand(t, "index", "list", "--output", "json")), &indexes))
	require.Len(t, indexes, 2)
	for _, index := range indexes {
		require.True(t, index.IsDefault && index.IsComplete, "%+v", index)
	}
}
