package main

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"time"

	"google.golang.org/grpc"
)

func init() { scenarios["slow-links-starve-fast-stream"] = checkFastStream }

// limitClientLinks limits the rate of the packets to each of the first clientCount addresses from 127.0.1.1.
func limitClientLinks(clientCount, kilobitsPerSecond int) {
	lines := []string{"ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"}
	for number := 1; number <= clientCount; number++ {
		lines = append(lines,
			fmt.Sprintf("tc class add dev lo parent 1: classid 1:%x htb rate %dkbit quantum 1514", number, kilobitsPerSecond),
			fmt.Sprintf("tc filter add dev lo protocol ip prio 1 u32 match ip dst 127.0.1.%d/32 flowid 1:%x", number, number))
	}
	for _, line := range lines {
		fields := strings.Fields(line)
		checkSetup(exec.Command(fields[0], fields[1:]...).Run(), line)
	}
}

// checkFastStream updates a large ConfigMap that clients on slow links watch, and measures the event of a large
// Secret at a client with an unlimited link. In the control, no link is slow.
func checkFastStream() {
	clientCount, valueSize := getParameter("CLIENTS", 80), getParameter("VALUE_KIB", 1000)<<10
	if !isControl {
		limitClientLinks(clientCount, getParameter("LINK_KBIT", 400))
	}
	startCluster(4, newDefaultLayout(getParameter("GATEWAY_MIB", 2048)))
	const slowKey, fastKey = "/registry/configmaps/default/large", "/registry/secrets/default/large"
	writer := connectClient(getEndpoint(4))
	writer.putKey(slowKey, newRandomValue(valueSize))
	writer.putKey(fastKey, newRandomValue(300<<10))
	fast := connectClient(getEndpoint(4)).openWatchStream().createWatch(newPrefixWatch("/registry/secrets/", 0))
	for index := range clientCount {
		dialSlowLink := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(index+1))}}).DialContext(ctx, "tcp", address)
		})
		w := connectClient(getEndpoint(4), dialSlowLink).openWatchStream().createWatch(newPrefixWatch("/registry/configmaps/", 0))
		if !waitUntil(10*time.Second, w.isCreated.Load) {
			failSetup("watch %d lacks a created response after 10 s", index)
		}
	}
	writer.putKey(slowKey, newRandomValue(valueSize))
	time.Sleep(time.Second)
	revision, putTime := writer.putKey(fastKey, newRandomValue(300<<10)), time.Now()
	isDelivered := waitUntil(time.Minute, func() bool { return fast.eventRevision.Load() == revision })
	delay := time.Since(putTime)
	printLog("%s", readWatchMetrics(4))
	reportResult(delay < 10*time.Second, "the fast stream has its event within 10 s", "delivered=%t after %.2f s", isDelivered, delay.Seconds())
}
