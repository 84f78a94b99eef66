package main

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

func init() {
	scenarios["emptied-storage-node-blocks-new-cluster"] = checkFoundingAfterStorageNodes
	scenarios["unlisted-gateway-blocks-new-cluster"] = checkFoundingAfterUnlistedGateway
}

func (c *cluster) eraseNodes(nodeIDs ...int) {
	for _, id := range nodeIDs {
		c.nodes[id].killAndWait()
		checkSetup(os.RemoveAll(c.getPath(strconv.Itoa(id))), "remove a data directory")
	}
}

func (c *cluster) startNodes(nodeIDs ...int) {
	for _, id := range nodeIDs {
		c.startNode(id)
	}
}

// reportFounding expects a new cluster within 45 s. Nodes 1 to 3 are the coordinators.
func (c *cluster) reportFounding() {
	isReady := func() bool { return c.readStatus().IsReady }
	if waitUntil(45*time.Second, isReady) {
		reportResult(true, "a new cluster", "a new cluster")
	}
	for id := 1; id <= 3; id++ {
		log, _ := os.ReadFile(c.getPath(fmt.Sprint(id, ".log")))
		if lines := regexp.MustCompile(`.*not founding.*`).FindAll(log, -1); len(lines) > 0 {
			printLog("node %d: %s", id, lines[len(lines)-1])
		}
		c.nodes[id].killAndWait()
	}
	c.startNodes(1, 2, 3)
	reportResult(false, "a new cluster", "none in 45 s; ready after a restart of the coordinators: %v", waitUntil(30*time.Second, isReady))
}

// checkFoundingAfterStorageNodes empties the coordinators, and then the storage nodes. The control stops all nodes first.
func checkFoundingAfterStorageNodes() {
	coordinator, storage := nodeOptions{"coordinator", 256}, nodeOptions{"storage", 256}
	c := startCluster(1, []nodeOptions{coordinator, coordinator, coordinator, storage, storage, storage, {"gateway", 256}})
	if c.eraseNodes(7, 1, 2, 3); isControl {
		c.eraseNodes(4, 5, 6)
	}
	c.startNodes(1, 2, 3)
	time.Sleep(5 * time.Second)
	c.eraseNodes(4, 5, 6)
	c.startNodes(4, 5, 6, 7)
	c.reportFounding()
}

// checkFoundingAfterUnlistedGateway omits gateway 5 from the new cluster file, and stops it 5 s after the new
// coordinators have started. The control keeps it in the file.
func checkFoundingAfterUnlistedGateway() {
	c := startCluster(1, append(newDefaultLayout(256), nodeOptions{"gateway", 256}))
	c.eraseNodes(1, 2, 3, 4)
	if c.gatewayID = 4; !isControl {
		text, err := os.ReadFile(c.getPath("cluster.yaml"))
		checkSetup(err, "read cluster.yaml")
		shortened, _, _ := strings.Cut(string(text), "  - id: 5\n")
		checkSetup(os.WriteFile(c.getPath("cluster.yaml"), []byte(shortened), 0o600), "write cluster.yaml")
	}
	c.startNodes(2, 3)
	time.Sleep(5 * time.Second)
	c.eraseNodes(5)
	c.startNodes(1, 4)
	c.reportFounding()
}
