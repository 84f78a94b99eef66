package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func init() {
	scenarios["nginx-read-timeout"] = checkNginxReadTimeout
	scenarios["deletion-responses"] = checkDeletionResponses
	scenarios["proxied-errors"] = checkProxiedErrors
	scenarios["starting-watches"] = checkStartingWatches
	scenarios["haproxy-health-check"] = checkHAProxyHealthCheck
	scenarios["proxied-restore"] = checkProxiedRestore
	scenarios["tls-proxy-failover"] = checkTLSProxyFailover
	scenarios["concurrent-writes"] = checkConcurrentWrites
}

// nginxTLSConfiguration has the settings of docs/api-servers.md#proxies.
const nginxTLSConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr warn; events { worker_connections 8000; }
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream gateways { server 127.0.0.1:7104 %[4]s; server 127.0.0.1:7105 %[4]s; %[5]s }
  server {
    listen %[1]s http2; client_max_body_size 0; client_body_timeout 1h; keepalive_requests 4000000000; keepalive_time 365d;
    grpc_read_timeout %[3]ds; grpc_connect_timeout 5s;
    grpc_ssl_protocols TLSv1.3; grpc_ssl_certificate %[2]s/client.crt; grpc_ssl_certificate_key %[2]s/client.key;
    location / { grpc_pass grpcs://gateways; }
  }
}`

var numberPattern = regexp.MustCompile(`\d+`)

func formatErrorClass(err error) string { return numberPattern.ReplaceAllString(fmt.Sprint(err), "N") }

// startNginxWithTLS returns a client of nginx. SERVER_SETTING follows the address of each gateway, and UPSTREAM_SETTING the gateways.
func (c *cluster) startNginxWithTLS(readTimeoutSeconds int) *clientv3.Client {
	c.enableTLS()
	time.Sleep(3 * time.Second)
	path := c.getPath("proxy.conf")
	text := fmt.Appendf(nil, nginxTLSConfiguration, proxyAddress, c.getPath("pki"), readTimeoutSeconds, os.Getenv("SERVER_SETTING"), os.Getenv("UPSTREAM_SETTING"))
	checkSetup(os.WriteFile(path, text, 0o600), "write "+path)
	startProcess(c.getPath("proxy.log"), "nginx", "-e", "stderr", "-p", c.directory, "-c", path)
	time.Sleep(time.Second)
	return newClient(proxyAddress)
}

func putKeys(client *clientv3.Client, prefix string, keyCount int) {
	var group sync.WaitGroup
	for writer := range 200 {
		group.Go(func() {
			for index := writer; index < keyCount; index += 200 {
				_, err := client.Put(context.Background(), fmt.Sprint(prefix, index), "value")
				checkSetup(err, "put a key under "+prefix)
			}
		})
	}
	group.Wait()
}

// isolateEvents moves Events and Pods to two shards, and returns two nodes whose loss stops only the shard of the Events.
func (c *cluster) isolateEvents() []int {
	shards := c.readStatus().Shards
	for _, nodeIDs := range [][]int{{6, 7}, {6, 8}, {7, 8}} {
		destinations := map[string]int{}
		for _, shard := range shards {
			if slices.Contains(shard.Replicas, nodeIDs[0]) && slices.Contains(shard.Replicas, nodeIDs[1]) {
				destinations["events"] = shard.ID
			} else {
				destinations["pods"] = shard.ID
			}
		}
		if len(destinations) == 2 {
			for resource, shardID := range destinations {
				_, err := c.runAdminCommand("move", "/registry/"+resource+"/", "--to", strconv.Itoa(shardID))
				checkSetup(err, "move "+resource)
			}
			return nodeIDs
		}
	}
	failSetup("no two storage nodes have a majority of only some of the shards %v", shards)
	return nil
}

// checkNginxReadTimeout requires that puts of Pods succeed while one put of an Event a second waits for an unreachable
// shard, or for a range delete with RANGE_DELETE=1. The control has a grpc_read_timeout of an hour.
func checkNginxReadTimeout() {
	storage := nodeOptions{"storage", 512}
	c := startCluster(6, append(newDefaultLayout(512), nodeOptions{"gateway", 512}, storage, storage, storage))
	nodeIDs, isDeleting, readTimeoutSeconds := c.isolateEvents(), getParameter("RANGE_DELETE", 0) == 1, getParameter("READ_TIMEOUT_SECONDS", 3600)
	if isDeleting {
		putKeys(newClient(getEndpoint(4)), "/registry/events/default/", getParameter("KEY_COUNT", 150000))
	}
	if isControl {
		readTimeoutSeconds = 3600
	}
	client := c.startNginxWithTLS(readTimeoutSeconds)
	if isDeleting {
		go func() {
			_, err := client.Delete(context.Background(), "/registry/events/", clientv3.WithPrefix())
			printLog("the range delete has ended with error %.150v", err)
		}()
	} else {
		c.nodes[nodeIDs[0]].killAndWait()
		c.nodes[nodeIDs[1]].killAndWait()
	}
	printLog("the requests of Events start to wait")
	var outcomes outcomeCounts
	putObject := func(resource string) {
		_, err := client.Put(context.Background(), "/registry/"+resource+"/default/probe", "value")
		if outcomes.addOutcome("puts of %s with error %v", resource, err); err != nil && resource == "pods" {
			reportViolation("a put on a healthy shard fails: %.120v", err)
		}
	}
	const putCount = 450
	for index := range putCount {
		if index%10 == 0 {
			time.AfterFunc(rand.N(time.Second), func() { putObject("events") })
		}
		go putObject("pods")
		time.Sleep(100 * time.Millisecond)
	}
	outcomes.printOutcomes()
	log, _ := os.ReadFile(c.getPath("proxy.log"))
	printLog("nginx has logged %d timeouts, and %d calls without a live upstream", strings.Count(string(log), "upstream timed out"), strings.Count(string(log), "no live upstreams"))
	reportResult(violationCount.Load() == 0, "no failed put on the healthy shard", "%d of %d in 45 s", violationCount.Load(), putCount)
}

// checkDeletionResponses deletes a range beside its writers. Each call must succeed, with an empty range at its revision.
// MOVES=1 moves its keys meanwhile. Unless FAULTS=0, storage nodes fail, and calls may fail too.
func checkDeletionResponses() {
	const prefix = "/registry/pods/"
	c := startTwoGatewayCluster()
	_, err := c.runAdminCommand("split", "pods", "--at", "b,c,d")
	checkSetup(err, "split pods")
	clients := []*clientv3.Client{newClient(getEndpoint(4)), newClient(getEndpoint(5))}
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 60)) * time.Second)
	var group sync.WaitGroup
	var outcomes outcomeCounts
	var acknowledgedRevision atomic.Int64
	startWorkers := func(count int, sendCall func(context.Context, *clientv3.Client)) {
		for range count {
			group.Go(func() {
				for time.Now().Before(deadline) {
					ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
					sendCall(ctx, selectRandom(clients...))
					cancel()
				}
			})
		}
	}
	startWorkers(getParameter("WRITER_COUNT", 64), func(ctx context.Context, client *clientv3.Client) {
		key := fmt.Sprint(prefix, selectRandom("a/", "b/", "c/", "d/", "d/", "d/", "d/"), rand.IntN(2000))
		response, err := client.Put(ctx, key, strings.Repeat("v", getParameter("VALUE_BYTES", 10)))
		if outcomes.addOutcome("puts: %s", formatErrorClass(err)); err == nil {
			acknowledgedRevision.Store(response.Header.Revision)
		}
		time.Sleep(rand.N(time.Duration(getParameter("WRITE_INTERVAL_MS", 50)) * time.Millisecond))
	})
	startWorkers(getParameter("DELETER_COUNT", 2), func(ctx context.Context, client *clientv3.Client) {
		time.Sleep(rand.N(300 * time.Millisecond))
		putKeys(client, prefix+"d/extra-", getParameter("KEY_COUNT", 0))
		deletedPrefix, minRevision := prefix+selectRandom("", "", "", "a/", "d/"), acknowledgedRevision.Load()
		deletion, err := client.Delete(ctx, deletedPrefix, clientv3.WithPrefix())
		if outcomes.addOutcome("deletes: %s", formatErrorClass(err)); err != nil {
			if printLog("a range delete fails: %v", err); os.Getenv("FAULTS") == "0" {
				violationCount.Add(1)
			}
			return
		}
		list, err := selectRandom(clients...).Get(ctx, deletedPrefix, clientv3.WithPrefix(), clientv3.WithRev(deletion.Header.Revision))
		if err != nil || list.Count > 0 || deletion.Header.Revision < minRevision {
			reportViolation("the deletion %v of %s follows revision %d; a list at its revision has error %v and result %v", deletion, deletedPrefix, minRevision, err, list)
		}
	})
	startWorkers(getParameter("MOVES", 0), func(context.Context, *clientv3.Client) {
		_, err := c.runAdminCommand("move", prefix+selectRandom("a/", "b/", "c/", "d/"), "--to", strconv.Itoa(1+rand.IntN(shardCount)))
		outcomes.addOutcome("moves: %s", formatErrorClass(err))
	})
	c.runFaults(deadline, 1, 2, 3)
	group.Wait()
	outcomes.printOutcomes()
	reportResult(violationCount.Load() == 0, "an empty range at the revision of each deletion", "%d violations", violationCount.Load())
}

// checkProxiedErrors requires the same status for each write through PROXY as without it.
func checkProxiedErrors() {
	c := startTwoGatewayCluster()
	var clients []*clientv3.Client
	for _, endpoints := range [][]string{{getEndpoint(4)}, c.startProxy()} {
		client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), MaxCallSendMsgSize: 16 << 20})
		checkSetup(err, "create a client")
		clients = append(clients, client)
	}
	time.Sleep(2 * time.Second)
	var group sync.WaitGroup
	var outcomes outcomeCounts
	deadline := time.Now().Add(15 * time.Second)
	for writer := range getParameter("WRITER_COUNT", 4) {
		group.Go(func() {
			for time.Now().Before(deadline) {
				size, lease := selectRandom(0, 10, 10, 16300, 16400, 65500, 66000, 300000, 1500000, 1600000, 3000000), selectRandom[clientv3.LeaseID](0, 12345)
				var results []string
				for _, client := range clients {
					ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
					_, err := client.Put(ctx, fmt.Sprint("/registry/pods/default/", writer), strings.Repeat("v", size), clientv3.WithLease(lease))
					cancel()
					results = append(results, fmt.Sprint(err))
				}
				if outcomes.addOutcome("%d bytes: %s", size, results[1]); results[0] != results[1] {
					reportViolation("a put of %d bytes has error %s directly, and %s through the proxy", size, results[0], results[1])
				}
			}
		})
	}
	group.Wait()
	outcomes.printOutcomes()
	reportResult(violationCount.Load() == 0, "the same status through the proxy", "%d differences", violationCount.Load())
}

// checkConcurrentWrites requires that WRITER_COUNT concurrent puts of VALUE_BYTES through PROXY succeed.
func checkConcurrentWrites() {
	c := startTwoGatewayCluster()
	endpoints := c.startProxy()
	if os.Getenv("PROXY") == "nginx-tls" && !isControl {
		endpoints = c.startNginxWithTLS(15).Endpoints()
	}
	if isControl {
		endpoints = []string{getEndpoint(4), getEndpoint(5)}
	}
	time.Sleep(2 * time.Second)
	var group sync.WaitGroup
	var outcomes outcomeCounts
	printLog("the puts start")
	value, connectionCount := strings.Repeat("v", getParameter("VALUE_BYTES", 200000)), getParameter("CONNECTION_COUNT", 1)
	for range connectionCount {
		client := newClient(endpoints...)
		for writer := range getParameter("WRITER_COUNT", 100) / connectionCount {
			group.Go(func() {
				for range getParameter("PUT_COUNT", 3) {
					ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
					_, err := client.Put(ctx, fmt.Sprint("/registry/pods/default/", writer), value)
					if cancel(); err != nil {
						violationCount.Add(1)
					}
					outcomes.addOutcome("puts: %s", formatErrorClass(err))
				}
			})
		}
	}
	group.Wait()
	outcomes.printOutcomes()
	reportResult(violationCount.Load() == 0, "no failed put", "%d", violationCount.Load())
}

// haproxyTLSConfiguration has the settings of docs/api-servers.md#proxies.
const haproxyTLSConfiguration = `global
  maxconn 4000
