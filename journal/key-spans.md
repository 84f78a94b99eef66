# Route by key spans

## Problem

One resource type can outgrow a shard: 4 million pods, or node leases that all sit in one namespace. Lists
are in key order, paged, and carry an exact count.

## Options

This was decided from the request shapes; only spans were built.

| Option | List page | Namespace watch | Hot namespace | Rebalancing |
|---|---|---|---|---|
| One shard per type (what operators do with several etcds) | One shard | One shard | Cannot split | Whole types only |
| Hash of the namespace | Merges values from every shard of the type: 8 shards read up to 8 pages to return one | One shard | Cannot split | Needs no statistics |
| Hash of the key | Same | Every shard, so one dead shard stalls every namespace | Even | Needs no statistics |
| Sorted spans | Values from one or two shards, counts from the rest | One shard | Splits between names | Needs a balancer |

## Decision

Spans. They alone keep a page's cost independent of the shard count and confine a dead shard to its own
namespaces. Their weak case is load that follows key order, such as sequentially named namespaces;
[balancer.md](balancer.md) measures it.

Boundaries are at `<type>/<namespace>/`, with the slash, because `-` sorts before `/`: a boundary at the
bare name `a` would put `a-b/x` on the wrong side of it.
