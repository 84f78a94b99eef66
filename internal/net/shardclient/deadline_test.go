package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestUnansweredWriteEndsAtTheRequestTimeout(t *testing.T) {
	w := startWrite(t)
	w.RunFor(RequestTimeout - time.Millisecond)
	require.Empty(t, w.results)
	w.RunFor(200 * time.Millisecond)
	require.Equal(t, []wire.Status{wire.StatusUnavailable}, w.results)
}
