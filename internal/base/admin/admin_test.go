package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

var layout = keyspace.Layout{Prefix: keyspace.DefaultPrefix}

func TestResolvePrefix(t *testing.T) {
	for target, expected := range map[Target]string{
		{Name: "events"}:                               "/registry/events/",
		{Name: "events.events.k8s.io"}:                 "/registry/events/",
		{Name: "Nodes"}:                                "/registry/minions/",
		{Name: "services"}:                             "/registry/services/specs/",
		{Name: "ingresses.networking.k8s.io"}:          "/registry/ingress/",
		{Name: "deployments.apps"}:                     "/registry/deployments/",
		{Name: "services.serving.knative.dev"}:         "/registry/serving.knative.dev/services/",
		{Name: "gateways.gateway.networking.k8s.io"}:   "/registry/gateway.networking.k8s.io/gateways/",
		{Name: "apiservices.apiregistration.k8s.io"}:   "/registry/apiregistration.k8s.io/apiservices/",
		{"leases.coordination.k8s.io", "kube-system"}:  "/registry/leases/kube-system/",
		{Name: "/registry/pods"}:                       "/registry/pods/",
		{Name: "/other/pods/", Namespace: "team-blue"}: "/other/pods/team-blue/",
	} {
		prefix, err := target.ResolvePrefix(layout)
		require.NoError(t, err)
		require.Equal(t, expected, prefix)
	}
	for _, target := range []Target{{}, {Name: "registry/pods"}, {Name: "pods.example"}, {Name: "/\xff"}, {"pods", "a/b"}} {
		_, err := target.ResolvePrefix(layout)
		require.Error(t, err, "%q", target)
	}
	require.Equal(t, "nodes", GetResourceName("minions"))
	require.Equal(t, "sandboxes.example.com", GetResourceName("example.com/sandboxes"))
}

func FuzzResolvePrefix(f *testing.F) {
	f.Add("sandboxes.example.com", "default")
	f.Add("/registry/pods", "")
	f.Fuzz(func(t *testing.T, name, namespace string) {
		if prefix, err := (Target{name, namespace}).ResolvePrefix(layout); err == nil {
			require.True(t, strings.HasSuffix(prefix, "/") && utf8.ValidString(keyspace.NewPrefixSpan(prefix).End), "%q", prefix)
		}
	})
}

func FuzzDecodePayload(f *testing.F) {
	f.Add([]byte(`{"version":1,"method":"status"}`))
	f.Add([]byte(`{"version":2,"body":{"nodes":[{}]},"error":"x"}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := DecodeRequest(payload); err == nil {
			require.Equal(t, Version, request.Version)
		}
		if err := DecodeResponse(payload, &Status{}); err != nil {
			require.NotEmpty(t, err.Error())
		}
	})
}

func TestClientRetriesOnlyWhileUnavailable(t *testing.T) {
	var callCount atomic.Int64
	unavailable := startGateway(t, func(Request) (any, error) { return nil, fmt.Errorf("%w: no leader", ErrUnavailable) })
	available := startGateway(t, func(request Request) (any, error) {
		if request.Method == MethodProgress {
			return Progress{}, nil
		}
		if callCount.Add(1); request.Method != MethodStatus {
			return nil, errors.New("unknown method")
		}
		return Status{ClusterID: "c1"}, nil
	})
	client, err := NewClient([]string{unavailable, available}, nil)
	require.NoError(t, err)
	defer client.Close()

	var status Status
	require.NoError(t, client.Call(t.Context(), MethodStatus, nil, &status))
	require.Equal(t, "c1", status.ClusterID)
	require.EqualError(t, client.Call(t.Context(), "other", nil, nil), "unknown method")
	require.EqualValues(t, 2, callCount.Load())

	isolated, err := NewClient([]string{unavailable}, nil)
	require.NoError(t, err)
	defer isolated.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, isolated.Call(ctx, MethodStatus, nil, nil), ErrUnavailable)
}

func TestCallWithInvalidUTF8IsRefused(t *testing.T) {
	for _, name := range []string{"/a\xff", "/a\\\xff", "/a\ufffd", `/a\ufffd`} {
		_, err := EncodeRequest(MethodMove, MoveRequest{Target: Target{Name: name}})
		require.Equal(t, utf8.ValidString(name), err == nil, "%q: %v", name, err)
	}
}
