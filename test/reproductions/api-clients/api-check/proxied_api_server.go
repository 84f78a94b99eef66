package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

func init() {
	scenarios["generated-names"] = checkGeneratedNames
	scenarios["hung-gateway"] = checkHungGateway
}

const namespacePath = "/api/v1/namespaces/team"

func (s *apiServer) createObject(path, body string) {
	_, err := s.sendRequest("POST", path, body)
	checkSetup(err, "create an object")
}

func (s *apiServer) startRequest(method, path, contentType, body string) *http.Response {
	request, err := http.NewRequest(method, s.url+path, strings.NewReader(body))
	checkSetup(err, "create a request")
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {contentType}}
	response, err := s.client.Do(request)
	checkSetup(err, method+" "+path)
	return response
}

// checkGeneratedNames sends one POST for each generateName.
func checkGeneratedNames() {
	c := startTwoGatewayCluster()
	server := startAPIServer(c, "kube-apiserver-1.37", 6443, formatServersFlag(c.startProxy()), "--watch-cache=false")
	server.createObject("/api/v1/namespaces", `{"metadata":{"name":"team"}}`)
	var group sync.WaitGroup
	var outcomes outcomeCounts
	var isFinished atomic.Bool
	for writer := range 32 {
		group.Go(func() {
			for index := 0; !isFinished.Load(); index++ {
				name := fmt.Sprintf("object-%d-%d", writer, index)
				_, err := server.sendRequest("POST", namespacePath+"/configmaps", fmt.Sprintf(`{"metadata":{"generateName":"%s-"}}`, name))
				outcomes.addOutcome("creates with error %v", err)
			}
		})
	}
	c.restartGateways()
	isFinished.Store(true)
	group.Wait()
	content, err := server.sendRequest("GET", namespacePath+"/configmaps", "")
	checkSetup(err, "list the objects")
	var list struct {
		Items []struct {
			Metadata struct{ Name, GenerateName string }
		}
	}
	checkSetup(json.Unmarshal(content, &list), "decode the list")
	names := map[string]string{}
	for _, item := range list.Items {
		if other, isDuplicate := names[item.Metadata.GenerateName]; isDuplicate {
			reportViolation("one POST has created %s and %s", other, item.Metadata.Name)
		}
		names[item.Metadata.GenerateName] = item.Metadata.Name
	}
	outcomes.printOutcomes()
	reportResult(violationCount.Load() == 0, "at most one object for each POST", "%d duplicates", violationCount.Load())
}

// checkHungGateway pauses gateway 4, and then creates one object of each watched type through another API server.
func checkHungGateway() {
	c := startTwoGatewayCluster()
	server := startAPIServer(c, "kube-apiserver-1.37", 6443, formatServersFlag(c.startProxy()), fmt.Sprint("--watch-cache=", getParameter("WATCH_CACHE", 1) == 1))
	writer := startAPIServer(c, "kube-apiserver-1.37", 6444, formatServersFlag([]string{getEndpoint(5)}), "--watch-cache=false")
	writer.createObject("/api/v1/namespaces", `{"metadata":{"name":"team"}}`)
	var paths []string
	for _, resource := range []string{"configmaps", "secrets", "serviceaccounts", "endpoints", "limitranges", "resourcequotas"} {
		paths = append(paths, namespacePath+"/"+resource)
	}
	paths = append(paths, "/api/v1/nodes", "/api/v1/namespaces", "/apis/coordination.k8s.io/v1/namespaces/team/leases",
		"/apis/rbac.authorization.k8s.io/v1/namespaces/team/roles", "/apis/rbac.authorization.k8s.io/v1/clusterroles")
	var mutex sync.Mutex
	stalledPaths := slices.Clone(paths)
	for _, path := range paths {
		go func() {
			response := server.startRequest("GET", path+"?watch=1", "", "")
			defer func() { _ = response.Body.Close() }()
			for lines := bufio.NewScanner(response.Body); lines.Scan(); {
				if strings.Contains(lines.Text(), `"name":"marker"`) {
					mutex.Lock()
					stalledPaths = slices.DeleteFunc(stalledPaths, func(other string) bool { return other == path })
					mutex.Unlock()
					return
				}
			}
			printLog("the watch of %s has ended", path)
		}()
	}
	if time.Sleep(3 * time.Second); !isControl {
		c.nodes[4].sendSignal(syscall.SIGSTOP)
	}
	pauseTime := time.Now()
	for _, path := range paths {
		writer.createObject(path, `{"metadata":{"name":"marker"}}`)
	}
	isCorrect := waitUntil(time.Duration(getParameter("TIMEOUT_SECONDS", 120))*time.Second, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(stalledPaths) == 0
	})
	mutex.Lock()
	duration := time.Since(pauseTime).Truncate(time.Second)
	if len(stalledPaths) > 0 {
		for _, path := range []string{"/readyz", stalledPaths[0] + "/marker", stalledPaths[0] + "/marker?resourceVersion=0", stalledPaths[0] + "?timeout=10s"} {
			response := server.startRequest("GET", path, "", "")
			content, _ := io.ReadAll(response.Body)
			_ = response.Body.Close()
			printLog("GET %s has status %d: %.150q", path, response.StatusCode, content)
		}
	}
	reportResult(isCorrect, "an event on each watch", "%d of %d watches stalled after %v", len(stalledPaths), len(paths), duration)
}
