package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func TestImportAndAbortKeepTheRecordOfLeases(t *testing.T) {
	for name, test := range map[string]struct {
		finish    ingest.Request
		isTracked bool
	}{
		"import":                 {ingest.Request{Revision: 5000, HistoryFloor: 4000}, true},
		"import without history": {ingest.Request{Revision: 5000, HistoryFloor: ingest.ImportWithoutHistory}, true},
		"abort":                  {ingest.Request{}, true},
		"restore":                {ingest.Request{Revision: 1 << 40, HistoryFloor: -1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.waitUntilReady()
			c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
			test.finish.Operation, test.finish.ID = ingest.Finish, 1
			c.requireIngest(test.finish)
			require.Equal(t, test.isTracked, c.requireIngest(ingest.Request{Operation: ingest.Describe}).State.Leases.IsTracked)
		})
	}
}
