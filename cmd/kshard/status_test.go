package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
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

// newZonedStatus has two coordinators and one gateway in each of the zones 0, 1 and 2, and one replica of each shard.
func newZonedStatus(shardCount int) (status admin.Status) {
	addNodes := func(count int, role string) (ids []domain.NodeID) {
		for index := range count {
			ids = append(ids, domain.NodeID(len(status.Nodes)+1))
			status.Nodes = append(status.Nodes, admin.Node{ID: ids[index], Roles: []string{role}, Zone: fmt.Sprint(index % 3), IsLive: true})
		}
		return ids
	}
	addNodes(3, "gateway")
	status.Catalog.Replicas = addNodes(6, "coordinator")
	for index := range shardCount {
		replicas := addNodes(3, "storage")
		status.Shards = append(status.Shards, admin.Shard{ID: domain.ShardID(index + 1), Leader: replicas[1], Replicas: replicas})
	}
	return status
}

func TestStatusOfAThousandNodesFitsOnAScreenWithProblemsFirst(t *testing.T) {
	status := newZonedStatus(330)
	for index, node := range status.Nodes {
		if status.Types = append(status.Types, admin.Type{Name: fmt.Sprint("type-", index)}); node.Zone == "0" {
			status.Nodes[index].IsLive = false
			status.Problems = append(status.Problems, admin.Problem{Description: fmt.Sprintf("node %d has sent no heartbeat for %dm%ds", node.ID, index%2, index%60)})
		}
	}
	status.Shards[200].Leader = 0
	for index := range 900 {
		status.Rules = append(status.Rules, admin.Rule{IsSatisfied: index != 800})
	}
	status.Problems = append(status.Problems, admin.Problem{Description: "the disk of node 5 is nearly full"})
	var summary, complete strings.Builder
	printStatus(&summary, status, selectRowLimit(status, false))
	require.Less(t, strings.Count(summary.String(), "\n"), 40, summary.String())
	require.Regexp(t, `^(.*\n){4}PROBLEMS\n- node 1 .*\(332 more like this with --all\)\n- the disk of node 5 is nearly full\n`, summary.String())
	require.Contains(t, summary.String(), "\n0\t0 live, 2 DOWN\t0 live, 330 DOWN\t0 live, 1 DOWN\n1\t2 live\t330 live\t1 live\n")
	require.Contains(t, summary.String(), "DISK\n201\tNONE")
	require.Regexp(t, `899 of 900 placement rules are satisfied\n\nRULES\n.*not yet satisfied\)\n$`, summary.String())

	printStatus(&complete, status, selectRowLimit(status, true))
	require.Equal(t, 333, strings.Count(complete.String(), "no heartbeat"))
	require.NotContains(t, complete.String(), "--all")
}

func TestZoneIsSafeToStopOnlyIfEveryGroupAndAGatewayRemain(t *testing.T) {
	require.NoError(t, new(newZonedStatus(2)).CheckSafeToStopZone("0"))
	require.ErrorIs(t, new(newZonedStatus(2)).CheckSafeToStopZone("a"), admin.ErrUnknownZone)
	for expected, movedNodes := range map[string][]int{
		"it has all gateways": {2, 3}, "the catalog has only 3 of its 6 replicas": {5}, "shard 2 has only 1 of its 3 replicas": {14},
	} {
		status := newZonedStatus(2)
		for _, id := range movedNodes {
			status.Nodes[id-1].Zone = "0"
		}
		require.ErrorContains(t, status.CheckSafeToStopZone("0"), expected)
	}
}