listen kshard
  mode http
  timeout connect 5s
  timeout client 1h
  timeout server 1h
  option httpchk GET /readyz
  bind %[1]s proto h2
  server gateway-4 127.0.0.1:7104 ssl alpn h2 %[2]s check port 7204 check-proto h1 on-marked-down shutdown-sessions
  server gateway-5 127.0.0.1:7105 ssl alpn h2 %[2]s check port 7205 check-proto h1 on-marked-down shutdown-sessions
`

// startHAProxyWithTLS returns a client of HAProxy. serverSetting is added to each server line.
func (c *cluster) startHAProxyWithTLS(serverSetting string) *clientv3.Client {
	c.enableTLS()
	time.Sleep(3 * time.Second)
	path, directory := c.getPath("proxy.conf"), c.getPath("pki")
	checkSetup(os.Link(directory+"/client.key", directory+"/client.crt.key"), "link client.key")
	text := fmt.Appendf(nil, haproxyTLSConfiguration, proxyAddress, fmt.Sprintf("ca-file %[1]s/ca.crt crt %[1]s/client.crt %[2]s", directory, serverSetting))
	checkSetup(os.WriteFile(path, text, 0o600), "write "+path)
	startProcess(c.getPath("proxy.log"), "haproxy", "-db", "-f", path)
	time.Sleep(8 * time.Second)
	return newClient(proxyAddress)
}

func (c *cluster) printProxyLog() {
	log, _ := os.ReadFile(c.getPath("proxy.log"))
	printLog("the log of the proxy:\n%.1500s", log)
}

// checkHAProxyHealthCheck requires a successful put through HAProxy to gateways with TLS. SERVER_SETTING=no-check-ssl shows N362.
func checkHAProxyHealthCheck() {
	c := startTwoGatewayCluster()
	client := c.startHAProxyWithTLS(cmp.Or(os.Getenv("SERVER_SETTING"), "check-ssl"))
	_, err := client.Put(context.Background(), "/registry/pods/default/probe", "value")
	c.printProxyLog()
	reportResult(err == nil, "a successful put", "error %v", err)
}

// checkProxiedRestore interrupts and repeats a restore of KEY_COUNT keys through PROXY. The control uses a gateway.
func checkProxiedRestore() {
	source := startTwoGatewayCluster()
	putKeys(newClient(getEndpoint(4)), "/registry/pods/default/", getParameter("KEY_COUNT", 150000))
	_, err := source.runAdminCommand("backup", source.getPath("backup"))
	checkSetup(err, "save a backup")
	for _, node := range source.nodes[1:] {
		node.killAndWait()
	}
	c := startTwoGatewayCluster()
	endpoint := c.startProxy()[0]
	if isControl {
		endpoint = getEndpoint(4)
	}
	time.Sleep(3 * time.Second)
	restore := startProcess(c.getPath("restore.log"), "kshard", "restore", source.getPath("backup"), "--endpoints", endpoint)
	if !waitUntil(20*time.Second, func() bool { return strings.Contains(fmt.Sprint(c.readStatus().Problems), "restore") }) || restore.hasExited.Load() {
		failSetup("the status has shown no unfinished restore")
	}
	restore.killAndWait()
	time.Sleep(10 * time.Second)
	output, err := exec.Command("kshard", "restore", source.getPath("backup"), "--endpoints", endpoint).CombinedOutput()
	c.printProxyLog()
	reportResult(err == nil, "a successful repetition of the restore", "error %v, output %.500s", err, output)
}

// checkTLSProxyFailover pauses gateway 4 behind PROXY with TLS, beside writers and idle watches. The control omits the pause.
func checkTLSProxyFailover() {
	c, ctx := startTwoGatewayCluster(), context.Background()
	var client *clientv3.Client
	if os.Getenv("PROXY") == "haproxy" {
		client = c.startHAProxyWithTLS("check-ssl")
	} else {
		client = c.startNginxWithTLS(15)
	}
	var outcomes outcomeCounts
	var eventCount atomic.Int64
	for writer := range getParameter("WRITER_COUNT", 32) {
		go func() {
			for index := 0; ; index++ {
				key := fmt.Sprintf("/registry/pods/default/%d-%d", writer, index)
				response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, "value")).Commit()
				if outcomes.addOutcome("creates with error %v", err); err == nil && !response.Succeeded {
					reportViolation("the only create of %s has succeeded=false", key)
				}
			}
		}()
	}
	const watchCount = 30
	for index := range watchCount {
		go func() {
			if response := <-newClient(proxyAddress).Watch(ctx, "/registry/secrets/default/marker", clientv3.WithRev(1)); len(response.Events) > 0 {
				eventCount.Add(1)
			}
		}()
		if time.Sleep(time.Second); index == 20 && !isControl {
			c.nodes[4].sendSignal(syscall.SIGSTOP)
		}
	}
	_, err := client.Put(ctx, "/registry/secrets/default/marker", "value")
	checkSetup(err, "put the marker")
	isComplete := waitUntil(45*time.Second, func() bool { return eventCount.Load() == watchCount })
	outcomes.printOutcomes()
	c.printProxyLog()
	reportResult(isComplete && violationCount.Load() == 0, "an event on each watch", "%d of %d", eventCount.Load(), watchCount)
}

// checkStartingWatches pauses gateway 4 behind nginx with TLS while watches start. The control pauses it 10 s later.
func checkStartingWatches() {
	const watchCount, key = 200, "/registry/secrets/default/marker"
	c, ctx := startTwoGatewayCluster(), context.Background()
	client := c.startNginxWithTLS(15)
	var createdCount, eventCount atomic.Int64
	for index := range watchCount {
		time.AfterFunc(time.Duration(index*getParameter("WATCH_INTERVAL_MS", 2))*time.Millisecond, func() {
			for response := range newClient(proxyAddress).Watch(ctx, key, clientv3.WithRev(1), clientv3.WithCreatedNotify()) {
				checkSetup(response.Err(), "watch "+key)
				if eventCount.Add(int64(len(response.Events))); response.Created && createdCount.Add(1) == watchCount/4 && !isControl {
					c.nodes[4].sendSignal(syscall.SIGSTOP)
				}
			}
		})
	}
	time.Sleep(10 * time.Second)
	c.nodes[4].sendSignal(syscall.SIGSTOP)
	_, err := client.Put(ctx, key, "value")
	checkSetup(err, "put "+key)
	isComplete := waitUntil(100*time.Second, func() bool { return eventCount.Load() == watchCount })
	printLog("%d watches have a created response", createdCount.Load())
	reportResult(isComplete, "an event on each watch", "%d of %d", eventCount.Load(), watchCount)
}
