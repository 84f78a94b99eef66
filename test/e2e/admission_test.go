package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	resourcev1 "k8s.io/api/resource/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

var dryRun = []string{metav1.DryRunAll}

// admissionObjects has a quota that admits a claim for one device only if the claim belongs to a pod that requests it.
// Its policy lets a node update itself only if the Node authorizer lets it read the Secret "owner".
const admissionObjects = `{"apiVersion": "v1", "kind": "List", "items": [
{"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": "c"}},
{"apiVersion": "v1", "kind": "ServiceAccount", "metadata": {"namespace": "c", "name": "default"}, "imagePullSecrets": [{"name": "inherited"}]},
{"apiVersion": "resource.k8s.io/v1", "kind": "DeviceClass", "metadata": {"name": "gpu"}, "spec": {"extendedResourceName": "example.com/gpu"}},
{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "node-2"}},
{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "node-3"}},
{"apiVersion": "v1", "kind": "Pod", "metadata": {"namespace": "c", "name": "owner"}, "spec": {"nodeName": "node-2", "imagePullSecrets": [{"name": "owner"}],
  "containers": [{"name": "main", "image": "example", "resources": {"limits": {"example.com/gpu": "1"}}}]}},
{"apiVersion": "v1", "kind": "ResourceQuota", "metadata": {"namespace": "c", "name": "devices"}, "spec": {"hard": {"requests.example.com/gpu": "0"}}},
{"apiVersion": "admissionregistration.k8s.io/v1", "kind": "ValidatingAdmissionPolicy", "metadata": {"name": "nodes"}, "spec": {
  "matchConstraints": {"resourceRules": [{"apiGroups": [""], "apiVersions": ["v1"], "operations": ["UPDATE"], "resources": ["nodes"]}]},
  "validations": [{"expression": "authorizer.group('').resource('secrets').namespace('c').name('owner').check('get').allowed()"}]}},
{"apiVersion": "admissionregistration.k8s.io/v1", "kind": "ValidatingAdmissionPolicyBinding", "metadata": {"name": "nodes"},
  "spec": {"policyName": "nodes", "validationActions": ["Deny"]}}]}`

func runConcurrently(functions ...func() any) []any {
	var group sync.WaitGroup
	results := make([]any, len(functions))
	for index, function := range functions {
		group.Go(func() { results[index] = function() })
	}
	group.Wait()
	return results
}

func newEviction(podName string) *policyv1.Eviction {
	return &policyv1.Eviction{ObjectMeta: metav1.ObjectMeta{Name: podName}, DeleteOptions: &metav1.DeleteOptions{DryRun: dryRun}}
}

func newTokenRequest(kind string, object metav1.Object) *authenticationv1.TokenRequest {
	return &authenticationv1.TokenRequest{Spec: authenticationv1.TokenRequestSpec{
		BoundObjectRef: &authenticationv1.BoundObjectReference{APIVersion: "v1", Kind: kind, Name: object.GetName(), UID: object.GetUID()},
	}}
}

func createToken(t *testing.T, client kubernetes.Interface, pod *corev1.Pod) string {
	request, err := client.CoreV1().ServiceAccounts(pod.Namespace).CreateToken(harness.NewContext(t), "default", newTokenRequest("Pod", pod), metav1.CreateOptions{})
	require.NoError(t, err)
	return request.Status.Token
}

// authenticateToken returns the name of the user, or "".
func authenticateToken(ctx context.Context, server *kube.APIServer, token string) string {
	config := rest.AnonymousClientConfig(server.Config)
	config.BearerToken = token
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	review, _ := kubernetes.NewForConfigOrDie(config).AuthenticationV1().SelfSubjectReviews().Create(ctx, &authenticationv1.SelfSubjectReview{}, metav1.CreateOptions{})
	return review.Status.UserInfo.Username
}

