package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func TestStatusNamesASoleGateway(t *testing.T) {
	nodes := []admin.Node{{ID: 1, Roles: []string{"storage"}}, {ID: 2, Roles: []string{"storage", "gateway"}}, {ID: 3, Roles: []string{"gateway"}}}
	for nodeCount, expected := range map[int]string{2: "\nno problems, except that node 2 is the only gateway", 3: "\nno problems\n"} {
		var output strings.Builder
		printStatus(&output, admin.Status{Nodes: nodes[:nodeCount]}, maxListedRows)
		require.Contains(t, output.String(), expected)
	}
}

func TestStatusNamesTheDirectoriesOfRemovedShards(t *testing.T) {
	var output strings.Builder
	printStatus(&output, admin.Status{Nodes: []admin.Node{{ID: 1}, {ID: 2, RemovedShardDirectories: []string{"removed-shard-3-a"}}}}, 10)
	require.Regexp(t, `REMOVED SHARDS.*\n2\s+removed-shard-3-a\n`, output.String())
}
