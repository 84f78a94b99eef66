package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// listIndexKeys returns the keys of the term records, entries and garbage records of the node's replica.
func (c *testCluster) listIndexKeys(node *testNode) (keys []string) {
	const tableTerms, tableGarbage = 14, 16
	iterator, err := node.service.findReplica(testShard).db.NewIter(&pebble.IterOptions{LowerBound: []byte{tableTerms}, UpperBound: []byte{tableGarbage + 1}})
	require.NoError(c.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		keys = append(keys, string(iterator.Key()))
	}
	require.NoError(c.t, iterator.Close())
	return keys
}

// An altered value gets the unknown term, and its repair changes only the value.
func TestIndexesAgreeAfterTheRepairOfAnAlteredWrite(t *testing.T) {
	const key = "/registry/pods/a/pod"
	c := startCluster(t)
	c.publishIndexes(1, 2, testIndex)
	newPodRequest := func(key string) *wire.WriteRequest {
		request := c.newPutRequest()
		request.Key, request.Value = key, payload.EncodeWithChecksum(key, []byte(`{"apiVersion":"v1","kind":"Pod","metadata":{"labels":{"app":"x"}}}`))
		return request
	}
	require.Equal(t, wire.StatusOK, c.callNode(c.leader, newPodRequest(key+"-intact")).GetHeader().Status)
	put := newPodRequest(key)
	altered := put.Write
	altered.Value = bytes.Clone(put.Value)
	altered.Value[len(altered.Value)-1] ^= 1
	c.commitAlteredEntry(func(revision domain.Revision) command {
		return &writesCommand{Writes: []orderedWrite{{Revision: revision, Write: altered}}}
	})
	put.IsRetry = true
	require.Equal(t, wire.StatusOK, c.callNode(c.leader, put).GetHeader().Status)
	c.RunFor(3 * time.Second)

	// Only the leader has the repaired value in its cache.
	require.Equal(t, put.Value, c.callNode(c.leader, &wire.ReadRequest{Target: testTarget, Key: key}).(*wire.ReadReply).KeyValue.Value)
	for _, follower := range c.followers {
		follower.service.findReplica(testShard).store.EvictKey(key)
	}
	deletion := c.newPutRequest()
	deletion.Key, deletion.Value, deletion.Mutation = key, nil, wire.MutationDelete
	require.Equal(t, wire.StatusOK, c.callNode(c.leader, deletion).GetHeader().Status)
	c.RunFor(200 * time.Millisecond)
	require.NotEmpty(t, c.listIndexKeys(c.leader))
	for _, follower := range c.followers {
		require.Equal(t, c.listIndexKeys(c.leader), c.listIndexKeys(follower))
	}
}
