package grpcserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

func TestEvictionSparesAReadingConnectionBesideStalledOnes(t *testing.T) {
	const stalledSize, readerSize = 512 << 10, 1 << 20
	w := newManualWorker(t, Options{MessageMemory: flowcontrol.NewBudget(64 << 20), StallTimeout: time.Minute})
	reader := newUnreadClient(t, w)
	require.True(t, reader.queueResponse(readerSize))
	addStalledClient := func() {
		reader.connection.recordTransfer()
		newUnreadClient(t, w).queueResponse(stalledSize)
	}
	for range 120 {
		addStalledClient()
	}
	assert.EqualValues(t, readerSize, reader.connection.budgets.getLargeResponseBytes(), "the response under way")
	reader.connection.releaseStreams()
	addStalledClient()
	assert.True(t, reader.queueResponse(readerSize), "the next response; slowReaderEndTime is %v", reader.connection.slowReaderEndTime)
}
