package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// widgetVersion takes the name, whether it is the storage version, the selectable fields, and the defaults of spec and of spec.color.
const widgetVersion = `{"name": %q, "served": true, "storage": %t, "selectableFields": [%s],
"schema": {"openAPIV3Schema": {"type": "object", "properties": {"spec": {"type": "object", %s
"properties": {"color": {%s "type": "string"}, "size": {"type": "integer"}}}}}}}`

func formatWidgetVersions(specDefault, colorDefault string) string {
	// Upstream rejects versions that have different schemas and the same list of fields.
	const color, size = `{"jsonPath": ".spec.color"}`, `{"jsonPath": ".spec.size"}`
	return fmt.Sprintf(`"versions": [`+widgetVersion+","+widgetVersion+"]", "v1", true, color+","+size, specDefault, colorDefault, "v2", false, size+","+color, "", "")
}

// formatSelectedObjects returns objects with each combination of a label and a field, in both namespaces.
func formatSelectedObjects() string {
	var items []string
	for index := range 24 {
		metadata := fmt.Sprintf(`"metadata": {"namespace": %q, "name": "object-%02d", "labels": {%s}}`,
			[]string{"a", "b"}[index/12], index, []string{``, `"tier": ""`, `"tier": "1"`, `"tier": "2"`}[index%4])
		const containers = `"containers": [{"name": "main", "image": "example"}]`
		items = append(items,
			fmt.Sprintf(`{"apiVersion": "v1", "kind": "Pod", %s, "spec": {"nodeName": %q, %s}}`, metadata, []string{"", "x", "y"}[index%3], containers),
			fmt.Sprintf(`{"apiVersion": "v1", "kind": "Event", %s, "involvedObject": {"namespace": %q, "name": "pod-%d"}}`, metadata, []string{"a", "b"}[index/12], index%3),
			fmt.Sprintf(`{"apiVersion": "example.com/v1", "kind": "Widget", %s %s}`, metadata, []string{``, `, "spec": {"size": 1}`, `, "spec": {"color": "red"}`}[index%3]))
	}
	return `{"apiVersion": "v1", "kind": "List", "items": [` + strings.Join(items, ",") + "]}"
}

// fetchedObjectsMetric counts the objects that a server has read from the store for lists.
const fetchedObjectsMetric = "apiserver_storage_list_fetched_objects_total"

// sumMetric adds the series of a metric for one resource.
func sumMetric(t *testing.T, server *kube.APIServer, name, resource string) int {
	metrics, err := server.Client.RESTClient().Get().AbsPath("/metrics").DoRaw(harness.NewContext(t))
	require.NoError(t, err)
	total := 0
	for _, match := range regexp.MustCompile(name+`{.*resource="`+resource+`".*} (\d+)`).FindAllSubmatch(metrics, -1) {
		count, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		total += count
	}
	return total
}