// enforceRestrictedLevel returns the warnings and the error of a dry run.
func enforceRestrictedLevel(ctx context.Context, server *kube.APIServer, namespace string) string {
	result := server.Client.CoreV1().RESTClient().Patch(types.MergePatchType).Resource("namespaces").Name(namespace).Param("dryRun", metav1.DryRunAll).
		Body([]byte(`{"metadata": {"labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`)).Do(ctx)
	var warnings []string
	for _, warning := range result.Warnings() {
		warnings = append(warnings, warning.Text)
	}
	return fmt.Sprint(warnings, " ", result.Error())
}

func newExtendedResourceClaim(owner *corev1.Pod) *resourcev1.ResourceClaim {
	return &resourcev1.ResourceClaim{
		ObjectMeta: metav1.ObjectMeta{
			Name: "device", Annotations: map[string]string{resourcev1.ExtendedResourceClaimAnnotation: "true"},
			OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: "Pod", Name: owner.Name, UID: owner.UID, Controller: new(true)}},
		},
		Spec: resourcev1.ResourceClaimSpec{Devices: resourcev1.DeviceClaim{Requests: []resourcev1.DeviceRequest{
			{Name: "gpu", Exactly: &resourcev1.ExactDeviceRequest{DeviceClassName: "gpu"}},
		}}},
	}
}

func getError[Result any](_ Result, err error) any { return err }

func compareAdmission(t *testing.T, stock, shared *kube.APIServer) {
	ctx, options := harness.NewContext(t), metav1.CreateOptions{DryRun: dryRun}
	createObjects(t, shared, admissionObjects)
	_, err := stock.Client.CoreV1().ResourceQuotas("c").Patch(ctx, "devices", types.MergePatchType,
		[]byte(`{"status": {"hard": {"requests.example.com/gpu": "0"}, "used": {"requests.example.com/gpu": "0"}}}`), metav1.PatchOptions{}, "status")
	require.NoError(t, err)
	owner, err := stock.Client.CoreV1().Pods("c").Get(ctx, "owner", metav1.GetOptions{})
	require.NoError(t, err)
	replaced, misnamed := owner.DeepCopy(), owner.DeepCopy()
	replaced.UID, misnamed.Name = "other", "../b/first"
	updateNode := func(name string) func(*kube.APIServer) any {
		return func(s *kube.APIServer) any {
			return getError(s.NewNodeClient(name).CoreV1().Nodes().Patch(ctx, name, types.MergePatchType, []byte(`{}`), metav1.PatchOptions{DryRun: dryRun}))
		}
	}
	deleteAsNode := func(nodeName, podName string) func(*kube.APIServer) any {
		return func(s *kube.APIServer) any {
			return s.NewNodeClient(nodeName).CoreV1().Pods("c").Delete(ctx, podName, metav1.DeleteOptions{DryRun: dryRun})
		}
	}
	evictAsNode := func(nodeName string) func(*kube.APIServer) any {
		return func(s *kube.APIServer) any {
			return s.NewNodeClient(nodeName).CoreV1().Pods("c").EvictV1(ctx, newEviction("owner"))
		}
	}
	requestToken := func(pod *corev1.Pod) func(*kube.APIServer) any {
		return func(s *kube.APIServer) any {
			return getError(s.NewNodeClient("node-2").CoreV1().ServiceAccounts("c").CreateToken(ctx, "default", newTokenRequest("Pod", pod), metav1.CreateOptions{}))
		}
	}
	createClaim := func(pod *corev1.Pod) func(*kube.APIServer) any {
		return func(s *kube.APIServer) any {
			return getError(s.Client.ResourceV1().ResourceClaims("c").Create(ctx, newExtendedResourceClaim(pod), options))
		}
	}
	createWithAccount := func(account string) func(*kube.APIServer) any {
		return func(s *kube.APIServer) any {
			pod := newPod("c", "example", nil)
			pod.Spec.ServiceAccountName = account
			pod, err := s.Client.CoreV1().Pods("c").Create(ctx, pod, options)
			return fmt.Sprint(pod.Spec.ImagePullSecrets, err)
		}
	}
	// A refusal of each plugin comes first, to wait for the informers of its policies.
	for _, testCase := range []struct {
		expectedText string
		send         func(*kube.APIServer) any
	}{
		{"ValidatingAdmissionPolicy 'nodes'", updateNode("node-3")}, {"<nil>", updateNode("node-2")},
		{"can only delete pods", deleteAsNode("node-3", "owner")}, {"<nil>", deleteAsNode("node-2", "owner")}, {"not found", deleteAsNode("node-2", "absent")},
		{"can only evict pods", evictAsNode("node-3")}, {"<nil>", evictAsNode("node-2")},
		{"does not match the UID", requestToken(replaced)}, {"not found", requestToken(misnamed)}, {"<nil>", requestToken(owner)},
		{"exceeded quota", createClaim(replaced)}, {"<nil>", createClaim(owner)},
		{"not found", createWithAccount("absent")}, {"inherited", createWithAccount("")},
		{"owner: allowPrivilegeEscalation", func(s *kube.APIServer) any { return enforceRestrictedLevel(ctx, s, "c") }},
	} {
		var results [2]string
		for index, server := range []*kube.APIServer{stock, shared} {
			harness.WaitUntil(t, "the result contains "+testCase.expectedText, func() error {
				if results[index] = fmt.Sprint(testCase.send(server)); !strings.Contains(results[index], testCase.expectedText) {
					return fmt.Errorf("server %d returns %s", index, results[index])
				}
				return nil
			})
		}
		require.Equal(t, results[0], results[1])
	}
}

