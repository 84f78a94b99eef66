package apitier

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/util/retry"

	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	// listLength is the number of pods with each value of the labels app and batch, and on each full node.
	listLength      = 100
	namespaceCount  = 1000
	writeTimeKey    = "example.com/write-time"
	loadConcurrency = 2048
)

//go:embed testdata/pod.json
var podManifest []byte

var storageSerializer = protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)

// dataset writes objects directly to the store. Its pods are copies of one that an API server has stored.
type dataset struct {
	clients     []*clientv3.Client
	podTemplate *corev1.Pod
}

func formatNodeName(index int) string  { return fmt.Sprintf("node-%05d", index) }
func formatPodName(index int) string   { return fmt.Sprintf("pod-%08d", index) }
func formatNamespace(index int) string { return fmt.Sprintf("tenant-%03d", index) }
func getGroupCount() int               { return *podCount / listLength }
func getPodNamespace(podIndex int) string {
	return formatNamespace(podIndex / listLength * 7919 % 100003 % namespaceCount)
}

func formatPodIP(index int) string {
	return fmt.Sprintf("10.%d.%d.%d", index>>16&255, index>>8&255, index&255)
}

func formatIdentifier(index int) string {
	digest := sha256.Sum256(strconv.AppendInt(nil, int64(index), 10))
	return hex.EncodeToString(digest[:])
}

// getFullNodeCount returns the number of nodes that have exactly listLength pods. They have half of all pods at most.
func getFullNodeCount() int { return min(*nodeCount/2, getGroupCount()/2) }

func getNodeIndex(podIndex int) int {
	fullCount := getFullNodeCount()
	if podIndex < fullCount*listLength {
		return podIndex % fullCount
	}
	return fullCount + podIndex%(*nodeCount-fullCount)
}

func (d *dataset) createTemplate(b *testing.B, server *kube.APIServer) {
	var manifest corev1.Pod
	require.NoError(b, json.Unmarshal(podManifest, &manifest))
	runConcurrently(b, namespaceCount, 32, func(index int) error {
		_, err := server.Client.CoreV1().Namespaces().Create(b.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: formatNamespace(index)}}, metav1.CreateOptions{})
		return err
	})
	pods := server.Client.CoreV1().Pods(manifest.Namespace)
	pod, err := pods.Create(b.Context(), &manifest, metav1.CreateOptions{FieldManager: "controller"})
	require.NoError(b, err)
	pod.Status = manifest.Status
	_, err = pods.UpdateStatus(b.Context(), pod, metav1.UpdateOptions{FieldManager: "kubelet"})
	require.NoError(b, err)
	response, err := d.clients[0].Delete(b.Context(), "/registry/pods/"+pod.Namespace+"/"+pod.Name, clientv3.WithPrevKV())
	require.NoError(b, err)
	d.podTemplate = &corev1.Pod{}
	require.NoError(b, runtime.DecodeInto(storageSerializer, response.PrevKvs[0].Value, d.podTemplate))
	d.podTemplate.SetGroupVersionKind(corev1.SchemeGroupVersion.WithKind("Pod"))
}

// writePod returns the revision of the write.
func (d *dataset) writePod(b *testing.B, index int) (int64, error) {
	pod, identifier := d.podTemplate.DeepCopy(), formatIdentifier(index)
	pod.Namespace, pod.Name, pod.UID = getPodNamespace(index), formatPodName(index), types.UID(identifier[:36])
	pod.Labels["app"], pod.Labels["batch"] = strconv.Itoa(index/listLength), strconv.Itoa(index%getGroupCount())
	pod.Annotations = map[string]string{writeTimeKey: strconv.FormatInt(time.Now().UnixNano(), 10)}
	pod.Spec.NodeName = formatNodeName(getNodeIndex(index))
	pod.Status.PodIP = formatPodIP(index)
	pod.Status.PodIPs = []corev1.PodIP{{IP: pod.Status.PodIP}}
	pod.Status.ContainerStatuses[0].ContainerID = "containerd://" + identifier
	return d.writeObject(b, index, "/registry/pods/"+pod.Namespace+"/"+pod.Name, pod)
}

func (d *dataset) writeNode(b *testing.B, index int) error {
	node := &corev1.Node{TypeMeta: metav1.TypeMeta{APIVersion: "v1", Kind: "Node"}, ObjectMeta: metav1.ObjectMeta{Name: formatNodeName(index)}}
	for image := range 30 {
		node.Status.Images = append(node.Status.Images, corev1.ContainerImage{Names: []string{
			fmt.Sprintf("registry.example.com/image-%d@sha256:%x", image, sha256.Sum256([]byte{byte(image)})),
		}})
	}
	_, err := d.writeObject(b, index, "/registry/minions/"+node.Name, node)
	return err
}

