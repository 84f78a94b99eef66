package main

import (
	"context"
	"io"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

func init() {
	scenarios["long-error"] = func() { checkOtherClient(sendInvalidPuts) }
	scenarios["stalled-upload"] = func() { checkOtherClient(stallUploads) }
	scenarios["rolling-restart"] = func() { checkOtherClient(restartNodes) }
}

// checkOtherClient measures the puts of a separate client during runTrigger and the next 13 s.
func checkOtherClient(runTrigger func(c *cluster, endpoints []string)) {
	c := startTwoGatewayCluster()
	endpoints := c.startProxy()
	puts := startPutProbe(newClient(endpoints...))
	time.Sleep(time.Second)
	if !isControl {
		runTrigger(c, endpoints)
	}
	time.Sleep(13 * time.Second)
	summary := puts.finishCalls()
	c.printProxyErrors()
	reportResult(puts.failureCount <= 5, "at most 5 failed puts", "%s", summary)
}

// sendInvalidPuts writes twice to a key that only names a type.
func sendInvalidPuts(_ *cluster, endpoints []string) {
	key := "/registry/" + strings.Repeat("~", getParameter("NAME_BYTES", 4080))
	for range 2 {
		go func() {
			output, _ := exec.Command("etcdctl", "--endpoints", endpoints[0], "put", key, "value").CombinedOutput()
			_, message, _ := strings.Cut(string(output), "Error: ")
			printLog("etcdctl: %.110s", message)
		}()
	}
}

// stallUploads sends two large puts over a link that stops forwarding after 200 KB, as if the client's machine hung.
func stallUploads(_ *cluster, endpoints []string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSetup(err, "listen")
	go func() {
		for {
			source, err := listener.Accept()
			checkSetup(err, "accept")
			target, err := net.Dial("tcp", endpoints[0])
			checkSetup(err, "dial "+endpoints[0])
			go func() { _, _ = io.CopyN(target, source, 200_000) }()
			go func() { _, _ = io.Copy(source, target) }()
		}
	}()
	client := newClient(listener.Addr().String())
	for range 2 {
		go func() {
			_, _ = client.Put(context.Background(), "/registry/secrets/default/large", strings.Repeat("x", 500_000))
		}()
	}
	time.Sleep(62 * time.Second)
}

// restartNodes follows docs/operations.md#restart-nodes. It also waits until each gateway serves, and PAUSE_SECONDS longer.
func restartNodes(c *cluster, _ []string) {
	for id := 1; id <= 5; id++ {
		_, err := c.runAdminCommand("status", "--wait-until-safe", "50s")
		checkSetup(err, "wait until safe")
		printLog("restarting node %d", id)
		c.nodes[id].sendSignal(syscall.SIGTERM)
		waitUntil(30*time.Second, c.nodes[id].hasExited.Load)
		time.Sleep(time.Duration(getParameter("DOWNTIME_MS", 300)) * time.Millisecond)
		c.startNode(id)
		if id >= 4 {
			waitUntil(30*time.Second, func() bool {
				return exec.Command("etcdctl", "--endpoints", getEndpoint(id), "endpoint", "health").Run() == nil
			})
			time.Sleep(time.Duration(getParameter("PAUSE_SECONDS", 2)) * time.Second)
		}
	}
}
