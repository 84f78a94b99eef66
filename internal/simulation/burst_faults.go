package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func init() {
	registerFaults([]fault{{name: "burst of lists", inject: injectListBurst}})
}

// injectListBurst sends many lists through one gateway while one shard returns pages slowly, so that
// partial responses fill the gateway's list memory.
func injectListBurst(s *simulation, task *eventloop.Task) bool {
	p, slowShard := s.drawProcess(cluster.RoleGateway), s.drawDataShard().ID
	if p == nil {
		return false
	}
	defer s.network.addDelayRule(s.drawSkewedDuration(2*time.Second), func(_, _ domain.NodeID, message wire.Message) bool {
		request, isScan := message.(*wire.ScanRequest)
		return isScan && request.Shard == slowShard && request.Limit > 0
	})()
	for range maxOpenRequestCount - p.requestCount {
		s.clients.listPages(p, s.clients.drawList())
	}
	waitDuringFault(s, task)
	return true
}
