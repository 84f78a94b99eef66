package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func TestIngestKeepsTheRecordOfLeases(t *testing.T) {
	for name, finish := range map[string]ingest.Request{
		"import":  {Revision: 5000, HistoryFloor: 4000},
		"abort":   {},
		"restore": {Revision: 1 << 40, HistoryFloor: -1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.waitUntilReady()
			c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
			finish.Operation, finish.ID = ingest.Finish, 1
			c.requireIngest(finish)
			require.True(t, c.requireIngest(ingest.Request{Operation: ingest.Describe}).State.Leases.IsTracked)
		})
	}
}
