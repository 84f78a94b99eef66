package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	largePath      = "/api/v1/namespaces/kube-public/configmaps"
	otherPath      = "/api/v1/namespaces/default/configmaps"
	watchListQuery = "?watch=1&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true"
)

func init() { scenarios["stream-limit"] = checkStreamLimit }

func (s *apiServer) createObjects(path, object string, objectCount int) {
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range objectCount / 8 {
				_, err := s.sendRequest("POST", path, object)
				checkSetup(err, "create an object")
			}
		})
	}
	group.Wait()
}

func (s *apiServer) openResponse(ctx context.Context, method, path, body string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, strings.NewReader(body))
	checkSetup(err, "create a request")
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {"application/json"}}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= 300 {
		_ = response.Body.Close()
		return nil, fmt.Errorf("status %d", response.StatusCode)
	}
	return response.Body, nil
}

func (s *apiServer) startRequestProbe(method, path, body string) *probe {
	return startProbe(method, 15*time.Second, func(ctx context.Context) error {
		content, err := s.openResponse(ctx, method, path, body)
		if err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, content)
		return content.Close()
	})
}

// checkStreamLimit opens WATCH_LIST_COUNT watch-lists of one namespace, whose clients read READ_KB_PER_SECOND.
// Other clients use ConfigMaps of another namespace.
func checkStreamLimit() {
	c := startTwoGatewayCluster()
	flags := append(strings.Fields(os.Getenv("API_SERVER_FLAGS")), formatServersFlag(c.startProxy()), "--watch-cache=false")
	server := startAPIServer(c, "kube-apiserver-1.37", 6443, flags...)
	if !waitUntil(10*time.Second, func() bool {
		_, err := server.sendRequest("POST", otherPath, `{"metadata":{"name":"probe"}}`)
		return err == nil
	}) {
		failSetup("cannot create a ConfigMap")
	}
	server.createObjects(largePath, `{"metadata":{"generateName":"large-"},"data":{"value":"`+strings.Repeat("x", 10_000)+`"}}`, getParameter("OBJECT_COUNT", 4000))
	events, err := server.openResponse(context.Background(), "GET", otherPath+"?watch=1", "")
	checkSetup(err, "open a watch")
	var eventCount, readBytes atomic.Int64
	go func() {
		for lines := bufio.NewScanner(events); lines.Scan(); {
			eventCount.Add(1)
		}
	}()
	for index := 0; !isControl && index < getParameter("WATCH_LIST_COUNT", 150); index++ {
		content, err := server.openResponse(context.Background(), "GET", largePath+watchListQuery, "")
		checkSetup(err, "open a watch-list")
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				byteCount, _ := io.CopyN(io.Discard, content, int64(getParameter("READ_KB_PER_SECOND", 400))*100)
				readBytes.Add(byteCount)
			}
		}()
	}
	time.Sleep(time.Duration(getParameter("DELAY_SECONDS", 10)) * time.Second)
	gets := server.startRequestProbe("GET", otherPath+"/probe", "")
	creates := server.startRequestProbe("POST", otherPath, `{"metadata":{"generateName":"small-"}}`)
	for range getParameter("DURATION_SECONDS", 30) / 5 {
		time.Sleep(5 * time.Second)
		printLog("the other watch has %d events; the watch-lists have read %d MB", eventCount.Load(), readBytes.Load()/1e6)
	}
	creates.isStopped.Store(true)
	getSummary, createSummary := gets.finishCalls(), creates.finishCalls()
	reportResult(max(gets.maxLatency, creates.maxLatency) < 10*time.Second && gets.failureCount+creates.failureCount == 0,
		"the other clients' requests succeed within 10 s", "gets: %s; creates: %s; %d events", getSummary, createSummary, eventCount.Load())
}
