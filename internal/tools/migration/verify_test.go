package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

func TestComparisonFindsEveryKindOfDifference(t *testing.T) {
	a := domain.KeyValue{Key: "a", Value: []byte("1"), CreateRevision: 1, ModRevision: 2, Version: 2}
	b := domain.KeyValue{Key: "b", CreateRevision: 3, ModRevision: 3, Version: 1, Lease: 5, Deadline: time.Second}
	scan := &etcdScan{}
	compare := func(stored ...domain.KeyValue) error {
		_, err := compareSnapshots(clustertest.ListPages(2, a, b), clustertest.ListPages(1, stored...), scan, clustertest.SilentReporter{})
		return err
	}
	require.NoError(t, compare(a, b))
	require.ErrorContains(t, compare(a), `"b" is in etcd but not`)
	require.ErrorContains(t, compare(b), `"a" is in etcd but not`)
	require.ErrorContains(t, compare(a, domain.KeyValue{Key: "aa"}, b), `"aa" is in kshard but not`)
	require.ErrorContains(t, compare(a, b, domain.KeyValue{Key: "c"}), `"c" is in kshard but not`)
	for _, change := range []func(*domain.KeyValue){
		func(kv *domain.KeyValue) { kv.Value = []byte("2") }, func(kv *domain.KeyValue) { kv.CreateRevision-- },
		func(kv *domain.KeyValue) { kv.ModRevision++ }, func(kv *domain.KeyValue) { kv.Version++ },
		func(kv *domain.KeyValue) { kv.Lease++ }, func(kv *domain.KeyValue) { kv.Deadline = 0 },
	} {
		changed := b
		change(&changed)
		require.ErrorContains(t, compare(a, changed), `key "b" has`)
	}
	scan.nextKey = "d"
	require.ErrorContains(t, compare(a, b, domain.KeyValue{Key: "c"}), `"c" is in kshard but not`)
	require.NoError(t, compare(a, b, domain.KeyValue{Key: "d"}), "the key belongs to the next section")
}

func TestMissingRevisionOfSourceIsDetected(t *testing.T) {
	changes := []domain.KeyValue{{ModRevision: 5}, {ModRevision: 6}, {ModRevision: 6}, {ModRevision: 8}}
	revision, err := findLastRevision(4, changes[:3])
	require.NoError(t, err)
	require.EqualValues(t, 6, revision)
	_, err = findLastRevision(4, changes)
	require.ErrorContains(t, err, "revision 8 after revision 6")
	_, err = findLastRevision(3, changes)
	require.ErrorContains(t, err, "revision 5 after revision 3")
}
