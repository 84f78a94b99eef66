package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const aggregatedAPI = `{"apiVersion": "v1", "kind": "List", "items": [
{"apiVersion": "v1", "kind": "Service", "metadata": {"name": "example"}, "spec": {"ports": [{"name": "https", "port": 443}]}},
{"apiVersion": "apiregistration.k8s.io/v1", "kind": "APIService", "metadata": {"name": "v1.example.com"}, "spec": {
  "group": "example.com", "version": "v1", "groupPriorityMinimum": 1, "versionPriority": 1, "service": {"namespace": "default", "name": "example"}}}]}`

// emptyEndpointSlice has no address, so the server opens no connection.
const emptyEndpointSlice = `{"apiVersion": "discovery.k8s.io/v1", "kind": "EndpointSlice", "addressType": "IPv4",
"metadata": {"name": "example-0", "labels": {"kubernetes.io/service-name": "example"}}}`

func TestSharedServerWatchesOnlyTheEndpointSlicesOfAggregatedAPIs(t *testing.T) {
	controlPlane := kube.NewControlPlane(t, harness.StartCluster(t, harness.ClusterOptions{}).Endpoints)
	controlPlane.Version = kube.KshardAPIServer
	server := controlPlane.StartAPIServer(t)
	countWatches := func() int {
		return sumMetric(t, server, "kshard_apiserver_watchers", "endpointslices.discovery.k8s.io")
	}
	waitForReason := func(expected string) {
		harness.WaitUntil(t, "the API is unavailable with the reason "+expected, func() error {
			body, err := server.Client.RESTClient().Get().AbsPath("/apis/apiregistration.k8s.io/v1/apiservices/v1.example.com").DoRaw(t.Context())
			if err == nil && !strings.Contains(string(body), expected) {
				return fmt.Errorf("the APIService is %s", body)
			}
			return err
		})
	}
	createObjects(t, server, emptyEndpointSlice)
	_, err := server.Client.CoreV1().Services("default").ProxyGet("https", "example", "https", "/", nil).DoRaw(t.Context())
	require.ErrorContains(t, err, "unable to handle the request")
	require.Zero(t, countWatches())

	createObjects(t, server, aggregatedAPI)
	waitForReason("MissingEndpoints")
	server.RunKubectl(t, "delete", "endpointslices.v1.discovery.k8s.io", "example-0")
	waitForReason("EndpointsNotFound")
	require.Equal(t, 1, countWatches())
}
