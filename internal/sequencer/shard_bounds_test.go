package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestShardBoundsFollowTheClaims(t *testing.T) {
	var table shardBoundTable
	table.raiseBounds([]Claim{{Shard: 1, HasTypeList: true, Types: []KeyHash{7}}, {Shard: 2, HasTypeList: true}}, 10)
	table.raiseBounds([]Claim{{Shard: 3}}, 20)
	table.raiseBounds([]Claim{{Shard: 1, HasTypeList: true, Types: []KeyHash{7}}}, 5)
	types := []ShardType{{1, 7}, {1, 8}, {1, AnyType}, {2, 7}, {2, AnyType}, {3, 7}, {3, AnyType}}
	require.Equal(t, []domain.Revision{10, 1, 10, 1, 1, 20, 20}, table.appendBounds(nil, types, 1))
}

func TestFullShardBoundTableForgetsNoBound(t *testing.T) {
	var table shardBoundTable
	table.raiseBounds([]Claim{{Shard: 1}, {Shard: 2, HasTypeList: true, Types: []KeyHash{7}}}, 10)
	for hash := range KeyHash(2 * maxShardTypeCount) {
		table.raiseBounds([]Claim{{Shard: 3, HasTypeList: true, Types: []KeyHash{hash}}}, 5)
	}
	require.LessOrEqual(t, len(table.typeBounds), maxShardTypeCount+1)
	require.Equal(t, []domain.Revision{10, 10}, table.appendBounds(nil, []ShardType{{1, 7}, {2, 7}}, 0))
}

func TestReadsOfOneBatchReceiveTheirOwnBounds(t *testing.T) {
	c, node := startClusterWithBounds(t)
	base, _ := c.allocateRevisions(node, 1)
	var keyBounds, typeBounds []domain.Revision
	node.Run(func() {
		node.client.AllocateAsLeader(Claim{Shard: 1, HasTypeList: true, Types: []KeyHash{7}}, []KeyHash{9}, 1, func(Range) {
			node.client.ReadShardBounds([]ShardType{{1, 8}, {1, 7}}, func(_ domain.Revision, bounds []domain.Revision) { typeBounds = bounds })
			node.client.ReadBounds([]KeyHash{9, 7}, func(_ domain.Revision, bounds []domain.Revision) { keyBounds = bounds })
		})
	})
	c.waitUntil(func() bool { return keyBounds != nil && typeBounds != nil })
	require.Equal(t, []domain.Revision{base, base}, []domain.Revision{keyBounds[0], typeBounds[1]})
	require.Less(t, max(keyBounds[1], typeBounds[0]), base)
}
