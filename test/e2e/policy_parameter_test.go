package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const parameterObjects = `{"apiVersion": "v1", "kind": "List", "items": [
{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "reserved", "labels": {"role": "parameter"}}},
{"apiVersion": "discovery.k8s.io/v1", "kind": "EndpointSlice", "metadata": {"namespace": "b", "name": "reserved"}, "addressType": "IPv4"},
{"apiVersion": "v1", "kind": "Pod", "metadata": {"namespace": "b", "name": "reserved", "labels": {"role": "parameter"}},
  "spec": {"containers": [{"name": "main", "image": "example"}]}}]}`

// policyFormat takes a name, a kind, the members of a paramRef and an apiVersion. The policy rejects a ConfigMap that has the
// name of a parameter and the policy's name as its label "policy". An error in reading the parameters admits it.
const policyFormat = `{"apiVersion": "v1", "kind": "List", "items": [
{"apiVersion": "admissionregistration.k8s.io/v1", "kind": "ValidatingAdmissionPolicy", "metadata": {"name": %[1]q}, "spec": {
  "failurePolicy": "Ignore", "paramKind": {"apiVersion": %[4]q, "kind": %[2]q},
  "matchConstraints": {"objectSelector": {"matchLabels": {"policy": %[1]q}},
    "resourceRules": [{"apiGroups": [""], "apiVersions": ["v1"], "operations": ["CREATE"], "resources": ["configmaps"]}]},
  "validations": [{"expression": "object.metadata.name != params.metadata.name"}]}},
{"apiVersion": "admissionregistration.k8s.io/v1", "kind": "ValidatingAdmissionPolicyBinding", "metadata": {"name": %[1]q}, "spec": {
  "policyName": %[1]q, "validationActions": ["Deny"], "paramRef": {"parameterNotFoundAction": "Allow", %[3]s}}}]}`

func TestSharedServerEnforcesPoliciesWithParameters(t *testing.T) {
	cluster, stock, shared := startServerPair(t, 1)
	createObjects(t, stock, parameterObjects)
	policies := []struct{ name, apiVersion, kind, reference string }{
		{"node-by-name", "v1", "Node", `"name": "reserved"`},
		{"nodes-by-label", "v1", "Node", `"selector": {"matchLabels": {"role": "parameter"}}`},
		{"all-nodes", "v1", "Node", `"selector": {}`},
		{"pod-by-name", "v1", "Pod", `"namespace": "b", "name": "reserved"`},
		{"pods-by-label", "v1", "Pod", `"namespace": "b", "selector": {"matchLabels": {"role": "parameter"}}`},
		{"slice-by-name", "discovery.k8s.io/v1", "EndpointSlice", `"namespace": "b", "name": "reserved"`},
	}
	for _, policy := range policies {
		createObjects(t, stock, fmt.Sprintf(policyFormat, policy.name, policy.kind, policy.reference, policy.apiVersion))
	}
	createConfigMap := func(server *kube.APIServer, policyName, name string) error {
		configMap := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{"policy": policyName}}}
		_, err := server.Client.CoreV1().ConfigMaps("a").Create(t.Context(), configMap, metav1.CreateOptions{DryRun: []string{metav1.DryRunAll}})
		return err
	}
	checkPolicies := func(server *kube.APIServer) error {
		for _, policy := range policies {
			if err := createConfigMap(server, policy.name, "reserved"); !apierrors.IsInvalid(err) {
				return fmt.Errorf("policy %s expected a rejection, got %q", policy.name, fmt.Sprint(err))
			}
			if err := createConfigMap(server, policy.name, "other"); err != nil {
				return fmt.Errorf("policy %s expected no rejection: %w", policy.name, err)
			}
		}
		return nil
	}
	for _, server := range []*kube.APIServer{stock, shared} {
		harness.WaitUntil(t, "the server enforces all policies", func() error { return checkPolicies(server) })
	}
	shared.Restart(t)
	require.NoError(t, checkPolicies(shared), "after a restart")

	status := cluster.GetStatus(t)
	shardID := status.GetShardIDsOfKeys("/registry/pods/b/reserved")[0]
	require.NotContains(t, status.GetShardIDsOfKeys("/registry/configmaps/a/other", "/registry/namespaces/a"), shardID)
	cluster.PauseNode(t, cluster.WaitForLeader(t, shardID))
	require.NoError(t, checkPolicies(stock), "kube-apiserver without the shard of the parameter")
	require.NoError(t, checkPolicies(shared), "kshard-apiserver without the shard of the parameter")
}

func TestSharedServerEnforcesANewPolicyDuringAnOutage(t *testing.T) {
	cluster, stock, shared := startServerPair(t, 1)
	createPod(t, stock, newPod("a", "reserved", map[string]string{"role": "parameter"}))
	status := cluster.GetStatus(t)
	shardID := status.GetShardIDsOfKeys("/registry/pods/b/reserved")[0]
	require.NotContains(t, status.GetShardIDsOfKeys("/registry/pods/a/reserved", "/registry/configmaps/a/other", "/registry/namespaces/a",
		"/registry/validatingadmissionpolicies/x", "/registry/validatingadmissionpolicybindings/x"), shardID)
	cluster.PauseNode(t, cluster.WaitForLeader(t, shardID))
	for _, policy := range []struct {
		name, reference string
		isExpected      func(error) bool
	}{
		{"by-name", `"namespace": "a", "name": "reserved"`, apierrors.IsInvalid},
		{"by-label", `"namespace": "a", "selector": {"matchLabels": {"role": "parameter"}}`, apierrors.IsInvalid},
		{"unreachable", `"namespace": "b", "name": "reserved"`, apierrors.IsServiceUnavailable},
	} {
		createObjects(t, stock, fmt.Sprintf(policyFormat, policy.name, "Pod", policy.reference, "v1"))
		harness.WaitUntil(t, "the server enforces the policy "+policy.name, func() error {
			configMap := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: "reserved", Labels: map[string]string{"policy": policy.name}}}
			if _, err := shared.Client.CoreV1().ConfigMaps("a").Create(t.Context(), configMap, metav1.CreateOptions{DryRun: []string{metav1.DryRunAll}}); !policy.isExpected(err) {
				return fmt.Errorf("the creation returned %q", fmt.Sprint(err))
			}
			return nil
		})
	}
}
