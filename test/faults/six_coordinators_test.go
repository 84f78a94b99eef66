//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

var (
	acceptFlagPattern = regexp.MustCompile(`--accept-copied-disk=\w+`)
)

// runInThreeZones runs body on a cluster with one storage node in each zone, and coordinatorsPerZone coordinators.
func runInThreeZones(t *testing.T, name string, coordinatorsPerZone int, body func(a *diskFault)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		diskFaultSlots <- struct{}{}
		t.Cleanup(func() { <-diskFaultSlots })
		options := clusterOptions{shardCount: diskFaultShardCount, storageNodeCount: 3, storageZones: threeZones, coordinatorZones: slices.Repeat(threeZones, coordinatorsPerZone)}
		a := &diskFault{testCluster: startCluster(t, options), markers: map[string]string{}}
		a.waitForCatalogReplicas(3 * coordinatorsPerZone)
		a.placeMarkers()
		a.writeMarkers()
		body(a)
	})
}

func (c *testCluster) waitForCatalogReplicas(count int) {
	c.waitForStatus(fmt.Sprint("the catalog has ", count, " replicas"), func(status admin.Status) error {
		if len(status.Catalog.Replicas) != count || len(status.Problems) > 0 {
			return fmt.Errorf("replicas: %v; problems: %v", status.Catalog.Replicas, status.Problems)
		}
		return nil
	})
}

// stopMachines kills nodes and deletes their boot records, as a restart of their machines does.
func stopMachines(nodes ...*node) {
	records := map[*node]string{}
	for _, n := range nodes {
		descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.process.GetPID()))
		require.NoError(n.t, err)
		for _, descriptor := range descriptors {
			if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, "/dev/shm/kshard-") { // A socket may have closed meanwhile.
				records[n] = path
			}
		}
	}
	cutPower(nodes...)
	for _, n := range nodes {
		require.NoError(n.t, os.Remove(records[n]), "the boot record of %s", n)
	}
}

func (a *diskFault) listZoneNodes(zone string) []*node {
	return slices.DeleteFunc(a.listDiskNodes(), func(n *node) bool { return n.Zone != zone })
}

// requireServiceWithout checks that the cluster accepts writes while absent are down, and has all data once they have returned.
func (a *diskFault) requireServiceWithout(absent ...*node) {
	a.t.Helper()
	a.writeMarkers()
	for _, n := range excludeNodes(a.nodes, absent...) {
		n.waitUntilReady()
	}
	startNodes(absent...)
	a.requireMarkers()
}

// The cases are the rows of the table in docs/recovery.md#restarted-machines. Coordinators 1 and 4 are in zone a.
func TestRestartsOfSixCoordinators(t *testing.T) {
	runInThreeZones(t, "processes restart with a majority alive", 2, func(a *diskFault) {
		killNodes(a.nodes[:6]...)
		startNodes(a.nodes[2:6]...)
		a.requireServiceWithout(a.nodes[:2]...)
	})
	runInThreeZones(t, "all machines lose power", 2, func(a *diskFault) {
		stopMachines(a.listDiskNodes()...)
		startNodes(a.listDiskNodes()...)
		a.requireServiceWithout()
	})
	runInThreeZones(t, "one is lost and the machine of another restarts", 2, func(a *diskFault) {
		stopMachines(a.nodes[:2]...)
		startNodes(a.nodes[1])
		a.requireServiceWithout(a.nodes[0])
	})
	runInThreeZones(t, "all lose power and one does not return", 2, func(a *diskFault) {
		stopMachines(a.listDiskNodes()...)
		startNodes(a.listDiskNodes()[1:]...)
		a.requireServiceWithout(a.nodes[0])
	})
	runInThreeZones(t, "a zone is lost and one machine restarts", 2, requireRestartWithoutAZone)
	runInThreeZones(t, "a zone is lost and two machines restart", 2, func(a *diskFault) {
		zone, restarted := a.listZoneNodes("a"), a.nodes[1:3]
		stopMachines(slices.Concat(zone, restarted)...)
		startNodes(restarted...)
		accepting, flag := restarted[0], ""
		harness.WaitUntil(a.t, "the log names the flag", func() error {
			if flag = acceptFlagPattern.FindString(accepting.process.ReadLog(a.t)); flag == "" {
				return fmt.Errorf("the log of %s does not", accepting)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(a.t.Context(), attemptTimeout/5)
		defer cancel()
		_, err := a.client.Put(ctx, "/unconfirmed", "")
		require.Error(a.t, err, "the cluster serves before the operator has decided")

		killNodes(accepting)
		accepting.command = append(accepting.command, flag)
		startNodes(accepting)
		a.requireServiceWithout(zone...)
	})
}

func requireRestartWithoutAZone(a *diskFault) {
	zone := a.listZoneNodes("a")
	stopMachines(zone...)
	a.writeMarkers()
	stopMachines(a.nodes[1])
	startNodes(a.nodes[1])
	a.requireServiceWithout(zone...)
}

func TestGrowthFromThreeCoordinatorsToSix(t *testing.T) {
	runInThreeZones(t, "under load", 1, func(a *diskFault) {
		requireNoClientError(a.t, a.runAndRecover(func() {
			for _, zone := range threeZones {
				startNodes(a.addNode(cluster.Node{ID: domain.NodeID(len(a.nodes) + 1), Roles: []cluster.Role{coordinatorRole}, Zone: zone}))
			}
			a.waitForCatalogReplicas(6)
		}))
		a.runSubcommand("status", "--wait-until-safe", "1m", "--zone", "a")
		requireRestartWithoutAZone(a)
	})
}
