package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["api-server-histories"] = checkAPIServerHistories }

const configMapPath = "/api/v1/configmaps"

type apiObject struct {
	Metadata struct{ Name, Namespace, ResourceVersion, Continue string }
	Items    []apiObject
	Message  string
}

func (o apiObject) getKey() string { return o.Metadata.Namespace + "/" + o.Metadata.Name }

func (o apiObject) getRevision() int64 {
	revision, _ := strconv.ParseInt(o.Metadata.ResourceVersion, 10, 64)
	return revision
}

type apiHistory struct {
	servers []*apiServer
	mutex   sync.Mutex
	counts  map[string]int
	// lastRevision is the highest revision of an acknowledged write.
	lastRevision, violationCount atomic.Int64
}

func (h *apiHistory) addCount(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts[name]++
}

func (h *apiHistory) reportViolation(format string, arguments ...any) {
	h.violationCount.Add(1)
	printLog(format, arguments...)
}

func (h *apiHistory) selectServer() *apiServer { return h.servers[rand.IntN(len(h.servers))] }

func (h *apiHistory) sendRequest(method, path, body string) (object apiObject, err error) {
	content, err := h.selectServer().sendRequest(method, path, body)
	if err != nil {
		_, message, _ := strings.Cut(err.Error(), "has status ")
		h.addCount(fmt.Sprintf("%s status %.3s", method, message))
		return object, err
	}
	h.addCount(method)
	return object, json.Unmarshal(content, &object)
}

// listRevisions reads each page from a random API server.
func (h *apiHistory) listRevisions(query string) (revisions map[string]int64, listRevision int64, err error) {
	for revisions = map[string]int64{}; ; {
		page, err := h.sendRequest("GET", configMapPath+"?limit=40&"+query, "")
		if err != nil {
			return nil, 0, err
		}
		if listRevision != 0 && listRevision != page.getRevision() {
			h.reportViolation("a page at %d follows one at %d", page.getRevision(), listRevision)
		}
		for _, item := range page.Items {
			revisions[item.getKey()] = item.getRevision()
		}
		if listRevision, query = page.getRevision(), "continue="+page.Metadata.Continue; page.Metadata.Continue == "" {
			return revisions, listRevision, nil
		}
	}
}

// runInformer lists, and then resumes its watch on a random API server every 3 s. After each watch, its copy must
// equal the exact list at its revision. It returns after an expiry.
func (h *apiHistory) runInformer() {
	minRevision := h.lastRevision.Load()
	revisions, revision, err := h.listRevisions("")
	if err != nil {
		return
	} else if revision < minRevision {
		h.reportViolation("a list at %d follows a write at %d", revision, minRevision)
	}
	for {
		server := h.selectServer()
		request, err := http.NewRequest("GET", fmt.Sprint(server.url, configMapPath, "?watch=1&allowWatchBookmarks=1&timeoutSeconds=3&resourceVersion=", revision), nil)
		checkSetup(err, "create a request")
		request.Header.Set("Authorization", "Bearer "+server.token)
		response, err := server.client.Do(request)
		checkSetup(err, "start a watch")
		isExpired := false
		for lines := bufio.NewScanner(response.Body); lines.Scan() && !isExpired; {
			var event struct {
				Type   string
				Object apiObject
			}
			_ = json.Unmarshal(lines.Bytes(), &event)
			h.addCount("event " + event.Type)
			switch next := event.Object.getRevision(); {
			case event.Type == "ERROR" || event.Type == "":
				isExpired = true
				h.addCount(fmt.Sprintf("%.24s", event.Object.Message))
			case next < revision, next == revision && event.Type != "BOOKMARK":
				h.reportViolation("%s at %d follows revision %d", event.Type, next, revision)
			case event.Type == "BOOKMARK":
				revision = next
			case event.Type == "DELETED":
				delete(revisions, event.Object.getKey())
				revision = next
			default:
				revisions[event.Object.getKey()], revision = next, next
			}
		}
		if _ = response.Body.Close(); isExpired {
			return
		}
		if exact, _, err := h.listRevisions(fmt.Sprint("resourceVersionMatch=Exact&resourceVersion=", revision)); err == nil {
			if h.addCount("comparisons"); fmt.Sprint(exact) != fmt.Sprint(revisions) {
				h.reportViolation("the informer has %d objects at %d, and differs from the exact list of %d", len(revisions), revision, len(exact))
				return
			}
		}
	}
}

func (h *apiHistory) writeObject() {
	namespace, name := fmt.Sprint("team-", rand.IntN(8)), fmt.Sprint("object-", rand.IntN(20))
	path, body := "/api/v1/namespaces/"+namespace, fmt.Sprintf(`{"metadata":{"name":%q},"data":{"value":"%d"}}`, name, rand.Int())
	var object apiObject
	switch rand.IntN(5) {
	case 0:
		_, _ = h.sendRequest("DELETE", path+"/configmaps/"+name, "")
	case 1:
		_, _ = h.sendRequest("POST", path+"/events", fmt.Sprintf(`{"metadata":{"generateName":"event-"},"involvedObject":{"namespace":%q}}`, namespace))
	case 2:
		object, _ = h.sendRequest("PUT", path+"/configmaps/"+name, body)
	default:
		object, _ = h.sendRequest("POST", path+"/configmaps", body)
	}
	if last := h.lastRevision.Load(); object.getRevision() > last {
		h.lastRevision.CompareAndSwap(last, object.getRevision())
	}
}

