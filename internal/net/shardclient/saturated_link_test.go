package shardclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestKnownIssueConcurrentScansFailOnASaturatedLink(t *testing.T) {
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
				if reply, _ := s.client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: 500, MaxBytes: pageBytes}); reply.Status == wire.StatusOK {
					successCount++
				}
			})
		}
	})
	var violation error
	if !s.RunUntil(2*scanCount*transferTime, func() bool { return successCount == scanCount }) {
		violation = fmt.Errorf("%d of %d scans succeeded in twice their transfer time", successCount, scanCount)
	}
	knownissue.ExpectFailure(t, violation, "in twice their transfer time")
}
