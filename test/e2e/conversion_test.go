package e2e

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// convertedDefinitionFormat takes the URL and the certificate of a conversion webhook.
const convertedDefinitionFormat = `{"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "metadata": {"name": "widgets.example.com"}, "spec": {
  "group": "example.com", "scope": "Cluster", "names": {"plural": "widgets", "kind": "Widget"},
  "versions": [{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object"}}},
    {"name": "v2", "served": true, "storage": false, "schema": {"openAPIV3Schema": {"type": "object"}}}],
  "conversion": {"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], "clientConfig": {"url": %q, "caBundle": %s}}}}}`

// labelWebhook gives each object in v2 the label "digit", with the last character of its name.
type labelWebhook struct {
	callCount    atomic.Int32
	isConcurrent atomic.Bool
}

func (w *labelWebhook) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer w.callCount.Add(-1)
	if w.callCount.Add(1) > 1 {
		w.isConcurrent.Store(true)
	}
	time.Sleep(time.Millisecond)
	var review struct {
		Request struct {
			UID, DesiredAPIVersion string
			Objects                []*unstructured.Unstructured
		}
	}
	_ = json.NewDecoder(request.Body).Decode(&review)
	for _, object := range review.Request.Objects {
		object.SetAPIVersion(review.Request.DesiredAPIVersion)
		object.SetLabels(map[string]string{"digit": object.GetName()[len(object.GetName())-1:]})
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(map[string]any{"apiVersion": "apiextensions.k8s.io/v1", "kind": "ConversionReview", "response": map[string]any{
		"uid": review.Request.UID, "result": metav1.Status{Status: metav1.StatusSuccess}, "convertedObjects": review.Request.Objects,
	}})
}

func TestSharedServerConvertsListsConcurrently(t *testing.T) {
	_, stock, shared := startServerPair(t, 1)
	webhook, ctx := &labelWebhook{}, harness.NewContext(t)
	webhookServer := httptest.NewTLSServer(webhook)
	t.Cleanup(webhookServer.Close)
	certificate, err := json.Marshal(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: webhookServer.Certificate().Raw}))
	require.NoError(t, err)
	createObjects(t, stock, fmt.Sprintf(convertedDefinitionFormat, webhookServer.URL, certificate))
	resource := schema.GroupVersionResource{Group: "example.com", Version: "v1", Resource: "widgets"}
	for _, server := range []*kube.APIServer{stock, shared} {
		harness.WaitUntil(t, "the server has the custom resource", func() error {
			_, err := server.DynamicClient.Resource(resource).List(ctx, metav1.ListOptions{})
			return err
		})
	}
	for index := range 200 {
		_, err := shared.DynamicClient.Resource(resource).Create(ctx, &unstructured.Unstructured{Object: map[string]any{
			"apiVersion": "example.com/v1", "kind": "Widget", "metadata": map[string]any{"name": fmt.Sprintf("widget-%03d", index)},
		}}, metav1.CreateOptions{})
		require.NoError(t, err)
	}
	resource.Version = "v2"
	listPages := func(server *kube.APIServer, options metav1.ListOptions) (pages []any) {
		for {
			page, err := server.DynamicClient.Resource(resource).List(ctx, options)
			require.NoError(t, err)
			if pages, options.Continue = append(pages, page.Items, page.GetRemainingItemCount()), page.GetContinue(); options.Continue == "" {
				return pages
			}
		}
	}
	for _, options := range []metav1.ListOptions{{}, {Limit: 150}, {LabelSelector: "digit=3"}, {LabelSelector: "digit=9", Limit: 7}, {LabelSelector: "digit!=0", Limit: 140}, {LabelSelector: "other", Limit: 500}} {
		expected := listPages(stock, options)
		webhook.isConcurrent.Store(false)
		require.Equal(t, expected, listPages(shared, options), "%+v", options)
		require.True(t, webhook.isConcurrent.Load(), "%+v", options)
	}
}
