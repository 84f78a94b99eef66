package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func TestIndexIsRefusedIfItWouldFillANode(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.options.Shard.BlockKeyCount = 8 // Sizes are measured by blocks of keys.
	c.startAllNodes()
	for index := range 1000 {
		c.putKey(fmt.Sprint("/registry/pods/namespace-0/", index, strings.Repeat("x", 3000)), 1)
	}
	nodeID := c.GetStatus().Shards[0].Replicas[2]
	c.setFreeSpace(almostNearFullPercent, nodeID)
	c.RunFor(5 * time.Second)
	podIndex := admin.IndexRequest{Resource: "pods", Label: "app"}
	require.ErrorContains(t, c.callAdmin(admin.MethodAddIndex, podIndex, &admin.Goal{}), fmt.Sprint("the index does not fit on node ", nodeID))
	// The index of a small type fits, and an existing one needs no space.
	c.waitForGoal(c.submitCommand(admin.MethodAddIndex, admin.IndexRequest{Resource: "secrets", Label: "app"}))
	c.waitForGoal(c.submitCommand(admin.MethodAddIndex, admin.IndexRequest{Resource: "pods", Field: "spec.nodeName"}))

	c.setFreeSpace(100, nodeID)
	c.RunFor(5 * time.Second)
	c.waitForGoal(c.submitCommand(admin.MethodAddIndex, podIndex))
}
