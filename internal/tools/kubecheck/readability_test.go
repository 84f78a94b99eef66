package kubecheck

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

// valuesByName maps the part of a key after "/registry" to its value.
type valuesByName map[string]string

// checkTestReadability compares written with a cluster that returns one of live in each page.
func checkTestReadability(t *testing.T, written, unwritten, live valuesByName, backupClusterID uint64) error {
	var liveKeys []string
	for name := range live {
		liveKeys = append(liveKeys, "/registry"+name)
	}
	slices.Sort(liveKeys)
	state := cluster.State{ClusterID: 1, KeyPrefix: "/registry", Shards: []cluster.Shard{{ID: 1}}, Routing: keyspace.Table{{Shard: 1}}}
	c := clustertest.ConnectToFakeGateway(t, state, func(request *ingest.Request) (reply ingest.Reply, err error) {
		if index := slices.IndexFunc(liveKeys, request.Span.ContainsKey); index >= 0 {
			key := liveKeys[index]
			reply.KeyValues, reply.NextKey = []domain.KeyValue{{Key: key, Version: 1, Value: payload.Encode([]byte(live[key[len("/registry"):]]))}}, key+"\x00"
		}
		return reply, nil
	})
	newSet := func(groups ...valuesByName) *FormatSet {
		set := NewFormatSet(state.GetLayout())
		for _, values := range groups {
			for name, value := range values {
				set.AddObject(&domain.KeyValue{Key: "/registry" + name, Value: []byte(value)})
			}
		}
		return set
	}
	require.NoError(t, CheckReadability(t.Context(), c, &backup.File{Manifest: backup.Manifest{ClusterID: backupClusterID}}, newSet(written), newSet(written, unwritten), nil))
	return c.Checklist.CheckVerified(clustertest.SilentReporter{})
}

func TestReadabilityNeedsEvidenceFromLiveObjects(t *testing.T) {
	const (
		plain, former, current = `{"apiVersion":"v1","metadata":{}}`, "k8s:enc:aescbc:v1:former:x", "k8s:enc:aescbc:v1:current:x"
		beta, compressed       = `{"apiVersion":"batch/v1beta1","metadata":{}}`, "\x00k8s\x01"
		widget, definition     = "/a.b/widgets/x", definitionType + "widgets.a.b"
	)
	defineVersions := func(versions string) string {
		return fmt.Sprintf(`{"apiVersion":"apiextensions.k8s.io/v1beta1","metadata":{},"status":{"storedVersions":[%s]}}`, versions)
	}
	onlyV1, onlyV2, both := defineVersions(`"v1"`), defineVersions(`"v2"`), defineVersions(`"v1","v2"`)
	type values = valuesByName
	for name, test := range map[string]struct {
		written, unwritten, live values
		expected                 string
	}{
		"key on a later page":           {values{"/secrets/x": former}, nil, values{"/secrets/a": current, "/secrets/b": current, "/secrets/c": former}, ""},
		"key only in another type":      {values{"/secrets/x": former}, nil, values{"/secrets/a": current, "/configmaps/a": former}, "aescbc:v1:former"},
		"empty type with a shared key":  {values{"/secrets/x": former}, nil, values{"/configmaps/a": former}, ""},
		"empty type with an unseen key": {values{"/secrets/x": former}, nil, values{"/configmaps/a": plain}, "aescbc:v1:former"},
		"rotated KMS key":               {values{"/secrets/x": "k8s:enc:kms:v2:p:\x12\x011"}, nil, values{"/secrets/a": "k8s:enc:kms:v2:p:\x12\x012"}, `key ID "1"`},
		"unchanged encryption":          {values{"/pods/x": plain}, values{"/secrets/a": former}, values{"/secrets/a": former}, ""},
		"changed encryption":            {values{"/pods/x": plain}, nil, values{"/secrets/a": current}, "the encryption has changed"},
		"enabled compression":           {values{"/pods/x": plain}, nil, values{"/pods/a": compressed}, ""},
		"disabled compression":          {values{"/pods/x": compressed}, nil, values{"/pods/a": plain}, "are compressed"},
		"beta version in use":           {values{"/cronjobs/x": beta}, nil, values{"/cronjobs/a": plain, "/cronjobs/b": beta}, ""},
		"removed beta version":          {values{"/cronjobs/x": beta}, nil, values{"/cronjobs/a": plain}, "batch/v1beta1"},
		"stored custom version":         {values{widget: plain}, values{definition: onlyV1}, values{definition: both}, ""},
		"restored definition":           {values{widget: plain, definition: onlyV1}, nil, nil, ""},
		"deleted definition":            {values{widget: plain}, values{definition: onlyV1}, nil, "is absent"},
		"opaque custom object":          {values{widget: former}, values{definition: both}, values{definition: onlyV2, widget + "2": former}, `need version "v1"`},
		"definition of other versions":  {values{definition: onlyV2}, nil, values{definition: both, widget: plain}, `need version "v1"`},
	} {
		if err := checkTestReadability(t, test.written, test.unwritten, test.live, 1); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
	require.ErrorContains(t, checkTestReadability(t, values{"/secrets/x": former}, nil, values{"/secrets/a": former}, 2), "another cluster")
}