func TestHintedReadsEqualStockReads(t *testing.T) {
	_, stock, shared := startServerPair(t, 1)
	ctx, servers := harness.NewContext(t), []*kube.APIServer{stock, shared}
	pods, widgets := schema.GroupVersionResource{Version: "v1", Resource: "pods"}, schema.GroupVersionResource{Group: "example.com", Version: "v1", Resource: "widgets"}
	createObjects(t, stock, `{"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "metadata": {"name": "widgets.example.com"},
"spec": {"group": "example.com", "scope": "Namespaced", "names": {"plural": "widgets", "kind": "Widget"}, `+formatWidgetVersions(`"description": "Differs from v2.",`, "")+`}}`)
	waitForCount := func(fieldSelector string, expectedCount int) {
		for _, server := range servers {
			harness.WaitUntil(t, fmt.Sprintf("%d widgets match %q", expectedCount, fieldSelector), func() error {
				list, err := server.DynamicClient.Resource(widgets).List(ctx, metav1.ListOptions{FieldSelector: fieldSelector})
				if err == nil && len(list.Items) != expectedCount {
					return fmt.Errorf("%d match", len(list.Items))
				}
				return err
			})
		}
	}
	waitForCount("", 0)
	startVersion := listPods(t, stock, metav1.ListOptions{}).ResourceVersion
	createObjects(t, stock, formatSelectedObjects())

	for resource, fieldSelector := range map[schema.GroupVersionResource]string{pods: "spec.nodeName=x", widgets: "spec.color=red"} {
		for _, limit := range []int64{0, 500} {
			earlierCount := sumMetric(t, shared, fetchedObjectsMetric, resource.Resource)
			_, err := shared.DynamicClient.Resource(resource).List(ctx, metav1.ListOptions{FieldSelector: fieldSelector, LabelSelector: "tier=1", Limit: limit})
			require.NoError(t, err)
			require.Equal(t, 2, sumMetric(t, shared, fetchedObjectsMetric, resource.Resource)-earlierCount, "fetched %s", resource.Resource)
		}
	}

	// The stored widgets lack the new defaults.
	_, err := stock.DynamicClient.Resource(schema.GroupVersionResource{Group: "apiextensions.k8s.io", Version: "v1", Resource: "customresourcedefinitions"}).Patch(ctx,
		"widgets.example.com", types.MergePatchType, []byte(`{"spec": {`+formatWidgetVersions(`"default": {"color": "green"},`, `"default": "blue",`)+`}}`), metav1.PatchOptions{})
	require.NoError(t, err)
	waitForCount("spec.color=green", 8)
	widgetSelectors := []string{"spec.color=blue", "spec.color=green", "spec.color=", "spec.color!=", "spec.color!=blue", "spec.size=1"}
	for resource, fieldSelectors := range map[schema.GroupVersionResource][]string{
		pods: {"", "spec.nodeName=x", "spec.nodeName=", "spec.nodeName!=x,status.phase!=Failed", "spec.hostNetwork=false", "metadata.name=object-14"},
		{Group: "events.k8s.io", Version: "v1", Resource: "events"}: {"regarding.name=pod-1"},
		widgets: widgetSelectors, widgets.GroupResource().WithVersion("v2"): widgetSelectors,
	} {
		for _, fieldSelector := range fieldSelectors {
			for _, labelSelector := range []string{"", "tier", "!tier", "tier=", "tier in (1,2)", "tier!=1", "tier>1"} {
				compareReads(t, servers, resource, metav1.ListOptions{FieldSelector: fieldSelector, LabelSelector: labelSelector}, startVersion)
			}
		}
	}
}

// compareReads requires the first server's list from the second one, from pages of both, and from two kinds of watch.
func compareReads(t *testing.T, servers []*kube.APIServer, resource schema.GroupVersionResource, options metav1.ListOptions, startVersion string) {
	ctx, description := harness.NewContext(t), fmt.Sprintf("%s with %q and %q", resource, options.FieldSelector, options.LabelSelector)
	expected, err := servers[0].DynamicClient.Resource(resource).List(ctx, options)
	require.NoError(t, err, description)
	for _, limit := range []int64{0, 3} {
		pageOptions, items := options, expected.Items[:0:0]
		for index := 1; index == 1 || pageOptions.Continue != ""; index++ {
			pageOptions.Limit = limit
			page, err := servers[index%2].DynamicClient.Resource(resource).List(ctx, pageOptions)
			require.NoError(t, err, description)
			items, pageOptions.Continue = append(items, page.Items...), page.GetContinue()
		}
		require.Equal(t, expected.Items, items, description)
	}
	// The objects were created in the order of their keys.
	for _, options.ResourceVersion = range []string{"", startVersion} {
		watcher, err := servers[1].DynamicClient.Resource(resource).Watch(ctx, options)
		require.NoError(t, err, description)
		for _, item := range expected.Items {
			require.Equal(t, watch.Event{Type: watch.Added, Object: &item}, receiveEvent(t, watcher), description)
		}
		watcher.Stop()
	}
}
