package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// boundRecord is the base and the revision of a write, or the bound and the current revision of a read.
type boundRecord struct{ bound, revision domain.Revision }

// boundChecker records the writes and reads of a few keys. Each key is also the only type of its own shard.
type boundChecker struct {
	cluster       *testCluster
	writes, reads [3][]boundRecord
}

func (k *boundChecker) startCalls(node *testNode, remainingCount int) {
	random := k.cluster.Random
	index := random.IntN(len(k.writes))
	keys, shard := []KeyHash{HashKey(fmt.Sprint(index))}, domain.ShardID(index)
	record := func(records *[]boundRecord, bound, revision domain.Revision) {
		if *records = append(*records, boundRecord{bound, revision}); remainingCount > 0 {
			node.Loop.RunAfter(k.cluster.DrawDuration(0, 5*time.Millisecond), func() { k.startCalls(node, remainingCount-1) })
		}
	}
	recordRead := func(current domain.Revision, bounds []domain.Revision) { record(&k.reads[index], bounds[0], current) }
	switch random.IntN(3) {
	case 0:
		node.client.ReadBounds(keys, recordRead)
	case 1:
		node.client.ReadShardBounds([]ShardType{{shard, keys[0]}}, recordRead)
	default:
		base, count := node.client.GetKnownRevision(), []int{1, minBusyCount}[random.IntN(2)]
		node.client.AllocateAsLeader(Claim{Shard: shard, Term: 1, HasTypeList: true, Types: keys}, keys, count, func(result Range) {
			record(&k.writes[index], base, result.GetRevision(0))
		})
	}
}

func TestFaultsKeepBoundsAtOrAboveTheBasesOfEarlierWrites(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			k := &boundChecker{cluster: startLossyCluster(t, seed, 2+int(seed%5))}
			k.cluster.injectRandomFaults(func(node *testNode) { node.Run(func() { k.startCalls(node, 50) }) })
			require.NotEmpty(t, k.reads[0])
			for index, reads := range k.reads {
				for _, read := range reads {
					for _, write := range k.writes[index] {
						if write.revision <= read.revision && write.bound > read.bound {
							t.Fatalf("key %d has bound %d at revision %d, but a write at %d has base %d", index, read.bound, read.revision, write.revision, write.bound)
						}
					}
				}
			}
		})
	}
}
