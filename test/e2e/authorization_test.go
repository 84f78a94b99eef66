package e2e

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	authorizationv1 "k8s.io/api/authorization/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// relatedObjects gives a volume of namespace a a Secret of namespace b, and lets all nodes read one ConfigMap by RBAC.
const relatedObjects = `{"apiVersion": "v1", "kind": "List", "items": [
{"apiVersion": "v1", "kind": "ServiceAccount", "metadata": {"namespace": "a", "name": "default"}},
{"apiVersion": "v1", "kind": "ServiceAccount", "metadata": {"namespace": "b", "name": "default"}},
{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "first"}, "spec": {
  "accessModes": ["ReadWriteOnce"], "capacity": {"storage": "1"}, "claimRef": {"namespace": "a", "name": "first"},
  "csi": {"driver": "example.com", "volumeHandle": "x", "nodePublishSecretRef": {"namespace": "b", "name": "volume"}}}},
{"apiVersion": "rbac.authorization.k8s.io/v1", "kind": "Role", "metadata": {"namespace": "b", "name": "public"},
  "rules": [{"apiGroups": [""], "resources": ["configmaps"], "resourceNames": ["volume"], "verbs": ["get"]}]},
{"apiVersion": "rbac.authorization.k8s.io/v1", "kind": "RoleBinding", "metadata": {"namespace": "b", "name": "public"},
  "roleRef": {"apiGroup": "rbac.authorization.k8s.io", "kind": "Role", "name": "public"}, "subjects": [{"kind": "Group", "name": "system:nodes"}]}]}`

func createObjects(t *testing.T, server *kube.APIServer, manifest string) {
	server.RunKubectl(t, "create", "--validate=false", "--filename", kube.WriteTemporaryFile(t, "objects.json", []byte(manifest)))
}

// newReferringPod returns a pod that refers to a Secret, a ConfigMap and claims with its own name.
func newReferringPod(namespace, name, nodeName string) *corev1.Pod {
	pod := newPod(namespace, name, nil)
	pod.Spec.NodeName = nodeName
	pod.Spec.ImagePullSecrets = []corev1.LocalObjectReference{{Name: name}}
	pod.Spec.ResourceClaims = []corev1.PodResourceClaim{{Name: "device", ResourceClaimName: &name}}
	pod.Spec.Volumes = []corev1.Volume{
		{Name: "config", VolumeSource: corev1.VolumeSource{ConfigMap: &corev1.ConfigMapVolumeSource{LocalObjectReference: corev1.LocalObjectReference{Name: name}}}},
		{Name: "data", VolumeSource: corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: name}}},
	}
	return pod
}

// reviewAccess returns the decision on request, which is "NODE VERB GROUP:RESOURCE:SUBRESOURCE NAMESPACE/NAME".
func reviewAccess(ctx context.Context, server *kube.APIServer, request string) (authorizationv1.SubjectAccessReviewStatus, error) {
	words := strings.Fields(request)
	resource, object := strings.Split(words[2], ":"), strings.Split(words[3], "/")
	review, err := server.Client.AuthorizationV1().SubjectAccessReviews().Create(ctx, &authorizationv1.SubjectAccessReview{
		Spec: authorizationv1.SubjectAccessReviewSpec{
			User: "system:node:" + words[0], Groups: []string{"system:nodes"},
			ResourceAttributes: &authorizationv1.ResourceAttributes{
				Verb: words[1], Group: resource[0], Resource: resource[1], Subresource: resource[2], Namespace: object[0], Name: object[1],
			},
		},
	}, metav1.CreateOptions{})
	return review.Status, err
}

func listAccessRequests() (requests []string) {
	for _, nodeName := range []string{"node-0", "node-1"} {
		for _, action := range []string{
			"get :secrets:", "watch :secrets:", "update :secrets:", "get :configmaps:", "get :pods:", "watch :pods:", "patch :pods:status",
			"get :serviceaccounts:", "create :serviceaccounts:token", "get :persistentvolumeclaims:", "patch :persistentvolumeclaims:status",
			"get :persistentvolumes:", "get resource.k8s.io:resourceclaims:",
		} {
			for _, object := range []string{"a/first", "b/first", "b/second", "b/volume", "b/default", "b/", "/first"} {
				requests = append(requests, nodeName+" "+action+" "+object)
			}
		}
	}
	return requests
}

// compareDecisions waits until the stock server decides as expected, and requires the same decisions and reasons of shared.
// A server that has not seen the nodes must give them at once.
func compareDecisions(t *testing.T, stock, shared *kube.APIServer, isFirstUse bool, expected map[string]bool) {
	ctx := harness.NewContext(t)
	for _, request := range slices.Sorted(maps.Keys(expected)) {
		for _, server := range []*kube.APIServer{stock, shared} {
			harness.WaitUntil(t, fmt.Sprintf("the decision on %q is %t", request, expected[request]), func() error {
				status, err := reviewAccess(ctx, server, request)
				if err == nil && status.Allowed != expected[request] {
					err = fmt.Errorf("%s decides %+v", server.Config.Host, status)
				}
				require.False(t, isFirstUse && server == shared && err != nil, "the first decision on %q: %v", request, err)
				return err
			})
		}
	}
	for _, request := range listAccessRequests() {
		expectedStatus, err := reviewAccess(ctx, stock, request)
		require.NoError(t, err)
		status, err := reviewAccess(ctx, shared, request)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, status, request)
	}
}

