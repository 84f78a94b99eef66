package controller_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// dropMessagesWithText drops each message whose encoding contains text, and returns after the first.
func (c *testCluster) dropMessagesWithText(text string) {
	hasDropped := false
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		hasText := bytes.Contains(codec.Append(nil, message), []byte(text))
		hasDropped = hasDropped || hasText
		return !hasText
	}
	require.True(c.t, c.RunUntil(waitTimeout, func() bool { return hasDropped }), "no message contains %q", text)
}

// startPodMove starts a move of the Pods to the other of two shards.
func (c *testCluster) startPodMove() {
	source := c.getState().Routing.FindRoute(podKey).Shard
	c.runTask(func(task *eventloop.Task) {
		_, err := c.nodes[gatewayID].Catalog.Execute(task, catalogstate.StartMove{Span: keyspace.NewPrefixSpan("/registry/pods/"), Source: source, Destination: 3 - source})
		require.NoError(c.t, err)
	})
}

func TestIngestMayBeRetriedAfterAMoveThatStartsAndFinishesDuringItsBegin(t *testing.T) {
	c := startCluster(t, 2, 3)
	var results []error
	beginIngest := func(task *eventloop.Task) {
		_, err := c.nodes[gatewayID].NewIngestServer().Execute(task, &ingest.Request{Operation: ingest.Begin, ID: 1})
		results = append(results, err)
	}
	c.processes[gatewayID].Run(func() { c.nodes[gatewayID].Loop.StartTask(beginIngest) })
	c.dropMessagesWithText("BeginIngest")
	c.delayExports(time.Second)
	c.startPodMove()
	c.dropMessagesWithText("is unfinished")
	c.GetExtraDelay = nil
	c.waitUntil("the move has finished", func() bool { return len(c.getState().Moves) == 0 })
	require.Empty(t, results)

	c.Filter = nil
	c.waitUntil("the refusal has arrived", func() bool { return len(results) == 1 })
	require.ErrorContains(t, results[0], "is unfinished")
	require.ErrorIs(t, results[0], gateway.ErrUnavailable)
	c.runTask(beginIngest)
	require.NoError(t, results[1])
}