// compareTokens uses each token once on each server, because servers cache a success for 10 s.
func compareTokens(t *testing.T, stock, shared *kube.APIServer) {
	ctx, core := harness.NewContext(t), stock.Client.CoreV1()
	secret, err := core.Secrets("a").Create(ctx, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: "bound"}}, metav1.CreateOptions{})
	require.NoError(t, err)
	node, err := core.Nodes().Create(ctx, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "bound"}}, metav1.CreateOptions{})
	require.NoError(t, err)
	createObjects(t, stock, `{"apiVersion": "v1", "kind": "Secret", "metadata": {"namespace": "kube-system", "name": "bootstrap-token-abcdef"},
"type": "bootstrap.kubernetes.io/token", "stringData": {"token-id": "abcdef", "token-secret": "0123456789abcdef", "usage-bootstrap-authentication": "true"}}`)
	const account = "system:serviceaccount:a:default"
	usersByToken := map[string]string{"abcdef.0123456789abcdef": "system:bootstrap:abcdef", "abcdef.0000000000000000": "", "absent.0123456789abcdef": ""}
	revokedTokens := map[string]string{}
	for kind, object := range map[string]metav1.Object{"Pod": createPod(t, stock, newPod("a", "bound", nil)), "Secret": secret, "Node": node} {
		for _, tokens := range []map[string]string{usersByToken, revokedTokens} {
			request, err := shared.Client.CoreV1().ServiceAccounts("a").CreateToken(ctx, "default", newTokenRequest(kind, object), metav1.CreateOptions{})
			require.NoError(t, err)
			tokens[request.Status.Token] = account
		}
	}
	waitForUser := func(token, expectedUser string) {
		harness.WaitUntil(t, "the stock server returns the user "+expectedUser, func() error {
			if user := authenticateToken(ctx, stock, token); user != expectedUser {
				return fmt.Errorf("the user is %q", user)
			}
			return nil
		})
		require.Equal(t, expectedUser, authenticateToken(ctx, shared, token))
	}
	for token, user := range usersByToken {
		waitForUser(token, user)
	}
	stock.RunKubectl(t, "delete", "--namespace=a", "pod/bound", "secret/bound", "node/bound")
	createPod(t, stock, newPod("a", "bound", nil))
	for token := range revokedTokens {
		waitForUser(token, "")
	}
}
