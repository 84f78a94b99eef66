package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"
)

const (
	sandboxPath       = "/apis/example.com/v1/namespaces/default/sandboxes"
	sandboxDefinition = `{"metadata":{"name":"sandboxes.example.com"},"spec":{"group":"example.com","scope":"Namespaced",
"names":{"plural":"sandboxes","kind":"Sandbox"},"versions":[{"name":"v1","served":true,"storage":true,
"schema":{"openAPIV3Schema":{"type":"object","x-kubernetes-preserve-unknown-fields":true}}}]}}`
)

func init() { scenarios["concurrent-watch-lists"] = checkConcurrentWatchLists }

// readInitialEvents reads a watch-list up to its bookmark, at READ_KB_PER_SECOND or else at full speed.
func (s *apiServer) readInitialEvents(readBytes *atomic.Int64) (eventCount int, err error) {
	content, err := s.openResponse(context.Background(), "GET", sandboxPath+watchListQuery, "")
	if err != nil {
		return 0, err
	}
	defer func() { _ = content.Close() }()
	lines, rate := bufio.NewScanner(content), getParameter("READ_KB_PER_SECOND", 0)
	for ; lines.Scan(); eventCount++ {
		line := lines.Bytes()
		if readBytes.Add(int64(len(line))); rate > 0 {
			time.Sleep(time.Duration(len(line)) * time.Millisecond / time.Duration(rate))
		}
		if bytes.HasPrefix(line, []byte(`{"type":"BOOKMARK"`)) {
			return eventCount, nil
		}
		if bytes.HasPrefix(line, []byte(`{"type":"ERROR"`)) {
			_, message, _ := strings.Cut(string(line), `"message":"`)
			return eventCount, errors.New(strings.TrimPrefix(message, "rpc error: code = "))
		}
	}
	return eventCount, errors.Join(io.ErrUnexpectedEOF, lines.Err())
}

func copyWithDelay(target, source net.Conn, delay time.Duration) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 256)
	defer close(packets)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = target.Write(next.data)
		}
		_ = target.Close()
	}()
	for buffer := make([]byte, 256<<10); ; {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
	}
}

// startDelayedLink returns an address that forwards to endpoint with the given round trip.
func startDelayedLink(endpoint string, roundTrip time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSetup(err, "listen")
	go func() {
		for {
			source, err := listener.Accept()
			checkSetup(err, "accept")
			target, err := net.Dial("tcp", endpoint)
			if err != nil {
				_ = source.Close()
				continue
			}
			go copyWithDelay(target, source, roundTrip/2)
			go copyWithDelay(source, target, roundTrip/2)
		}
	}()
	return listener.Addr().String()
}

func readAbortMetric(nodeID int) []byte {
	response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/metrics", 7200+nodeID))
	checkSetup(err, "read the metrics")
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return regexp.MustCompile(`(?m)^kshard_\w*abort.*`).Find(body)
}

// checkConcurrentWatchLists starts WATCH_LIST_COUNT clients that repeat a watch-list until it succeeds, as informers do.
func checkConcurrentWatchLists() {
	c := startTwoGatewayCluster()
	endpoints := c.startProxy()
	if os.Getenv("USE_ETCD") == "1" {
		endpoints = []string{"127.0.0.1:2379"}
		startProcess(c.getPath("etcd.log"), "etcd", "--data-dir", c.getPath("etcd"))
	}
	for index := 0; !isControl && index < len(endpoints); index++ {
		endpoints[index] = startDelayedLink(endpoints[index], time.Duration(getParameter("ROUND_TRIP_MS", 2))*time.Millisecond)
	}
	flags := append(strings.Fields(os.Getenv("API_SERVER_FLAGS")), formatServersFlag(endpoints), "--watch-cache=false")
	server := startAPIServer(c, "kube-apiserver-1.37", 6443, flags...)
	peakMiB := server.monitorMemory(int64(getParameter("MAX_API_SERVER_MIB", 3500)))
	_, err := server.sendRequest("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", sandboxDefinition)
	checkSetup(err, "create the definition")
	time.Sleep(6 * time.Second)
	objectCount, clientCount := getParameter("OBJECT_COUNT", 4000), getParameter("WATCH_LIST_COUNT", 150)
	server.createObjects(sandboxPath, `{"apiVersion":"example.com/v1","kind":"Sandbox","metadata":{"generateName":"sandbox-"},"spec":{"value":"`+strings.Repeat("x", 10_000)+`"}}`, objectCount)
	for range getParameter("EARLIER_LIST_COUNT", 4) {
		_, err := server.sendRequest("GET", sandboxPath+"?limit=500&labelSelector=absent", "")
		checkSetup(err, "list with a selector")
	}
	var outcomes outcomeCounts
	var finishedCount, failureCount, readBytes atomic.Int64
	for range clientCount {
		go func() {
			for ; ; time.Sleep(time.Second) {
				eventCount, err := server.readInitialEvents(&readBytes)
				if err == nil && eventCount != objectCount {
					err = fmt.Errorf("%d of %d objects precede the bookmark", eventCount, objectCount)
				}
				if outcomes.addOutcome("%v", err); err == nil {
					finishedCount.Add(1)
					return
				}
				failureCount.Add(1)
			}
		}()
	}
	isFinished := func() bool { return finishedCount.Load() == int64(clientCount) || server.hasExited.Load() }
	for index := 0; index < getParameter("DURATION_SECONDS", 40)/10 && !waitUntil(10*time.Second, isFinished); index++ {
		printLog("%d finished, %d failed attempts, %d MB read; the API server's peak is %d MiB", finishedCount.Load(), failureCount.Load(), readBytes.Load()/1e6, peakMiB.Load())
	}
	if server.hasExited.Load() {
		failSetup("the API server has exited at %d MiB", peakMiB.Load())
	}
	outcomes.printOutcomes()
	printLog("gateway 4: %s; gateway 5: %s", readAbortMetric(4), readAbortMetric(5))
	reportResult(failureCount.Load() == 0, "no failed watch-list", "%d failed attempts; %d of %d clients finished after %d MB",
		failureCount.Load(), finishedCount.Load(), clientCount, readBytes.Load()/1e6)
}
