package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"
)

func init() { scenarios["recovery-crashes-api-servers"] = checkRecoveryWithAPIServers }

// replaceDisks kills all of nodeIDs, and starts them with empty data directories.
func (c *cluster) replaceDisks(nodeIDs ...int) {
	for _, id := range nodeIDs {
		c.nodes[id].killAndWait()
		checkSetup(os.RemoveAll(c.getPath(strconv.Itoa(id))), "remove a data directory")
	}
	for _, id := range nodeIDs {
		c.startNode(id)
	}
}

// recoverShard confirms the plan of `kshard recover shard`, and retries for one minute.
func (c *cluster) recoverShard(shard int, flags ...string) (err error) {
	arguments := append([]string{"recover", "shard", strconv.Itoa(shard)}, flags...)
	waitUntil(time.Minute, func() bool {
		var output string
		output, err = c.runAdminCommand(arguments...)
		if match := regexp.MustCompile(`--confirm[ =](\w+)`).FindStringSubmatch(fmt.Sprint(output, err)); match != nil {
			_, err = c.runAdminCommand(append(arguments, "--confirm", match[1])...)
		}
		return err == nil
	})
	return err
}

func checkRecoveryWithAPIServers() {
	storage, coordinator := nodeOptions{"storage", 512}, nodeOptions{"coordinator", 256}
	c := startCluster(1, []nodeOptions{storage, storage, storage, {"gateway", 1024}, coordinator, coordinator, coordinator})
	runCommand := func(arguments ...string) {
		output, err := c.runAdminCommand(arguments...)
		checkSetup(err, fmt.Sprint("run kshard ", arguments))
		printLog("%s", output)
	}
	intervalSeconds := getParameter("COMPACTION_INTERVAL_SECONDS", 20)
	interval := time.Duration(intervalSeconds) * time.Second
	flags := []string{"--etcd-servers=http://" + getEndpoint(4), "--etcd-compaction-interval=" + interval.String()}
	servers := []*apiServer{startAPIServer(c, "kube-apiserver", 6443, flags...), startAPIServer(c, "kube-apiserver-1.37", 6444, append(flags, "--watch-cache=false")...)}
	runCommand("backup", c.getPath("backup"))
	client := newClient(getEndpoint(4))
	if !waitUntil(2*interval, func() bool {
		response, err := client.Get(context.Background(), "compact_rev_key")
		return err == nil && response.Count > 0
	}) {
		failSetup("no API server has written compact_rev_key")
	}
	time.Sleep(interval / 2)
	if isControl {
		runCommand("backup", c.getPath("backup"))
	}
	const configMapPath = "/api/v1/namespaces/default/configmaps"
	_, err := servers[0].sendRequest("POST", configMapPath, `{"metadata":{"name":"lost"}}`)
	checkSetup(err, "create a ConfigMap")

	c.replaceDisks(1, 2, 3)
	checkSetup(c.recoverShard(1, "--backup", c.getPath("backup")), "recover shard 1")

	time.Sleep(2*interval + 5*time.Second)
	exitCount := 0
	for index, server := range servers {
		if server.hasExited.Load() {
			exitCount++
			log, _ := os.ReadFile(c.getPath(fmt.Sprint(6443+index, ".log")))
			printLog("%s", regexp.MustCompile(`(?m)^panic: (.*\n){5}`).Find(log))
		} else {
			body, err := server.sendRequest("GET", configMapPath, "")
			printLog("ConfigMaps: %s %v", body, err)
		}
	}
	reportResult(exitCount == 0, "running API servers", "%d of %d have exited", exitCount, len(servers))
}
