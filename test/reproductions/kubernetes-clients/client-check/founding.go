package main

import (
	"time"
)

func init() { scenarios["former-gateway-blocks-new-cluster"] = checkFoundingBesideFormerGateway }

func checkFoundingBesideFormerGateway() {
	const gatewayID = 4
	c := startCluster(1, newDefaultLayout(512))
	_, err := c.runAdminCommand("backup", c.getPath("backup"))
	checkSetup(err, "take a backup")
	if isControl {
		c.nodes[gatewayID].killAndWait()
	}
	c.replaceDisks(1, 2, 3)
	// After this loop, no process and no file of the former cluster exists.
	for _, id := range []int{gatewayID, 1, 2, 3} {
		time.Sleep(4 * time.Second)
		if id == gatewayID {
			c.replaceDisks(id)
		} else {
			c.nodes[id].killAndWait()
			c.startNode(id)
		}
	}
	isReady := func() bool { return c.readStatus().IsReady }
	if waitUntil(30*time.Second, isReady) {
		_, err = c.runAdminCommand("restore", c.getPath("backup"))
		reportResult(err == nil, "a successful restore", "error %v", err)
	}
	for id := 1; id <= 3; id++ {
		c.nodes[id].killAndWait()
	}
	for id := 1; id <= 3; id++ {
		c.startNode(id)
	}
	reportResult(false, "a new cluster", "none; ready after a simultaneous restart of the coordinators: %v", waitUntil(30*time.Second, isReady))
}
