package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// countingEtcd answers ranges over keys, and counts the work that etcd's index would do.
type countingEtcd struct {
	keys                       []string
	value                      []byte
	compactRevision            int64
	requestCount, visitedCount int
	maxRangeKeyCount           int
}

func (e *countingEtcd) getRange(_ context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	request := clientv3.OpGet(key, options...)
	if request.Rev() < e.compactRevision {
		return nil, etcdclient.ErrSourceCompacted
	}
	start, _ := slices.BinarySearch(e.keys, key)
	end := len(e.keys)
	if bound := string(request.RangeBytes()); bound != "\x00" {
		end, _ = slices.BinarySearch(e.keys, bound)
	}
	e.requestCount++
	e.visitedCount += end - start
	e.maxRangeKeyCount = max(e.maxRangeKeyCount, end-start)
	response := &clientv3.GetResponse{Count: int64(end - start), More: int64(end-start) > request.Limit()}
	for _, key := range e.keys[start:min(end, start+int(request.Limit()))] {
		response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte(key), Value: e.value})
	}
	return response, nil
}

func newCountingEtcd(keyCount, pageKeyCount int, createKey func(int) string) *countingEtcd {
	source := &countingEtcd{value: make([]byte, etcdPageBytes/pageKeyCount)}
	for index := range keyCount {
		source.keys = append(source.keys, createKey(index))
	}
	slices.Sort(source.keys)
	source.keys = slices.Compact(source.keys)
	return source
}

func requireKeys(t *testing.T, source paging.Pages) (keys []string) {
	for page, err := range source {
		require.NoError(t, err)
		for _, object := range page {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// Pages without an upper bound visit each key 150 times here.
func TestEtcdScanVisitsEachKeyFewTimes(t *testing.T) {
	const keyCount, pageKeyCount = 150_000, 500
	random, types := rand.New(rand.NewPCG(1, 2)), []string{"events", "example.com/sandboxes", "leases", "pods"}
	for _, test := range []struct {
		name      string
		createKey func(int) string
	}{
		{"sequential names", func(index int) string { return fmt.Sprintf("/registry/pods/default/pod-%d", index) }},
		{"small namespaces", func(index int) string { return fmt.Sprintf("/registry/pods/ns-%06d/pod-%d", index/3, index) }},
		{"skewed namespaces", func(index int) string {
			return fmt.Sprintf("/registry/%s/ns-%d/web-%08x", types[index%len(types)], random.IntN(1+random.IntN(1+random.IntN(200))), random.Uint32())
		}},
		{"extreme bytes", func(int) (key string) {
			for range 1 + random.IntN(30) {
				key += []string{"\x00", "\x01", "\xfe", "\xff"}[random.IntN(4)]
			}
			return key
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			source := newCountingEtcd(keyCount, pageKeyCount, test.createKey)
			first := newEtcdScan(source.getRange, "/registry", false)
			require.True(t, slices.Equal(source.keys, requireKeys(t, first.readLatestPages(t.Context()))))
			t.Logf("%.1f visits per key, %d requests", float64(source.visitedCount)/float64(len(source.keys)), source.requestCount)
			require.Less(t, source.visitedCount, 20*len(source.keys))
			require.Less(t, source.requestCount, 20*keyCount/pageKeyCount)
			source.visitedCount, source.requestCount = 0, 0
			require.True(t, slices.Equal(source.keys, requireKeys(t, first.newFollowingScan(false).readLatestPages(t.Context()))))
			require.InDelta(t, len(source.keys), source.visitedCount, sampleInterval)
			require.Less(t, source.requestCount, 3*keyCount/pageKeyCount)
		})
	}
}

func TestFollowingScanAdaptsToOtherKeys(t *testing.T) {
	source := newCountingEtcd(5000, 500, func(index int) string { return fmt.Sprint("/registry/pods/old/", index) })
	first := newEtcdScan(source.getRange, "/registry", false)
	requireKeys(t, first.readLatestPages(t.Context()))
	*source = *newCountingEtcd(150_000, 500, func(index int) string { return fmt.Sprint("/registry/pods/old/3-", index) })
	require.True(t, slices.Equal(source.keys, requireKeys(t, first.newFollowingScan(false).readLatestPages(t.Context()))))
	require.Less(t, source.visitedCount, 20*len(source.keys))
}

func TestEtcdScanCountsTypesSeparately(t *testing.T) {
	types := []string{"events", "leases", "pods"}
	source := newCountingEtcd(300, 100, func(index int) string { return fmt.Sprintf("/registry/%s/%d", types[index%len(types)], index) })
	require.Equal(t, source.keys, requireKeys(t, newEtcdScan(source.getRange, "/registry", false).readLatestPages(t.Context())))
	require.Equal(t, 100, source.maxRangeKeyCount)
}

func TestEtcdScanContinuesAfterCompaction(t *testing.T) {
	source := newCountingEtcd(1000, 100, func(index int) string { return fmt.Sprint("/other/", index) })
	scan := newEtcdScan(source.getRange, "/registry", false)
	keys := requireKeys(t, scan.readSection(t.Context(), 1, 0))
	require.True(t, scan.hasPassedKey(keys[len(keys)-1]))
	require.False(t, scan.hasPassedKey(source.keys[len(keys)]))
	source.compactRevision = 2
	require.Empty(t, requireKeys(t, scan.readSection(t.Context(), 1, time.Hour)))
	require.Equal(t, source.keys, append(keys, requireKeys(t, scan.readSection(t.Context(), 2, time.Hour))...))
	require.True(t, scan.isFinished())
}

func TestEtcdScanShrinksItsPagesAfterATimeout(t *testing.T) {
	source, timeoutCount := newCountingEtcd(300, 256, func(index int) string { return fmt.Sprint("/registry/pods/", index) }), 0
	getRange := func(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
		response, err := source.getRange(ctx, key, options...)
		if len(response.Kvs)*len(source.value) > 10<<20 {
			timeoutCount++
			return nil, fmt.Errorf("etcd: %w", context.DeadlineExceeded)
		}
		return response, err
	}
	scan := newEtcdScan(getRange, "/registry", false)
	require.Equal(t, source.keys, requireKeys(t, scan.readLatestPages(t.Context())))
	require.Equal(t, source.keys, requireKeys(t, scan.newFollowingScan(false).readLatestPages(t.Context())))
	require.Equal(t, 1, timeoutCount)
}
