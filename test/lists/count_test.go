package lists

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestEveryPageHasAnExactCountAtEqualCost(t *testing.T) {
	const (
		pageCount, pageSize = 800, 100
		keyCount            = pageCount * pageSize
		namespaceCount      = 40
	)
	cluster := startSplitCluster(t, namespaceCount)
	ctx := harness.NewContext(t)
	clients := []*clientv3.Client{harness.NewClient(t, cluster.Endpoints[:1]), harness.NewClient(t, cluster.Endpoints[1:])}
	getKey := func(index int) string {
		return fmt.Sprintf("%spod-%06d", getNamespacePrefix(index*namespaceCount/keyCount), index)
	}
	putKeys(t, clients[0], keyCount, getKey, "value")

	var revision int64
	readPage := func(page int) {
		first := page * pageSize
		response, err := clients[page%2].Get(ctx, getKey(first),
			clientv3.WithRange(clientv3.GetPrefixRangeEnd(podsPrefix)), clientv3.WithLimit(pageSize), clientv3.WithRev(revision))
		require.NoError(t, err)
		if revision == 0 {
			revision = response.Header.Revision
		}
		require.EqualValues(t, keyCount-first, response.Count, "page %d", page)
		require.Equal(t, page < pageCount-1, response.More)
		require.Len(t, response.Kvs, pageSize)
		require.Equal(t, getKey(first+pageSize-1), string(response.Kvs[pageSize-1].Key))
	}
	for page := range pageCount {
		readPage(page)
		// The first change lies ahead of the list for half of its pages.
		_, err := clients[0].Delete(ctx, getKey(keyCount-1-page*pageSize))
		require.NoError(t, err)
		if page%2 == 0 {
			_, err = clients[1].Put(ctx, getKey(page*pageSize)+"-new", "value")
			require.NoError(t, err)
		}
	}
	current, err := clients[0].Get(ctx, podsPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, keyCount-pageCount/2, current.Count)

	// Counting by scanning would make the first page 800 times as expensive as the last. The
	// minimum of alternating runs does not depend on other load on the machine.
	var durations [2][]time.Duration
	for run := range 100 {
		start := time.Now()
		readPage(run % 2 * (pageCount - 1))
		durations[run%2] = append(durations[run%2], time.Since(start))
	}
	first, last := slices.Min(durations[0]), slices.Min(durations[1])
	t.Logf("first page %v, last page %v", first, last)
	require.Less(t, first, 8*last)
}
