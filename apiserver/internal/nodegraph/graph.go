package nodegraph

import (
	"slices"
	"strconv"
	"sync"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/tools/cache"
)

// graph writes pods to upstream's graph, which has one vertex for each namespace and name.
//
// A name can have several holders at different revisions, as when a pod is created again on another node. The vertex
// has the newest version that any of them has written, and exists until the last holder of that version's node releases it.
type graph struct {
	handler cache.ResourceEventHandler

	mutex    sync.Mutex
	vertices map[cache.ObjectName]vertex
}

type vertex struct {
	// holderNodeNames has one element for each holder.
	holderNodeNames []string
	// nodeName and revision are those of the newest version. Upstream's graph has it if isWritten is set.
	nodeName  string
	revision  uint64
	isWritten bool
}

// holder is the set of pods that one watch or request keeps in the graph. It is not safe for concurrent use.
type holder struct {
	graph    *graph
	nodeName string
	podNames map[cache.ObjectName]struct{}
}

func (g *graph) newHolder(nodeName string) *holder {
	return &holder{graph: g, nodeName: nodeName, podNames: map[cache.ObjectName]struct{}{}}
}

func parseRevision(pod *corev1.Pod) uint64 {
	revision, _ := strconv.ParseUint(pod.ResourceVersion, 10, 64) // The store has formatted it.
	return revision
}

func (h *holder) holdPod(pod *corev1.Pod) {
	h.graph.mutex.Lock()
	defer h.graph.mutex.Unlock()
	name := cache.MetaObjectToName(pod)
	current := h.graph.vertices[name]
	if _, isHeld := h.podNames[name]; !isHeld {
		h.podNames[name] = struct{}{}
		current.holderNodeNames = append(current.holderNodeNames, h.nodeName)
	}
	if revision := parseRevision(pod); revision > current.revision || revision == current.revision && !current.isWritten {
		current.nodeName, current.revision, current.isWritten = h.nodeName, revision, true
		h.graph.handler.OnAdd(pod, false) // Replaces the vertex and its edges.
	}
	h.graph.vertices[name] = current
}

func (h *holder) releasePod(name cache.ObjectName) {
	if _, isHeld := h.podNames[name]; !isHeld {
		return
	}
	delete(h.podNames, name)
	h.graph.mutex.Lock()
	defer h.graph.mutex.Unlock()
	current := h.graph.vertices[name]
	index := slices.Index(current.holderNodeNames, h.nodeName)
	current.holderNodeNames = slices.Delete(current.holderNodeNames, index, index+1)
	if current.isWritten && !slices.Contains(current.holderNodeNames, current.nodeName) {
		current.isWritten = false
		// The handler ignores a pod without a node.
		h.graph.handler.OnDelete(&corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{Namespace: name.Namespace, Name: name.Name}, Spec: corev1.PodSpec{NodeName: current.nodeName},
		})
	}
	if h.graph.vertices[name] = current; len(current.holderNodeNames) == 0 {
		delete(h.graph.vertices, name)
	}
}

func (h *holder) releaseAllPods() {
	for name := range h.podNames {
		h.releasePod(name)
	}
}