func checkAPIServerHistories() {
	c := startCluster(4, append(newDefaultLayout(512), nodeOptions{"gateway", 512}), "min_retention: "+strconv.Itoa(getParameter("RETENTION_SECONDS", 0))+"s",
		"bookmark_prefixes: [/registry/configmaps/]", "bookmark_interval: 1s")
	h := &apiHistory{counts: map[string]int{}}
	for index := range 4 {
		h.servers = append(h.servers, startAPIServer(c, []string{"kube-apiserver", "kube-apiserver-1.37"}[index%2], 6443+index, fmt.Sprint("--watch-cache=", index < 2),
			"--etcd-servers=http://"+getEndpoint(4)+",http://"+getEndpoint(5), "--etcd-compaction-interval=4s", "--event-ttl=5s"))
	}
	for index := range 8 {
		_, err := h.sendRequest("POST", "/api/v1/namespaces", fmt.Sprintf(`{"metadata":{"name":"team-%d"}}`, index))
		checkSetup(err, "create a namespace")
	}
	var isStopped atomic.Bool
	for index := range 16 {
		go func() {
			for ; !isStopped.Load(); time.Sleep(50 * time.Millisecond) {
				if index < 8 {
					h.writeObject()
				} else {
					h.runInformer()
				}
			}
		}()
	}
	client := connectClient(getEndpoint(5))
	for deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 180)) * time.Second); time.Now().Before(deadline) && !isControl; time.Sleep(time.Second) {
		id, namespace := 1+rand.IntN(5), fmt.Sprint("team-", rand.IntN(8))
		switch rand.IntN(6 + getParameter("RECOVERY_WEIGHT", 0)) {
		case 0:
			_, _ = c.runAdminCommand("move", "configmaps", "--namespace", namespace, "--to", strconv.Itoa(1+rand.IntN(4)))
		case 1:
			_, _ = c.runAdminCommand("split", []string{"configmaps", "events"}[rand.IntN(2)], "--parts", strconv.Itoa(2+rand.IntN(5)))
		case 2:
			h.addCount(fmt.Sprint("range deletion ", client.deletePrefix("/registry/configmaps/"+[]string{"team-", namespace}[rand.IntN(2)]) == nil))
		case 3:
			c.nodes[id].sendSignal(syscall.SIGSTOP)
			time.Sleep(rand.N(6 * time.Second))
			c.nodes[id].sendSignal(syscall.SIGCONT)
		case 4, 5:
			c.nodes[id].sendSignal([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[rand.IntN(2)])
			waitUntil(20*time.Second, c.nodes[id].hasExited.Load)
			time.Sleep(rand.N(3 * time.Second))
			c.startNode(id)
			_, _ = c.runAdminCommand("status", "--wait-until-safe=20s")
		default:
			c.recoverCatalog()
			h.addCount("catalog recoveries")
		}
	}
	isStopped.Store(true)
	var events apiObject
	var err error
	if !waitUntil(40*time.Second, func() bool {
		events, err = h.sendRequest("GET", "/api/v1/events", "")
		return err == nil && len(events.Items) == 0
	}) {
		h.reportViolation("%d Events with a TTL of 5 s remain after 40 s: %v", len(events.Items), err)
	}
	for _, server := range h.servers {
		if _, err := server.sendRequest("GET", "/readyz", ""); err != nil {
			h.reportViolation("%s is not ready: %v", server.url, err)
		}
	}
	h.mutex.Lock()
	reportResult(h.violationCount.Load() == 0, "no violation", "%d in %v", h.violationCount.Load(), h.counts)
}

func (c *client) deletePrefix(prefix string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	return getError(c.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: getPrefixEnd(prefix)}))
}

// recoverCatalog loses the disks of nodes 1 and 2, and recovers from node 3, which lacks the last 2 s.
func (c *cluster) recoverCatalog() {
	c.nodes[3].killAndWait()
	time.Sleep(2 * time.Second)
	c.eraseNodes(1, 2, 4, 5)
	command := exec.Command("sh", "-ec", `rm -f recovery.plan; mkdir 1 2; export XDG_STATE_HOME=$PWD
		for id in 1 2 3; do kshard recover catalog inspect --cluster-file cluster.yaml --id $id --data-dir $id >$id.report; done
		plan="kshard recover catalog plan --cluster-file cluster.yaml --output recovery.plan 1.report 2.report 3.report"
		$plan $($plan 2>&1 | grep -oE -- '--confirm [0-9a-f]+' | tail -n 1)
		for id in 1 2 3; do kshard recover catalog apply recovery.plan --cluster-file cluster.yaml --id $id --data-dir $id; done`)
	command.Dir = c.directory
	output, err := command.CombinedOutput()
	checkSetup(err, "recover the catalog: "+string(output))
	c.startNodes(1, 2, 3, 4, 5)
	_, err = c.runAdminCommand("status", "--wait-until-safe=50s")
	checkSetup(err, "wait for the recovered cluster")
	time.Sleep(10 * time.Second)
}
