package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

func TestFillInFormatVersion3NeedsUpgradedCoordinators(t *testing.T) {
	coordinator := []string{"coordinator"}
	nodes := []admin.Node{
		{ID: 1, Roles: coordinator, IsLive: true, MaxFormatVersion: codec.Version5},
		{ID: 2, Roles: coordinator, MaxFormatVersion: codec.Version3},
		{ID: 3, Roles: []string{"storage"}, IsLive: true, MaxFormatVersion: codec.Version3},
	}
	require.NoError(t, checkNodesForFill(nodes))
	for _, version := range []codec.Version{codec.Version3, codec.Version4} {
		nodes[1].IsLive, nodes[1].MaxFormatVersion = true, version
		require.ErrorContains(t, checkNodesForFill(nodes), "coordinator 2 could move")
	}
}

func TestFillInFormatVersion3NeedsUpgradedGateways(t *testing.T) {
	roles := []string{"storage", "gateway"}
	nodes := []admin.Node{
		{ID: 1, Roles: roles, IsLive: true, MaxFormatVersion: codec.Version4},
		{ID: 2, Roles: roles, MaxFormatVersion: codec.Version3},
	}
	require.NoError(t, checkNodesForFill(nodes))
	nodes[1].IsLive = true
	require.ErrorContains(t, checkNodesForFill(nodes), "gateway 2 does not accept")
}
