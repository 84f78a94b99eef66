package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

func init() { scenarios["controllers"] = checkControllers }

const (
	deploymentPath     = "/apis/apps/v1/namespaces/%s/deployments"
	deploymentTemplate = `{"metadata":{"name":"web"},"spec":{"replicas":%d,"selector":{"matchLabels":{"app":"web"}},
		"template":{"metadata":{"labels":{"app":"web"}},"spec":{"containers":[{"name":"web","image":"web"}]}}}}`
	kubeconfigTemplate = `{"apiVersion":"v1","kind":"Config","current-context":"test","contexts":[{"name":"test","context":{"cluster":"test","user":"test"}}],
		"clusters":[{"name":"test","cluster":{"server":%q,"certificate-authority":%q}}],"users":[{"name":"test","user":{"token":%q}}]}`
)

type apiObject struct {
	Metadata struct{ UID, ResourceVersion, Continue string }
	Items    []apiObject
}

// listPods reads each page from a random server, and returns the resource versions by UID.
func listPods(servers []*apiServer, query string) (map[string]string, error) {
	for versions := map[string]string{}; ; {
		content, err := selectRandom(servers...).sendRequest("GET", "/api/v1/pods?limit=70&"+query, "")
		if err != nil {
			return nil, err
		}
		var page apiObject
		checkSetup(json.Unmarshal(content, &page), "decode a page")
		for _, item := range page.Items {
			versions[item.Metadata.UID] = item.Metadata.ResourceVersion
		}
		if query = "continue=" + page.Metadata.Continue; page.Metadata.Continue == "" {
			return versions, nil
		}
	}
}

// checkWatchList compares the state of a watch with sendInitialEvents with the exact list at each bookmark.
func checkWatchList(servers []*apiServer, outcomes *outcomeCounts) {
	server, versions := selectRandom(servers...), map[string]string{}
	response := server.startRequest("GET", "/api/v1/pods?watch=1&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=1&timeoutSeconds=6", "", "")
	defer func() { _ = response.Body.Close() }()
	for decoder := json.NewDecoder(response.Body); ; {
		var event struct {
			Type   string
			Object apiObject
		}
		if decoder.Decode(&event) != nil {
			return
		}
		outcomes.addOutcome("events of type %q", event.Type)
		switch metadata := event.Object.Metadata; event.Type {
		case "ADDED", "MODIFIED":
			versions[metadata.UID] = metadata.ResourceVersion
		case "DELETED":
			delete(versions, metadata.UID)
		case "BOOKMARK":
			exact, err := listPods(servers, "resourceVersionMatch=Exact&resourceVersion="+metadata.ResourceVersion)
			if outcomes.addOutcome("exact lists for %s, successful: %v", server.url, err == nil); err == nil && !maps.Equal(exact, versions) {
				reportViolation("the watch of %s has %d pods at %s, and differs from the exact list of %d", server.url, len(versions), metadata.ResourceVersion, len(exact))
			}
		}
	}
}

// checkControllers scales Deployments during moves and faults. In the end, the pods must match their replicas.
func checkControllers() {
	c := startTwoGatewayCluster("min_retention: 10s", "bookmark_prefixes: [/registry/pods/]", "bookmark_interval: 2s")
	serversFlag := formatServersFlag(c.startProxy())
	var servers []*apiServer
	for index := range 4 {
		program := []string{"kube-apiserver-1.37", "kube-apiserver"}[index%2]
		servers = append(servers, startAPIServer(c, program, 6443+index, serversFlag, fmt.Sprint("--watch-cache=", index >= 2), "--etcd-compaction-interval=5s",
			"--event-ttl=10s", "--disable-admission-plugins=ServiceAccount"))
	}
	kubeconfig := fmt.Sprintf(kubeconfigTemplate, servers[0].url, c.getPath("6443/apiserver.crt"), servers[0].token)
	checkSetup(os.WriteFile(c.getPath("kubeconfig"), []byte(kubeconfig), 0o600), "write kubeconfig")
	// podgc removes the pods whose DELETE has failed after it had stored the deletionTimestamp.
	startProcess(c.getPath("manager.log"), "kube-controller-manager", "--kubeconfig="+c.getPath("kubeconfig"), "--secure-port=0", "--leader-elect=false",
		"--controllers=deployment,replicaset,garbagecollector,podgc", "--kube-api-qps=150", "--kube-api-burst=150")
	replicas := map[string]int{"a": 0, "a-b": 0, "ab": 0, "b": 0}
	for namespace := range replicas {
		servers[0].createObject("/api/v1/namespaces", fmt.Sprintf(`{"metadata":{"name":%q}}`, namespace))
		servers[0].createObject(fmt.Sprintf(deploymentPath, namespace), fmt.Sprintf(deploymentTemplate, 0))
	}
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 120)) * time.Second)
	var group sync.WaitGroup
	var outcomes outcomeCounts
	group.Go(func() { printLog("%d placement commands", c.runMoves(deadline)) })
	group.Go(func() { printLog("%d faults", c.runFaults(deadline, 1, 2, 3, 4, 5)) })
	for range 4 {
		group.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
				checkWatchList(servers, &outcomes)
			}
		})
	}
	expectedCount := 0
	for ; time.Now().Before(deadline); time.Sleep(time.Second) {
		namespace, count := selectRandom("a", "a-b", "ab", "b"), rand.IntN(300)
		var err error
		waitUntil(time.Minute, func() bool {
			_, err = selectRandom(servers...).sendRequest("PUT", fmt.Sprintf(deploymentPath, namespace)+"/web", fmt.Sprintf(deploymentTemplate, count))
			return err == nil
		})
		checkSetup(err, "scale a Deployment")
		expectedCount, replicas[namespace] = expectedCount+count-replicas[namespace], count
	}
	group.Wait()
	var pods map[string]string
	if !waitUntil(time.Minute, func() bool {
		pods, _ = listPods(servers, "")
		return len(pods) == expectedCount
	}) {
		reportViolation("%d pods instead of %d", len(pods), expectedCount)
	}
	outcomes.printOutcomes()
	reportResult(violationCount.Load() == 0, "no violation", "%d", violationCount.Load())
}
