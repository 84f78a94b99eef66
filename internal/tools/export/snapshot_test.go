package export

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

func TestSnapshotSectionsKeepTheKeyOrderAndEndAtAnError(t *testing.T) {
	var keys []string
	for index := range 300 {
		keys = append(keys, fmt.Sprintf("%03d", index))
	}
	missing := keyspace.Span{Start: "100", End: "120"}
	for _, failingOperation := range []ingest.Operation{0, ingest.FindSplit, ingest.ReadPage} {
		c := clustertest.ConnectToFakeGateway(t, cluster.State{ClusterID: 1, Routing: keyspace.Table{{Shard: 1}}}, func(request *ingest.Request) (reply ingest.Reply, err error) {
			time.Sleep(rand.N(time.Millisecond))
			if request.Operation == failingOperation && request.Span.Start >= "200" {
				return reply, errors.New("injected failure")
			}
			remaining, count := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !request.Span.ContainsKey(key) }), 3
			if request.Operation == ingest.FindSplit {
				count = 10
			}
			if len(remaining) > count {
				remaining, reply.NextKey = remaining[:count], remaining[count]
			}
			for _, key := range remaining {
				reply.KeyValues = append(reply.KeyValues, domain.KeyValue{Key: key, Value: payload.EncodeWithChecksum(key, nil), Version: 1})
			}
			return reply, nil
		})
		c.State.FormatVersion = codec.Version6
		var actual []string
		var lastErr error
		for page, err := range ReadSnapshot(t.Context(), c, backup.Manifest{Revision: 1, MissingSpans: []keyspace.Span{missing}}, time.Now(), 0) {
			require.NoError(t, lastErr)
			lastErr = err
			for _, object := range page {
				actual = append(actual, object.Key)
			}
		}
		expected := slices.DeleteFunc(slices.Clone(keys), missing.ContainsKey)
		if failingOperation != 0 {
			require.ErrorContains(t, lastErr, "injected failure")
			expected = expected[:slices.Index(expected, "200")]
		} else {
			require.NoError(t, lastErr)
		}
		require.Equal(t, expected, actual)
	}
}
