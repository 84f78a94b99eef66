//go:build linux

package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	diskFaultShardCount = 3
	// markerCount is the number of markers in each shard.
	markerCount = 32
	// movedPrefix changes its owner with each writeMarkers, which is a write to the catalog.
	movedPrefix = "/moved/"
	// longGap exceeds every timeout that a starting node has for its peers.
	longGap = 5 * time.Second
)

// diskFaultSlots bounds the number of clusters that run at once.
var diskFaultSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// diskFault is a cluster in which an operator mishandles the disks of the nodes with one role. Each of
// those nodes holds a replica of every group of the role.
//
// Markers are keys that the load neither reads nor overwrites, so that a lost write stays visible.
type diskFault struct {
	*testCluster
	role   cluster.Role
	random *rand.Rand
	// markers and movedOwner hold the acknowledged values and the acknowledged owner of movedPrefix.
	markers    map[string]string
	movedOwner domain.ShardID
}

// runDiskFault runs body for storage nodes and for coordinators, in parallel subtests.
func runDiskFault(t *testing.T, name string, body func(a *diskFault)) {
	for _, role := range []cluster.Role{storageRole, coordinatorRole} {
		t.Run(fmt.Sprint(name, "/", role), func(t *testing.T) {
			t.Parallel()
			diskFaultSlots <- struct{}{}
			t.Cleanup(func() { <-diskFaultSlots })
			options := clusterOptions{shardCount: diskFaultShardCount, storageNodeCount: 3, settings: map[string]string{"dead_node_timeout": "5s"}}
			a := &diskFault{testCluster: startCluster(t, options), role: role, random: newRandom(t, uint64(len(t.Name()))), markers: map[string]string{}}
			a.placeMarkers()
			a.writeMarkers()
			body(a)
		})
	}
}

func getMarkerPrefix(shardIndex int) string { return fmt.Sprint("/markers/", shardIndex, "/") }

func (a *diskFault) placeMarkers() {
	for index := range diskFaultShardCount {
		a.movePrefix(getMarkerPrefix(index), domain.ShardID(index+1))
	}
}

// writeMarkers makes acknowledged writes to every shard and to the catalog.
func (a *diskFault) writeMarkers() {
	const valueSize = 32 << 10
	for index := range diskFaultShardCount * markerCount {
		key, value := fmt.Sprint(getMarkerPrefix(index%diskFaultShardCount), index), newValue(valueSize)
		retryRequest(a.t, func(ctx context.Context) (*clientv3.PutResponse, error) { return a.client.Put(ctx, key, value) })
		a.markers[key] = value
	}
	a.movedOwner = a.movedOwner%diskFaultShardCount + 1
	a.movePrefix(movedPrefix, a.movedOwner)
}

// requireMarkers waits for a healthy cluster, which must hold every write of writeMarkers.
func (a *diskFault) requireMarkers() {
	a.t.Helper()
	require.Equal(a.t, a.movedOwner, findOwner(a.waitUntilHealthy(), movedPrefix), "the owner of %q", movedPrefix)
	for range 10 { // Lists rotate over the replicas.
		keyValues := a.getRange("/markers/", clientv3.WithPrefix()).Kvs
		require.Equal(a.t, len(a.markers), len(keyValues), "the number of markers")
		for _, keyValue := range keyValues {
			require.True(a.t, a.markers[string(keyValue.Key)] == string(keyValue.Value), "key %q lacks its last acknowledged write", keyValue.Key)
		}
	}
}

// runAndRecover calls action under load. The cluster must then recover by itself with all its data.
func (a *diskFault) runAndRecover(action func()) *workload.Report {
	a.t.Helper()
	config := a.newLoadConfig()
	config.ReadRate, config.WriteRate, config.WatchCount, config.CompactInterval = 400, 200, 100, 0
	return a.runUnderLoad(config, func() {
		action()
		a.requireMarkers()
		a.waitForWrites(config)
	})
}

// listMembers returns the nodes of one group of the role.
func (a *diskFault) listMembers() (leader, follower, otherFollower *node) {
	shard := domain.CatalogShard
	if a.role == storageRole {
		shard = 1
	}
	leader = a.waitForLeader(shard)
	followers := excludeNodes(a.listNodes(a.role), leader)
	return leader, followers[0], followers[1]
}

// listDiskNodes returns the coordinators and the storage nodes.
func (a *diskFault) listDiskNodes() []*node {
	return excludeNodes(a.nodes, a.listNodes(gatewayRole)...)
}

// copyDisk returns the path of a copy of the data directory of a stopped or paused node.
func (n *node) copyDisk() string {
	path, err := os.MkdirTemp(n.getMountPoint(), "copy-")
	require.NoError(n.t, err)
	harness.RequireCommand(n.t, "cp", "--archive", "--no-target-directory", n.getDataDirectory(), path)
	return path
}

func (n *node) wipeDisk() { require.NoError(n.t, os.RemoveAll(n.getDataDirectory())) }

// replaceDisk makes the result of a copyDisk the data directory of a stopped node.
func (n *node) replaceDisk(path string) {
	n.wipeDisk()
	require.NoError(n.t, os.Rename(path, n.getDataDirectory()))
}

func (n *node) restartWithEmptyDisk() {
	killNodes(n)
	n.wipeDisk()
	n.startProcess()
}
