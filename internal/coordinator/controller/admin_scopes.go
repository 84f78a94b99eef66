package controller

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// A handler enters a scope if a late call of it could revert a later command. admin.NeedsStartVersion lists those calls.
var (
	settingsScope = catalogstate.AdminScope{Object: "settings"}
	balancerScope = catalogstate.AdminScope{Object: "balancer"}
)

func newNodeScope(node domain.NodeID) catalogstate.AdminScope {
	return catalogstate.AdminScope{Object: fmt.Sprintf("node %d", node)}
}

func newShardScope(shard domain.ShardID) catalogstate.AdminScope {
	return catalogstate.AdminScope{Object: fmt.Sprintf("shard %d", shard)}
}

// newRuleScope covers the rules and moves of span. It depends on shards, since their removal takes them out of the rules.
func (c *adminController) newRuleScope(span keyspace.Span, shards ...domain.ShardID) catalogstate.AdminScope {
	scope := catalogstate.AdminScope{Object: "rules", Span: span}
	for _, shard := range c.View.GetState().Shards {
		if slices.Contains(shards, shard.ID) {
			scope.Dependencies = append(scope.Dependencies, newShardScope(shard.ID).Object)
		}
	}
	return scope
}

func (c *adminController) newCancelScope(request admin.CancelRequest) (catalogstate.AdminScope, error) {
	switch {
	case request.Target != nil:
		span, err := c.resolveTarget(*request.Target)
		return c.newRuleScope(span), err
	case request.Shard != 0:
		return newShardScope(request.Shard), nil
	default:
		return newNodeScope(request.Node), nil
	}
}

func (c *adminController) createStartVersion(task *eventloop.Task) (admin.Progress, error) {
	result, err := c.Catalog.Execute(task, catalogstate.CreateStartVersion{})
	return admin.Progress{IsDone: true, CatalogVersion: c.View.GetState().Version, StartVersion: result.Version}, err
}
