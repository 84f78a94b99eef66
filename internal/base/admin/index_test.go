package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestResolveIndex(t *testing.T) {
	layout := keyspace.Layout{Prefix: "/registry"}
	for request, expected := range map[IndexRequest]domain.Index{
		{Resource: "pods", Label: "app.kubernetes.io/name"}:      {Prefix: "/registry/pods/", IsLabel: true, Name: "app.kubernetes.io/name"},
		{Resource: "/registry/pods", Field: "status.phase"}:      {Prefix: "/registry/pods/", Name: "status.phase"},
		{Resource: "nodes", Field: "spec.unschedulable"}:         {Prefix: "/registry/minions/", Name: "spec.unschedulable"},
		{Resource: "services", Label: "app"}:                     {Prefix: "/registry/services/specs/", IsLabel: true, Name: "app"},
		{Resource: "sandboxes.example.com", Field: "spec.owner"}: {Prefix: "/registry/example.com/sandboxes/", Name: "spec.owner"},
	} {
		index, err := request.ResolveIndex(layout)
		require.NoError(t, err)
		require.Equal(t, expected, index)
	}
	for request, expectedMessage := range map[IndexRequest]string{
		{Resource: "pods"}: "either --label or --field",
		{Resource: "pods", Label: "app", Field: "status.phase"}:    "either --label or --field",
		{Resource: "pods!", Label: "app"}:                          "neither a key prefix",
		{Resource: "/registry", Label: "app"}:                      "not the prefix of one type",
		{Resource: "/registry/pods/default", Label: "app"}:         "not the prefix of one type",
		{Resource: "/other/pods", Label: "app"}:                    "not the prefix of one type",
		{Resource: "pods", Label: "app=web"}:                       "not the key of a label",
		{Resource: "pods", Label: strings.Repeat("a", 320) + "/a"}: "the limit is 317",
		{Resource: "pods", Field: "spec.priority"}:                 "cannot read the field",
		{Resource: "sandboxes.example.com", Field: ".spec.owner"}:  "cannot read the field",
	} {
		_, err := request.ResolveIndex(layout)
		require.ErrorContains(t, err, expectedMessage, "%+v", request)
	}
}