// writeEndpointSlice writes the endpoints of the pods with one value of the label app.
func (d *dataset) writeEndpointSlice(b *testing.B, group int) error {
	name, namespace := fmt.Sprint("app-", group), getPodNamespace(group*listLength)
	slice := &discoveryv1.EndpointSlice{
		TypeMeta:    metav1.TypeMeta{APIVersion: "discovery.k8s.io/v1", Kind: "EndpointSlice"},
		ObjectMeta:  metav1.ObjectMeta{Namespace: namespace, Name: name, Labels: map[string]string{discoveryv1.LabelServiceName: name}},
		AddressType: discoveryv1.AddressTypeIPv4,
	}
	for index := group * listLength; index < (group+1)*listLength; index++ {
		slice.Endpoints = append(slice.Endpoints, discoveryv1.Endpoint{
			Addresses: []string{formatPodIP(index)}, NodeName: new(formatNodeName(getNodeIndex(index))), Zone: new("zone-a"),
			Conditions: discoveryv1.EndpointConditions{Ready: new(true), Serving: new(true), Terminating: new(false)},
			TargetRef:  &corev1.ObjectReference{Kind: "Pod", Namespace: namespace, Name: formatPodName(index), UID: types.UID(formatIdentifier(index)[:36])},
		})
	}
	_, err := d.writeObject(b, group, "/registry/endpointslices/"+namespace+"/"+name, slice)
	return err
}

// writeVolume writes a PersistentVolume that is bound to a claim of one pod.
func (d *dataset) writeVolume(b *testing.B, index int) error {
	identifier := formatIdentifier(index)[:36]
	volume := &corev1.PersistentVolume{
		TypeMeta:   metav1.TypeMeta{APIVersion: "v1", Kind: "PersistentVolume"},
		ObjectMeta: metav1.ObjectMeta{Name: "pvc-" + identifier, UID: types.UID(identifier), Finalizers: []string{"kubernetes.io/pv-protection"}},
		Spec: corev1.PersistentVolumeSpec{
			Capacity: corev1.ResourceList{corev1.ResourceStorage: resource.MustParse("10Gi")}, AccessModes: []corev1.PersistentVolumeAccessMode{corev1.ReadWriteOnce},
			ClaimRef: &corev1.ObjectReference{Kind: "PersistentVolumeClaim", Namespace: getPodNamespace(index), Name: formatPodName(index), UID: types.UID(identifier)},
			PersistentVolumeSource: corev1.PersistentVolumeSource{CSI: &corev1.CSIPersistentVolumeSource{
				Driver: "disk.example.com", VolumeHandle: identifier, VolumeAttributes: map[string]string{"type": "ssd"},
			}},
		},
	}
	_, err := d.writeObject(b, index, "/registry/persistentvolumes/"+volume.Name, volume)
	return err
}

func (d *dataset) writeObject(b *testing.B, index int, key string, object runtime.Object) (int64, error) {
	var value bytes.Buffer
	if err := storageSerializer.Encode(object, &value); err != nil {
		return 0, err
	}
	response, err := d.clients[index%len(d.clients)].Put(b.Context(), key, value.String())
	if err != nil {
		return 0, fmt.Errorf("put %s: %w", key, err)
	}
	return response.Header.Revision, nil
}

func (d *dataset) loadObjects(b *testing.B) {
	runConcurrently(b, *nodeCount, loadConcurrency/8, func(index int) error { return d.writeNode(b, index) })
	runConcurrently(b, getGroupCount(), loadConcurrency/32, func(group int) error { return d.writeEndpointSlice(b, group) })
	runConcurrently(b, *volumeCount, loadConcurrency/8, func(index int) error { return d.writeVolume(b, index) })
	runConcurrently(b, *podCount, loadConcurrency, func(index int) error {
		// The load saturates the store, which may refuse a write.
		return retry.OnError(wait.Backoff{Duration: time.Second, Steps: 10}, func(error) bool { return true }, func() error {
			_, err := d.writePod(b, index)
			return err
		})
	})
}

// runConcurrently calls run for each index below count, on workerCount goroutines.
func runConcurrently(b *testing.B, count, workerCount int, run func(index int) error) {
	b.Helper()
	group, ctx := errgroup.WithContext(b.Context())
	var startedCount atomic.Int64
	for range workerCount {
		group.Go(func() error {
			for index := int(startedCount.Add(1)) - 1; index < count && ctx.Err() == nil; index = int(startedCount.Add(1)) - 1 {
				if err := run(index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
}
