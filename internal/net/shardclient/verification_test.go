package shardclient

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLoopVerifiesOnlyThePagesThatTheTransportHasNot(t *testing.T) {
	loop := &eventloop.Loop{Logger: slog.New(slog.DiscardHandler)}
	for isVerified, expectedStatus := range map[bool]wire.Status{false: wire.StatusAlteredValue, true: wire.StatusOK} {
		page := &wire.ScanReply{KeyValues: []domain.KeyValue{{Key: "key", Value: payload.EncodeWithChecksum("other key", []byte("value"))}}}
		page.IsVerified = isVerified
		RefuseAlteredReply(loop, 1, page)
		require.Equal(t, expectedStatus, page.Status)
	}
}
