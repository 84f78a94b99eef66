package main

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() {
	scenarios["extreme-api-parameters"] = compareAPIParameters
	scenarios["expiry-during-moves"] = checkExpiryDuringMoves
}

const configMapPath = "/api/v1/namespaces/default/configmaps"

// listExtremePaths omits resourceVersion 2^63-1: its watch starts at a negative revision, which etcd reports as compacted.
func listExtremePaths() (paths []string) {
	for _, version := range []string{"", "0", "-1", "9007199254740991", "9007199254740993", "9223372036854775806", "9223372036854775808", "18446744073709551615"} {
		for _, options := range []string{"", "&limit=1", "&limit=-1", "&limit=9223372036854775807", "&resourceVersionMatch=Exact", "&watch=1",
			"&watch=1&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true", "&fieldSelector=metadata.name=a"} {
			paths = append(paths, configMapPath+"?timeoutSeconds=5&resourceVersion="+version+options)
		}
		for _, start := range []string{"a", `\u0000`, "\uffff", strings.Repeat("a", 5000), strings.Repeat("a", 300000)} {
			token := fmt.Appendf(nil, `{"v":"meta.k8s.io/v1","rv":%s,"start":"%s"}`, version, start)
			paths = append(paths, configMapPath+"?limit=1&continue="+base64.RawURLEncoding.EncodeToString(token))
		}
	}
	for _, length := range []int{4066, 4067, 4068, 4076, 33000, 500000} {
		name := strings.Repeat("n", length)
		paths = append(paths, configMapPath+"/"+name, configMapPath+"?watch=1&timeoutSeconds=2&fieldSelector=metadata.name="+name,
			"/api/v1/namespaces/"+name+"/configmaps", "/api/v1/namespaces/"+name+"/configmaps?watch=1&timeoutSeconds=2")
	}
	return paths
}

// collectOutcomes returns the status, reason and object names of each response. A watch must outlast all requests.
func collectOutcomes(server *apiServer, paths []string) []string {
	request, err := http.NewRequest(http.MethodGet, server.url+configMapPath+"?watch=1", nil)
	checkSetup(err, "create a request")
	request.Header.Set("Authorization", "Bearer "+server.token)
	response, err := server.client.Do(request)
	checkSetup(err, "open a watch")
	defer func() { _ = response.Body.Close() }()
	names := []string{"a", "b", "c"}
	for _, name := range names {
		_, err = server.sendRequest("POST", configMapPath, `{"metadata":{"name":"`+name+`"}}`)
		checkSetup(err, "create a ConfigMap")
	}
	outcomes, pattern := make([]string, len(paths)), regexp.MustCompile(`has status \d+|"(reason|name)":"\w{1,30}"|"(code|remainingItemCount)":\d+`)
	runInParallel(32, len(paths), func(index int) {
		body, err := server.sendRequest("GET", paths[index], "")
		outcomes[index] = fmt.Sprint(pattern.FindAllString(fmt.Sprint(string(body), err), -1))
	})
	_, err = server.sendRequest("DELETE", configMapPath, "")
	checkSetup(err, "delete the ConfigMaps")
	timer := time.AfterFunc(10*time.Second, func() { _ = response.Body.Close() })
	defer timer.Stop()
	for index, events := 0, bufio.NewScanner(response.Body); index < 2*len(names); index++ {
		if !events.Scan() || strings.Contains(events.Text(), "ERROR") {
			reportResult(false, "six events", "%d from %s, and then %q", index, server.url, events.Text())
		}
	}
	return outcomes
}

func compareAPIParameters() {
	c, paths, differenceCount := startTwoGatewayCluster(), listExtremePaths(), 0
	startProcess(c.getPath("etcd.log"), "etcd", "--data-dir", c.getPath("etcd"), "--listen-client-urls", "http://"+getEndpoint(9), "--advertise-client-urls", "http://"+getEndpoint(9))
	for variant := range 4 {
		program, cacheFlag := []string{"kube-apiserver", "kube-apiserver-1.37"}[variant/2], fmt.Sprint("--watch-cache=", variant%2 == 0)
		var outcomes [2][]string
		runInParallel(2, 2, func(index int) {
			server := startAPIServer(c, program, 6400+2*variant+index, cacheFlag, "--etcd-servers=http://"+getEndpoint([]int{4, 9}[index]))
			outcomes[index] = collectOutcomes(server, paths)
			server.killAndWait()
		})
		for index, path := range paths {
			if outcomes[0][index] != outcomes[1][index] {
				differenceCount++
				printLog("%s %s %.200s: kshard %s, etcd %s", program, cacheFlag, path, outcomes[0][index], outcomes[1][index])
			}
		}
	}
	reportResult(differenceCount == 0, "etcd's outcomes", "%d differences in %d requests", differenceCount, 4*len(paths))
}

func checkExpiryDuringMoves() {
	const keyCount, ttl = 2000, 20 * time.Second
	c := startTwoGatewayCluster()
	client, ctx, deadline := newClient(getEndpoint(4)), context.Background(), time.Now().Add(45*time.Second)
	var putTimes sync.Map
	var moveCount atomic.Int64
	responses := client.Watch(ctx, "/registry/events/", clientv3.WithPrefix(), clientv3.WithFilterPut())
	lease, err := newClient(getEndpoint(5)).Grant(ctx, int64(ttl.Seconds()))
	checkSetup(err, "grant a lease")
	go runInParallel(4, keyCount, func(index int) {
		key := fmt.Sprintf("/registry/events/ns%d/%d", index%3, index)
		putTimes.Store(key, time.Now())
		_, err := client.Put(ctx, key, "value", clientv3.WithLease(lease.ID))
		checkSetup(err, "put "+key)
		time.Sleep(35 * time.Millisecond)
	})
	go c.runFaults(deadline, 1, 2, 3)
	go func() {
		for !isControl && time.Now().Before(deadline) {
			if _, err := c.runAdminCommand("move", "/registry/events/"+selectRandom("", "", "ns1/"), "--to", strconv.Itoa(selectRandom(1, 2, 3, 4, 5))); err == nil {
				moveCount.Add(1)
			}
		}
	}()
	minAge, maxAge := time.Hour, time.Duration(0)
	for expiredCount := 0; expiredCount < keyCount; {
		select {
		case response := <-responses:
			for _, event := range response.Events {
				putTime, _ := putTimes.Load(string(event.Kv.Key))
				age := time.Since(putTime.(time.Time))
				minAge, maxAge, expiredCount = min(minAge, age), max(maxAge, age), expiredCount+1
			}
		case <-time.After(time.Minute):
			reportResult(false, "all keys expire", "%d of %d", expiredCount, keyCount)
		}
	}
	reportResult(minAge >= ttl && maxAge < ttl+10*time.Second, "expiry after 20 to 30 s", "%v to %v, with %d moves", minAge, maxAge, moveCount.Load())
}
