package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func TestIngestMayBeRetriedWhileTheMajorityNeedsAFullNode(t *testing.T) {
	c := startCluster(t, 1, 3)
	executeRequest := func(request ingest.Request) (err error) {
		c.runTask(func(task *eventloop.Task) { _, err = c.nodes[gatewayID].NewIngestServer().Execute(task, &request) })
		return err
	}
	require.NoError(t, executeRequest(ingest.Request{Operation: ingest.Begin, ID: 1}))
	c.setFreeSpace(15, 5)
	c.stopNode(6)
	c.RunFor(5 * time.Second)
	version := domain.KeyValue{Key: podKey, Value: payload.Encode([]byte("value")), CreateRevision: 2, ModRevision: 2, Version: 1}
	store := ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: []domain.KeyValue{version}}
	err := executeRequest(store)
	require.ErrorContains(t, err, "nearly full")
	require.ErrorIs(t, err, gateway.ErrUnavailable)
	c.startNode(6)
	c.waitUntil("the batch is stored", func() bool { return executeRequest(store) == nil })
}
