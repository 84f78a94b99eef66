package balancer

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// writeHeavyTypes take most of the writes of every large Kubernetes cluster. They are small, so their
// shards look like the best destinations until the API servers start.
var writeHeavyTypes = []string{"events", "leases"}

// mixingFactor discounts a move that puts a write-heavy type on one shard with other keys.
const mixingFactor = 0.5

// findWriteHeavyShards returns the span of a write-heavy type for each shard that owns a part of one.
func (p *planner) findWriteHeavyShards() map[domain.ShardID]keyspace.Span {
	spans := map[domain.ShardID]keyspace.Span{}
	for _, name := range writeHeavyTypes {
		span := keyspace.NewPrefixSpan(p.Layout.Prefix + "/" + name + "/")
		for _, owner := range ListOwners(p.Routing, span) {
			spans[owner] = span
		}
	}
	return spans
}

// getSeparationFactor returns mixingFactor if destination holds a write-heavy type that span is no part of, and otherwise 1.
func (p *planner) getSeparationFactor(span keyspace.Span, destination domain.ShardID) float64 {
	if heavy, isFound := p.writeHeavySpans[destination]; isFound && !heavy.Overlaps(span) {
		return mixingFactor
	}
	return 1
}
