package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestKeyCountsOfManyTypesAreCompleteOrMarked(t *testing.T) {
	const typeCount, largeTypeKeyCount = 3000, 1200
	c := startCluster(t, 1, 3)
	expectedCounts := map[string]int64{}
	var keys []string
	for index := range typeCount + largeTypeKeyCount {
		prefix := fmt.Sprintf("/registry/example.com/type%d/", min(index, typeCount))
		keys = append(keys, fmt.Sprint(prefix, "default/", index))
		expectedCounts[prefix]++
	}
	c.runTask(func(task *eventloop.Task) {
		task.RunParallel(len(keys), func(task *eventloop.Task, index int) {
			write := wire.Write{Key: keys[index], Mutation: wire.MutationPut, Value: []byte{0}}
			eventloop.Await(task, func(resolve func(*wire.WriteReply)) { c.nodes[gatewayID].Shards.Write(write, resolve) })
		})
	})
	requireCounts := func(isStale bool) {
		c.RunFor(3 * time.Second)
		status, counts := c.GetStatus(), map[string]int64{}
		for _, described := range status.Types {
			require.Equal(t, isStale, described.IsKeyCountStale, described.Name)
			if described.KeyCount > 0 {
				counts[described.Prefix] = described.KeyCount
			}
		}
		require.Equal(t, expectedCounts, counts)
		require.Equal(t, isStale, len(status.UncountedSpans) > 0)
	}
	requireCounts(false)
	for _, replica := range c.nodes[gatewayID].View.GetState().FindShard(1).Replicas {
		c.stopNode(replica.ID.GetNode())
	}
	requireCounts(true)
}

func TestTypesBeyondTheLimitsAreCountedTogether(t *testing.T) {
	const keyCount = 3000
	c := startCluster(t, 1, 3)
	c.runTask(func(task *eventloop.Task) {
		task.RunParallel(keyCount, func(task *eventloop.Task, index int) {
			key := fmt.Sprintf("/registry/%0*d/name", []int{900, 4000}[index%2], index)
			write := wire.Write{Key: key, Mutation: wire.MutationPut, Value: []byte{0}}
			eventloop.Await(task, func(resolve func(*wire.WriteReply)) { c.nodes[gatewayID].Shards.Write(write, resolve) })
		})
	})
	c.RunFor(3 * time.Second)
	var countedKeys, prefixBytes int64
	for _, described := range c.GetStatus().Types {
		require.LessOrEqual(t, len(described.Prefix), 1024)
		if described.KeyCount > 0 {
			countedKeys, prefixBytes = countedKeys+described.KeyCount, prefixBytes+int64(len(described.Prefix))
		}
	}
	require.EqualValues(t, keyCount, countedKeys)
	require.LessOrEqual(t, prefixBytes, int64(1<<20))
}