func TestSharedServerDecidesAsStockServer(t *testing.T) {
	for name, flags := range map[string][]string{"Plaintext": nil, "Encrypted": {newEncryptionFlag(t)}} {
		t.Run(name, func(t *testing.T) {
			cluster, stock, shared := startServerPairWithPolicy(t, 3, kube.NodePolicyFlags, flags...)
			createObjects(t, stock, relatedObjects)
			t.Run("NodeAuthorizer", func(t *testing.T) { compareNodeAuthorizers(t, cluster, stock, shared) })
			t.Run("Admission", func(t *testing.T) { compareAdmission(t, stock, shared) })
			t.Run("Tokens", func(t *testing.T) { compareTokens(t, stock, shared) })
		})
	}
}

func compareNodeAuthorizers(t *testing.T, cluster *harness.Cluster, stock, shared *kube.APIServer) {
	ctx := harness.NewContext(t)
	createPod(t, stock, newReferringPod("a", "first", "node-0"))
	createPod(t, stock, newReferringPod("b", "first", "node-1"))
	createPod(t, shared, newReferringPod("b", "second", ""))
	compareDecisions(t, stock, shared, true, map[string]bool{
		"node-0 get :persistentvolumes: /first": true, "node-0 get :secrets: b/volume": true, "node-0 get :secrets: b/first": false,
		"node-1 get :secrets: b/first": true, "node-1 get :secrets: b/second": false, "node-1 get :configmaps: b/volume": true,
	})

	shardID := cluster.GetStatus(t).GetShardIDsOfKeys("/registry/pods/a/x")[0]
	cluster.MovePrefix(t, "/registry/pods/b/", shardID)
	pods := stock.Client.CoreV1().Pods("b")
	require.NoError(t, pods.Bind(ctx, &corev1.Binding{ObjectMeta: metav1.ObjectMeta{Name: "second"}, Target: corev1.ObjectReference{Name: "node-1"}}, metav1.CreateOptions{}))
	_, err := pods.Patch(ctx, "second", types.StrategicMergePatchType,
		[]byte(`{"spec": {"ephemeralContainers": [{"name": "debug", "image": "example", "envFrom": [{"secretRef": {"name": "volume"}}]}]}}`), metav1.PatchOptions{}, "ephemeralcontainers")
	require.NoError(t, err)
	compareDecisions(t, stock, shared, false, map[string]bool{"node-1 get :secrets: b/second": true, "node-1 get :secrets: b/volume": true})

	leaderID := cluster.WaitForLeader(t, shardID)
	cluster.KillNode(t, leaderID)
	cluster.WaitForLeader(t, shardID, leaderID)
	require.NoError(t, pods.Delete(ctx, "first", *metav1.NewDeleteOptions(0)))
	createPod(t, shared, newReferringPod("b", "first", "node-0"))
	require.NoError(t, stock.Client.CoreV1().Pods("a").Delete(ctx, "first", *metav1.NewDeleteOptions(0)))
	expected := map[string]bool{"node-0 get :secrets: b/first": true, "node-1 get :secrets: b/first": false, "node-0 get :secrets: b/volume": false}
	compareDecisions(t, stock, shared, false, expected)
	shared.Restart(t)
	compareDecisions(t, stock, shared, true, expected)
}

func TestSharedServerDeniesWithoutStore(t *testing.T) {
	cluster, stock, shared := startServerPairWithPolicy(t, 1, kube.NodePolicyFlags)
	createObjects(t, stock, relatedObjects)
	createPod(t, stock, newReferringPod("a", "first", "node-0"))
	token := createToken(t, shared.Client, createPod(t, stock, newReferringPod("b", "first", "node-0")))
	status := cluster.GetStatus(t)
	shardID := status.GetShardIDsOfKeys("/registry/pods/b/x")[0]
	require.NotContains(t, status.GetShardIDsOfKeys("/registry/pods/a/x", "/registry/namespaces/b", "/registry/serviceaccounts/b/default"), shardID)
	nodeID := cluster.WaitForLeader(t, shardID)
	cluster.PauseNode(t, nodeID)

	ctx := harness.NewContext(t)
	results := runConcurrently(
		func() any {
			status, _ := reviewAccess(ctx, shared, "node-0 get :secrets: a/first")
			return status.Allowed
		},
		func() any {
			_, err := shared.NewNodeClient("node-0").CoreV1().Secrets("b").Get(ctx, "first", metav1.GetOptions{})
			return apierrors.IsInternalError(err)
		},
		func() any {
			return apierrors.IsServiceUnavailable(shared.NewNodeClient("node-0").CoreV1().Pods("b").EvictV1(ctx, newEviction("first")))
		},
		func() any { return enforceRestrictedLevel(ctx, shared, "b") },
		func() any {
			config := rest.AnonymousClientConfig(shared.Config)
			config.BearerToken = token
			_, err := kubernetes.NewForConfigOrDie(config).AuthenticationV1().SelfSubjectReviews().Create(ctx, &authenticationv1.SelfSubjectReview{}, metav1.CreateOptions{})
			return apierrors.IsServiceUnavailable(err)
		},
		func() any {
			status, _ := reviewAccess(ctx, shared, "node-0 get :persistentvolumes: /first")
			return status.Allowed
		},
	)
	require.Equal(t, []any{true, true, true, "[failed to list pods while checking new PodSecurity enforce level] <nil>", true, true}, results)

	cluster.ResumeNode(t, nodeID)
	compareDecisions(t, stock, shared, false, map[string]bool{"node-0 get :persistentvolumes: /first": true, "node-0 get :secrets: b/first": true})
	require.Equal(t, "system:serviceaccount:b:default", authenticateToken(ctx, shared, token))
}
