package apitier

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/transport"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// nodesPerConnection keeps 40,000 nodes below a limit of 20,000 open files.
const nodesPerConnection = 4

// balancer connects each client to a random server that is not restarting.
type balancer struct {
	servers    []*kube.APIServer
	restarting atomic.Pointer[kube.APIServer]
	// connections has each net.Conn as a key.
	connections sync.Map
}

func newBalancer(servers []*kube.APIServer) *balancer { return &balancer{servers: servers} }

func (l *balancer) dialServer(ctx context.Context, network, _ string) (net.Conn, error) {
	for {
		if server := l.servers[rand.N(len(l.servers))]; server != l.restarting.Load() {
			connection, err := new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(server.Config.Host, "https://"))
			if err == nil {
				l.connections.Store(connection, nil)
			}
			return connection, err
		}
	}
}

func (l *balancer) closeConnections() {
	for connection := range l.connections.Range {
		_ = connection.(net.Conn).Close() // Fails if it is closed already.
	}
}

func (s *system) newNodeClients(balancer *balancer) []*typedcorev1.CoreV1Client {
	tlsConfig, err := rest.TLSConfigFor(s.servers[0].Config)
	require.NoError(s.b, err)
	config := &rest.Config{Host: s.servers[0].Config.Host, QPS: -1, ContentConfig: rest.ContentConfig{ContentType: runtime.ContentTypeProtobuf}}
	clients := make([]*typedcorev1.CoreV1Client, *nodeCount)
	var connection *http.Transport
	for index := range clients {
		if index%nodesPerConnection == 0 {
			connection = &http.Transport{DialContext: balancer.dialServer, TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
		}
		token := s.controlPlane.GetNodeToken(formatNodeName(index))
		clients[index], err = typedcorev1.NewForConfigAndClient(config, &http.Client{Transport: transport.NewBearerAuthRoundTripper(token, connection)})
		require.NoError(s.b, err)
	}
	return clients
}

// nodeWatches resumes each node's watch as an informer does, and compares its events with the writes.
type nodeWatches struct {
	*system
	// eventDelays start before the write, and resumeDelays at the end of the previous watch.
	eventDelays, resumeDelays latencies
	openCount, expiredCount   atomic.Int64
	// expiredNodes has the index of each node whose watch has expired. An informer would list again.
	expiredNodes sync.Map

	mutex sync.Mutex
	// These have a list for each node.
	writtenRevisions, receivedRevisions [][]int64
}

func (w *nodeWatches) watchNode(ctx context.Context, index int, client *typedcorev1.CoreV1Client, resourceVersion string) {
	options := metav1.ListOptions{FieldSelector: "spec.nodeName=" + formatNodeName(index), ResourceVersion: resourceVersion, AllowWatchBookmarks: true}
	for endTime := time.Now(); ctx.Err() == nil; time.Sleep(rand.N(time.Second)) {
		watcher, err := client.Pods(metav1.NamespaceAll).Watch(ctx, options)
		if err != nil {
			continue
		}
		w.resumeDelays.addSample(time.Since(endTime))
		w.openCount.Add(1)
		for event := range watcher.ResultChan() {
			pod, isPod := event.Object.(*corev1.Pod)
			if !isPod {
				if apierrors.IsResourceExpired(apierrors.FromObject(event.Object)) {
					w.expiredCount.Add(1)
					w.expiredNodes.Store(index, nil)
					w.openCount.Add(-1)
					watcher.Stop()
					return
				}
				continue
			}
			if options.ResourceVersion = pod.ResourceVersion; event.Type != watch.Bookmark {
				// A wrong number fails the comparison of revisions.
				writeTime, _ := strconv.ParseInt(pod.Annotations[writeTimeKey], 10, 64)
				revision, _ := strconv.ParseInt(pod.ResourceVersion, 10, 64)
				w.eventDelays.addSample(time.Since(time.Unix(0, writeTime)))
				w.recordRevision(w.receivedRevisions, index, revision)
			}
		}
		w.openCount.Add(-1)
		endTime = time.Now()
	}
}

func (w *nodeWatches) recordRevision(revisionsByNode [][]int64, nodeIndex int, revision int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	revisionsByNode[nodeIndex] = append(revisionsByNode[nodeIndex], revision)
}

// writeDuring writes pods at -write-rate while action runs, and then waits for their events. A fifth of the pods gets
// about half of the writes.
func (w *nodeWatches) writeDuring(action func()) {
	ctx, cancel := context.WithCancel(w.b.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for count, startTime := 0, time.Now(); ctx.Err() == nil; count++ {
			time.Sleep(time.Until(startTime.Add(time.Duration(count) * time.Second / time.Duration(*writeRate))))
			group.Go(func() {
				index := rand.N(rand.N(*podCount) + 1)
				revision, err := w.dataset.writePod(w.b, index)
				if err != nil {
					w.b.Error(err)
				}
				w.recordRevision(w.writtenRevisions, getNodeIndex(index), revision)
			})
		}
	})
	func() {
		defer group.Wait()
		defer cancel()
		action()
	}()
	harness.WaitUntil(w.b, "each watch has delivered exactly the writes of its node", func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for index, written := range w.writtenRevisions {
			slices.Sort(written)
			if _, hasExpired := w.expiredNodes.Load(index); hasExpired {
				written = written[:min(len(written), len(w.receivedRevisions[index]))]
			}
			if !slices.Equal(written, w.receivedRevisions[index]) {
				return fmt.Errorf("node %d received %v, expected %v", index, w.receivedRevisions[index], written)
			}
		}
		return nil
	})
}

