package balancer

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// listSeparateSpans returns the spans of events and leases. They take most of the writes of every large
// Kubernetes cluster, so each keeps shards of its own where there are enough.
func listSeparateSpans(layout keyspace.Layout) []keyspace.Span {
	return []keyspace.Span{keyspace.NewPrefixSpan(layout.Prefix + "/events/"), keyspace.NewPrefixSpan(layout.Prefix + "/leases/")}
}

// typeSet has one bit for each of listSeparateSpans, and one for all other keys.
type typeSet uint8

func (p *planner) classifySpan(span keyspace.Span) typeSet {
	return 1 << (1 + slices.IndexFunc(p.separateSpans, func(separate keyspace.Span) bool { return separate.ContainsSpan(span) }))
}

// mixesTypes reports whether moving span to destination puts events or leases on one shard with other keys.
func (p *planner) mixesTypes(span keyspace.Span, destination domain.ShardID) bool {
	return p.ownedTypes[destination]&^p.classifySpan(span) != 0
}
