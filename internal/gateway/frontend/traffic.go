package frontend

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// The size of a chunk or a batch of events is extrapolated from one random member, so that recording it
// takes constant time.

func getObjectBytes(kv *domain.KeyValue) int {
	valueBytes, _ := payload.GetDecodedLength(kv.Value) // An omitted value counts as empty.
	return len(kv.Key) + valueBytes
}

func (c *call) recordTraffic(now time.Duration, counts traffic.Counts) {
	c.frontend.diagnostics.traffic.RecordTraffic(now, c.trace.clientName, c.trace.key, counts)
}

func (c *listCall) recordChunk(keyValues []domain.KeyValue) {
	loop := c.frontend.dependencies.Loop
	now := loop.GetTime()
	if c.trace.firstChunkTime == 0 {
		c.trace.firstChunkTime = now
	}
	if count := len(keyValues); count > 0 {
		c.recordTraffic(now, traffic.Counts{Bytes: float64(count * getObjectBytes(&keyValues[loop.Random.IntN(count)]))})
	}
}

func (c *watchCall) recordEvents(responses []etcdwire.WatchResponse) {
	f := c.handler.frontend
	now := f.dependencies.Loop.GetTime()
	for index := range responses {
		response := &responses[index]
		count := len(response.Events)
		if count == 0 {
			continue
		}
		event := response.Events[f.dependencies.Loop.Random.IntN(count)]
		counts := traffic.Counts{Events: float64(count), Bytes: float64(count * event.GetSize(response.WithPrevious))}
		f.diagnostics.traffic.RecordTraffic(now, c.clientName, event.Current.Key, counts)
	}
}

// reportTraffic answers admin.MethodTop.
func (f *Frontend) reportTraffic(task *eventloop.Task) (response []byte) {
	loop, state := f.dependencies.Loop, f.getState()
	snapshot := f.diagnostics.traffic.TakeSnapshot(loop.GetTime())
	reply := admin.GatewayTraffic{Node: loop.ID, OtherGateways: map[domain.NodeID]string{}}
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleGateway) && node.ID != loop.ID {
			reply.OtherGateways[node.ID] = node.ClientAddress
		}
	}
	task.RunInBackground(func() {
		reply.Report = snapshot.CreateReport(state.GetLayout(), admin.GetResourceName)
		response = admin.EncodeResponse(reply, nil)
	})
	return response
}