func (w *nodeWatches) waitUntilOpen() {
	harness.WaitUntil(w.b, "all watches are open", func() error {
		if count := w.openCount.Load() + w.expiredCount.Load(); count != int64(*nodeCount) {
			return fmt.Errorf("%d are open", count)
		}
		return nil
	})
}

func (s *system) measureWatches() {
	w := &nodeWatches{system: s, writtenRevisions: make([][]int64, *nodeCount), receivedRevisions: make([][]int64, *nodeCount)}
	revision, err := s.dataset.writePod(s.b, 0)
	require.NoError(s.b, err)
	ctx, cancel := context.WithCancel(s.b.Context())
	var group sync.WaitGroup
	balancer := newBalancer(s.servers)
	defer balancer.closeConnections()
	defer group.Wait()
	defer cancel()
	for index, client := range s.newNodeClients(balancer) {
		for int64(index)-w.openCount.Load() > 500 && !s.b.Failed() {
			time.Sleep(time.Millisecond)
		}
		group.Go(func() { w.watchNode(ctx, index, client, strconv.FormatInt(revision, 10)) })
	}
	w.waitUntilOpen()
	w.writeDuring(func() { time.Sleep(*duration / 2) })
	w.eventDelays.takeSummary()
	w.resumeDelays.takeSummary()
	for range 3 {
		waitForProfile := s.startProfile("watches")
		serverSeconds, storeSeconds := s.measureCPU(func() { w.writeDuring(func() { time.Sleep(*duration) }) })
		waitForProfile()
		summary, count := w.eventDelays.takeSummary()
		s.printResult("watches", "%s, CPU each %.2f ms (store %.2f), %d MiB", summary, 1000*serverSeconds/float64(count), 1000*storeSeconds/float64(count), s.getResidentMiB())
	}
	if isSelected("crash") {
		w.measureRestarts("crash", balancer, s.servers[:1], (*kube.APIServer).Kill)
	}
	if isSelected("restart") {
		w.measureRestarts("restart", balancer, s.servers, func(server *kube.APIServer) { server.Stop(s.b) })
	}
}

func (w *nodeWatches) measureRestarts(measure string, balancer *balancer, servers []*kube.APIServer, stop func(*kube.APIServer)) {
	seconds := measureSeconds(func() {
		w.writeDuring(func() {
			time.Sleep(*duration)
			for _, server := range servers {
				balancer.restarting.Store(server)
				stop(server)
				server.Start(w.b)
				balancer.restarting.Store(nil)
			}
			w.waitUntilOpen()
		})
	})
	eventSummary, _ := w.eventDelays.takeSummary()
	resumeSummary, _ := w.resumeDelays.takeSummary()
	w.printResult(measure, "%.0f s, %d expired, events %s, resumes %s", seconds-duration.Seconds(), w.expiredCount.Load(), eventSummary, resumeSummary)
}
