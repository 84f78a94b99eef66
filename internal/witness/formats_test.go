package witness

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"coordinatorRecord":    wiretest.NewZero[coordinatorRecord],
		"legacyRecord":         wiretest.NewZero[legacyRecord],
		"legacyOverrideRecord": wiretest.NewZero[legacyOverrideRecord],
		"lsnList":              wiretest.NewZero[lsnList],
		"startHistory":         wiretest.NewZero[startHistory],
	})
}

func FuzzFormats(f *testing.F) {
	lsn, list := DurableLSN{Disk: 1, Incarnation: 2, Start: 3, Sequence: 4}, coordinatorList{CatalogVersion: 5, Nodes: []domain.NodeID{6}}
	for _, seed := range []codec.Coder{
		&query{Disk: 1, LSN: lsn, Coordinators: list}, &reply{LSNs: []DurableLSN{lsn}, legacyReplyFields: legacyReplyFields{StorageLists: emptyLegacyRecord.Lists}},
		&Report{LSN: lsn}, &lsnList{LSNs: []DurableLSN{lsn}}, &coordinatorRecord{ClusterID: 1, List: list},
	} {
		f.Add(codec.Append(nil, seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wiretest.CheckRoundTrip[query](t, data)
		wiretest.CheckRoundTrip[reply](t, data)
		wiretest.CheckRoundTrip[Report](t, data)
		wiretest.CheckRoundTrip[batchQuery](t, data)
		wiretest.CheckRoundTrip[relayReply](t, data)
		wiretest.CheckRoundTrip[legacyOverrideRecord](t, data)
		wiretest.CheckRoundTrip[lsnList](t, data)
		wiretest.CheckRoundTrip[coordinatorRecord](t, data)
	})
}
