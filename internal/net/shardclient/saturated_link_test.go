package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestConcurrentScansFinishOnASaturatedLink(t *testing.T) {
	t.Run("full pages", func(t *testing.T) { checkScansOnSaturatedLink(t, 500) })
	t.Run("few large objects", func(t *testing.T) { checkScansOnSaturatedLink(t, wire.MaxSmallLimit) })
}

func checkScansOnSaturatedLink(t *testing.T, limit int64) {
	const scanCount, transferTime = 60, 250 * time.Millisecond
	s, successCount := startSharedLink(t), 0
	var idleTime time.Duration
	s.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isPage := message.(*wire.ScanReply); !isPage {
			return 0
		}
		idleTime = max(idleTime, s.GetTime()) + transferTime
		return idleTime - s.GetTime()
	}
	s.gateway.Run(func() {
		for range scanCount {
			s.gateway.Loop.StartTask(func(task *eventloop.Task) {
				if reply, _ := s.client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: limit, MaxBytes: pageBytes}); reply.Status == wire.StatusOK {
					successCount++
				}
			})
		}
	})
	s.RunUntil(2*scanCount*transferTime, func() bool { return successCount == scanCount })
	require.Equal(t, scanCount, successCount)
	require.Less(t, idleTime, 3*scanCount*transferTime/2, "retries have occupied the link")
}
