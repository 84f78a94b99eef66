package sequencer

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// Members also keep a bound for each type of each shard. A Claim declares the types, and the argument is that for the
// bound of a key: if a round of the shard has declared the type and took a revision at or below the result of a read,
// its base is at most the bound of that read.
//
// These bounds are apart from those of keys, because an eviction would make an idle shard look changed.

// maxShardTypeCount limits the bounds of types in one member. A further one replaces them all by their maximum.
const maxShardTypeCount = 1 << 16

// AnyType is the ShardType.Type that selects the highest bound of the shard's types.
const AnyType KeyHash = 0

// ShardType stands for the keys of one type that one shard owns. Type is the HashKey of the type's prefix.
type ShardType struct {
	Shard domain.ShardID
	Type  KeyHash
}

// Code implements codec.Coder.
func (m *ShardType) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	m.Type.Code(c)
}

// ReadShardBounds is ReadBounds for the types of shards. It requires codec.Version6, and does not count as load.
func (c *Client) ReadShardBounds(types []ShardType, done func(current domain.Revision, bounds []domain.Revision)) {
	c.boundReads = append(c.boundReads, boundRead{types: types, done: done})
	c.triggerBoundRead()
}

// shardBoundTable holds a member's bound of every ShardType. A bound never decreases. The zero value is empty.
type shardBoundTable struct {
	typeBounds map[ShardType]domain.Revision
	// shardBounds apply to all types of a shard, and evictedBound to all shards.
	shardBounds  map[domain.ShardID]domain.Revision
	evictedBound domain.Revision
	maxBound     domain.Revision
}

func (t *shardBoundTable) raiseBounds(claims []Claim, bound domain.Revision) {
	if t.typeBounds == nil || len(t.typeBounds) >= maxShardTypeCount {
		t.typeBounds, t.shardBounds, t.evictedBound = map[ShardType]domain.Revision{}, map[domain.ShardID]domain.Revision{}, t.maxBound
	}
	t.maxBound = max(t.maxBound, bound)
	raiseBound := func(key ShardType) { t.typeBounds[key] = max(t.typeBounds[key], bound) }
	for _, claim := range claims {
		if !claim.HasTypeList && !failpoint.IsEnabled("move-step-raises-no-bound") {
			t.shardBounds[claim.Shard] = max(t.shardBounds[claim.Shard], bound)
		}
		for _, hash := range claim.Types {
			raiseBound(ShardType{claim.Shard, hash})
		}
		if len(claim.Types) > 0 {
			raiseBound(ShardType{claim.Shard, AnyType})
		}
	}
}

// appendBounds appends the bound of each of types, which is at least minBound.
func (t *shardBoundTable) appendBounds(bounds []domain.Revision, types []ShardType, minBound domain.Revision) []domain.Revision {
	for _, key := range types {
		bounds = append(bounds, max(minBound, t.evictedBound, t.shardBounds[key.Shard], t.typeBounds[key]))
	}
	return bounds
}
