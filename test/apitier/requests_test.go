package apitier

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	typedcorev1 "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
)

const requestConcurrency = 4

func (s *system) newAdminClient() *typedcorev1.CoreV1Client {
	config := rest.CopyConfig(s.servers[0].Config)
	config.ContentType, config.DisableCompression = runtime.ContentTypeProtobuf, true
	return typedcorev1.NewForConfigOrDie(config)
}

// repeatRequests calls send on workerCount goroutines for -duration, and at least once on each.
func (s *system) repeatRequests(measure string, workerCount int, send func(worker int) error) {
	var samples latencies
	deadline := time.Now().Add(*duration)
	serverSeconds, storeSeconds := s.measureCPU(func() {
		runConcurrently(s.b, workerCount, workerCount, func(worker int) error {
			for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
				if err := send(worker); err != nil {
					return fmt.Errorf("%s: %w", measure, err)
				}
				samples.addSample(time.Since(startTime))
			}
			return nil
		})
	})
	summary, count := samples.takeSummary()
	s.printResult(measure, "%s, CPU each %.2f ms (store %.2f)", summary, 1000*serverSeconds/float64(count), 1000*storeSeconds/float64(count))
}

// checkList requires the listLength pods firstIndex, firstIndex+stride and so on.
func (s *system) checkList(client *typedcorev1.CoreV1Client, options metav1.ListOptions, firstIndex, stride int) error {
	options.Limit = 500 // As kubectl and informers do.
	list, err := client.Pods(metav1.NamespaceAll).List(s.b.Context(), options)
	if err != nil {
		return err
	}
	var names, expectedNames []string
	for _, pod := range list.Items {
		names = append(names, pod.Name)
	}
	for index := range listLength {
		expectedNames = append(expectedNames, formatPodName(firstIndex+index*stride))
	}
	if slices.Sort(names); !slices.Equal(names, expectedNames) || list.Continue != "" {
		return fmt.Errorf("the list with %+v has the pods %v and the token %q", options, names, list.Continue)
	}
	return nil
}

func (s *system) measureIndexedLists() {
	client, workerCount := s.newAdminClient(), requestConcurrency
	if s.name == "no-cache" {
		workerCount = 1
	}
	s.repeatRequests("list by node", workerCount, func(int) error {
		index := rand.N(getFullNodeCount())
		return s.checkList(client, metav1.ListOptions{FieldSelector: "spec.nodeName=" + formatNodeName(index)}, index, getFullNodeCount())
	})
	s.repeatRequests("list by indexed label", workerCount, func(int) error {
		index := rand.N(getGroupCount())
		return s.checkList(client, metav1.ListOptions{LabelSelector: "app=" + strconv.Itoa(index)}, index*listLength, 1)
	})
}

func (s *system) measureScans() {
	client := s.newAdminClient()
	s.repeatRequests("list by other label", 1, func(int) error {
		index := rand.N(getGroupCount())
		return s.checkList(client, metav1.ListOptions{LabelSelector: "batch=" + strconv.Itoa(index)}, index, getGroupCount())
	})
}

// measureRequests sends the two calls with which a kubelet reports the status of a pod.
func (s *system) measureRequests() {
	client := s.newAdminClient()
	waitForProfile := s.startProfile("get")
	s.repeatRequests("get", requestConcurrency, func(int) error {
		index := rand.N(*podCount)
		pod, err := client.Pods(getPodNamespace(index)).Get(s.b.Context(), formatPodName(index), metav1.GetOptions{})
		if err == nil && pod.Spec.NodeName != formatNodeName(getNodeIndex(index)) {
			return fmt.Errorf("pod %s is on %s", pod.Name, pod.Spec.NodeName)
		}
		return err
	})
	waitForProfile()
	defer s.startProfile("patch")()
	s.repeatRequests("patch", requestConcurrency, func(int) error {
		index, message := rand.N(*podCount), strconv.Itoa(rand.Int())
		pod, err := client.Pods(getPodNamespace(index)).Patch(s.b.Context(), formatPodName(index), types.StrategicMergePatchType,
			[]byte(`{"status":{"message":"`+message+`"}}`), metav1.PatchOptions{FieldManager: "kubelet"}, "status")
		if err == nil && pod.Status.Message != message {
			return fmt.Errorf("pod %s has the message %q, expected %q", pod.Name, pod.Status.Message, message)
		}
		return err
	})
}

// measureAuthorizer lets each node read a ConfigMap of one of its pods, and another one. Neither exists.
func (s *system) measureAuthorizer() {
	namespacesByNode := make([]string, *nodeCount)
	for index := range *podCount {
		namespacesByNode[getNodeIndex(index)] = getPodNamespace(index)
	}
	balancer := newBalancer(s.servers)
	defer balancer.closeConnections()
	var samples latencies
	clients, startTime := s.newNodeClients(balancer), time.Now()
	serverSeconds, storeSeconds := s.measureCPU(func() {
		runConcurrently(s.b, *nodeCount, 8**serverCount, func(index int) error {
			requestTime, configMaps := time.Now(), clients[index].ConfigMaps(namespacesByNode[index])
			if _, err := configMaps.Get(s.b.Context(), "agent-settings", metav1.GetOptions{}); !apierrors.IsNotFound(err) {
				return fmt.Errorf("node %d expected NotFound: %w", index, err)
			}
			samples.addSample(time.Since(requestTime))
			if _, err := configMaps.Get(s.b.Context(), "other", metav1.GetOptions{}); !apierrors.IsForbidden(err) {
				return fmt.Errorf("node %d expected Forbidden: %w", index, err)
			}
			return nil
		})
	})
	summary, _ := samples.takeSummary()
	s.printResult("authorizer", "%s in %.0f s, CPU %.0f s (store %.0f), %d MiB", summary, time.Since(startTime).Seconds(), serverSeconds, storeSeconds, s.getResidentMiB())
}
