package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func init() {
	registerFaults([]fault{{name: "burst of lists", inject: (*simulation).injectListBurst}})
}

// injectListBurst sends many lists through one gateway while one shard returns pages slowly, so that
// partial responses fill the gateway's list memory.
func (s *simulation) injectListBurst(task *eventloop.Task) bool {
	p, slowShard := s.drawProcess(cluster.RoleGateway), s.drawDataShard().ID
	if p == nil {
		return false
	}
	defer s.addDelayRule(s.drawSkewedDuration(2*time.Second), func(_, _ domain.NodeID, message wire.Message) bool {
		request, isScan := message.(*wire.ScanRequest)
		return isScan && request.Shard == slowShard && request.Limit > 0
	})()
	for range maxOpenRequestCount - p.requestCount {
		s.listPages(p, s.drawList())
	}
	s.waitDuringFault(task)
	return true
}
