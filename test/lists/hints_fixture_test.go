package lists

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/selector"
)

var largeMessages = grpc.MaxCallRecvMsgSize(1 << 30)

func formatNodeName(node int) string { return fmt.Sprintf("node-%05d", node) }

func newNodeHint(node int) *selector.Hint {
	return &selector.Hint{Requirements: []selector.Requirement{selector.NewFieldRequirement("spec.nodeName", formatNodeName(node), false)}}
}

func newGroupHint(group int) *selector.Hint {
	return &selector.Hint{Requirements: []selector.Requirement{{
		Attribute: kubeobject.Attribute{IsLabel: true, Name: "group"}, Values: []string{fmt.Sprint(group)},
	}}}
}

// encodePod returns a pod of about 3 KB as an API server stores it. Its name has the time of the call.
func encodePod(node, group int) string {
	drawID := func() string { return fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()) }
	pod := corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{
			Name: fmt.Sprint(time.Now().UnixNano()), UID: types.UID(drawID()),
			Labels: map[string]string{"app.kubernetes.io/name": "worker", "group": fmt.Sprint(group), "pod-template-hash": drawID()[:10]},
		},
		Spec: corev1.PodSpec{NodeName: formatNodeName(node), RestartPolicy: corev1.RestartPolicyAlways, SchedulerName: corev1.DefaultSchedulerName},
	}
	for _, name := range []string{"main", "proxy", "logs", "metrics"} {
		container := corev1.Container{Name: name, Image: "registry.example.com/" + name + "@sha256:" + drawID() + drawID(), TerminationMessagePath: "/dev/termination-log"}
		fields := `{"f:spec":{"f:containers":{"k:{\"name\":\"` + name + `\"}":{".":{},"f:image":{},"f:name":{},"f:resources":{},"f:env":{`
		for _, variable := range []string{"TOKEN", "SHARD", "TRACE"} {
			container.Env = append(container.Env, corev1.EnvVar{Name: variable, Value: drawID()[:20]})
			fields += `"k:{\"name\":\"` + variable + `\"}":{".":{},"f:name":{},"f:value":{}},`
		}
		pod.Spec.Containers = append(pod.Spec.Containers, container)
		pod.ManagedFields = append(pod.ManagedFields, metav1.ManagedFieldsEntry{Manager: name, FieldsV1: metav1.NewFieldsV1(fields + `".":{}}}}}}`)})
		pod.Status.ContainerStatuses = append(pod.Status.ContainerStatuses, corev1.ContainerStatus{Name: name, Image: container.Image, ContainerID: drawID() + drawID()})
	}
	raw, _ := pod.Marshal()
	envelope, _ := (&runtime.Unknown{TypeMeta: runtime.TypeMeta{APIVersion: "v1", Kind: "Pod"}, Raw: raw}).Marshal()
	return "k8s\x00" + string(envelope)
}

// decodePod returns nil for a value that is not a pod.
func decodePod(value []byte) *corev1.Pod {
	var envelope runtime.Unknown
	var pod corev1.Pod
	if len(value) < 4 || envelope.Unmarshal(value[4:]) != nil || pod.Unmarshal(envelope.Raw) != nil {
		return nil
	}
	return &pod
}

func newPodsRequest(hint *selector.Hint, revision, limit int64) *pb.RangeRequest {
	request := &pb.RangeRequest{Key: []byte(podsPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(podsPrefix)), Revision: revision, Limit: limit}
	request.ProtoReflect().SetUnknown(hint.AppendRequestField(nil))
	return request
}

// listPages follows request to its last page, as an API server does.
func listPages(t testing.TB, client *clientv3.Client, request *pb.RangeRequest) (keyValues []*mvccpb.KeyValue, revision int64) {
	for {
		page, err := pb.NewKVClient(client.ActiveConnection()).Range(t.Context(), request, largeMessages)
		require.NoError(t, err)
		require.Equal(t, page.More, page.Count > int64(len(page.Kvs)))
		if request.Revision == 0 {
			request.Revision = page.Header.Revision
		}
		if keyValues = append(keyValues, page.Kvs...); !page.More {
			return keyValues, request.Revision
		}
		require.Len(t, page.Kvs, int(request.Limit))
		request.Key = []byte(string(page.Kvs[len(page.Kvs)-1].Key) + "\x00")
	}
}

func openWatchStream(ctx context.Context, t testing.TB, client *clientv3.Client) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx, largeMessages)
	require.NoError(t, err)
	return stream
}

func newPodsWatch(id int64, hint *selector.Hint, startRevision int64) *pb.WatchRequest {
	request := &pb.WatchCreateRequest{
		WatchId: id, Key: []byte(podsPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(podsPrefix)), StartRevision: startRevision, PrevKv: true, ProgressNotify: true,
	}
	request.ProtoReflect().SetUnknown(hint.AppendRequestField(nil))
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

var progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
