package failover

import (
	"context"
	"errors"
	"strings"
	"sync"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/resolver"
)

// maxExtraCallCount is the number of open calls by which a gateway may exceed the others before it gets no more. It
// bounds the calls that a gateway takes between the start of a pause and its detection, each of which holds a seat.
const maxExtraCallCount = 16

var errReadMoved = errors.New("the gateway of the read stopped responding")

type cancelReadKey struct{}

// RepeatRead calls read again if its gateway is disconnected meanwhile. read must not write.
func RepeatRead(ctx context.Context, read func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithCancelCause(ctx)
		err := read(context.WithValue(attemptContext, cancelReadKey{}, cancel))
		if cancel(nil); err == nil || !errors.Is(context.Cause(attemptContext), errReadMoved) {
			return err
		}
	}
}

// balancerBuilder decorates round_robin, which clientv3 selects by name.
type balancerBuilder struct {
	balancer.Builder
	monitor *monitor
}

func (b balancerBuilder) Build(client balancer.ClientConn, options balancer.BuildOptions) balancer.Balancer {
	return b.Builder.Build(&balancedClient{ClientConn: client, monitor: b.monitor}, options)
}

type balancedClient struct {
	balancer.ClientConn
	monitor *monitor
	// gateways maps each balancer.SubConn of a monitored address to its *gateway.
	gateways sync.Map
}

func (c *balancedClient) NewSubConn(addresses []resolver.Address, options balancer.NewSubConnOptions) (balancer.SubConn, error) {
	subConn, err := c.ClientConn.NewSubConn(addresses, options) //nolint:staticcheck // It forwards the call of round_robin.
	if err == nil && c.monitor.gateways[addresses[0].Addr] != nil {
		c.gateways.Store(subConn, c.monitor.gateways[addresses[0].Addr])
	}
	return subConn, err
}

func (c *balancedClient) UpdateState(state balancer.State) {
	state.Picker = picker{state.Picker, c}
	c.ClientConn.UpdateState(state)
}

type picker struct {
	roundRobin balancer.Picker
	client     *balancedClient
}

// Pick takes the next connection whose gateway is responsive and keeps up, or else the best one that it has seen.
func (p picker) Pick(call balancer.PickInfo) (best balancer.PickResult, _ error) {
	var chosen *gateway
	// Concurrent calls share the position of round_robin, so one pass may miss a connection.
	for range 4 * max(len(p.client.monitor.gateways), 1) {
		result, err := p.roundRobin.Pick(call)
		found, isMonitored := p.client.gateways.Load(result.SubConn)
		if err != nil || !isMonitored {
			return result, err
		}
		if g := found.(*gateway); chosen == nil || g.getCost() < chosen.getCost() {
			best, chosen = result, g
		}
		if p.client.monitor.isAcceptable(chosen) {
			break
		}
	}
	if strings.HasPrefix(call.FullMethodName, "/etcdserverpb.KV/") {
		best.Done = chosen.trackCall(call.Ctx)
	}
	return best, nil
}

func (g *gateway) getCost() int64 {
	const avoidanceCost = 1 << 40
	if g.isAvoided.Load() {
		return avoidanceCost
	}
	return g.openCallCount.Load()
}

func (m *monitor) isAcceptable(candidate *gateway) bool {
	for _, g := range m.gateways {
		if candidate.getCost() > g.getCost()+maxExtraCallCount {
			return false
		}
	}
	return true
}

func (g *gateway) trackCall(ctx context.Context) (finishCall func(balancer.DoneInfo)) {
	g.openCallCount.Add(1)
	cancel, isRead := ctx.Value(cancelReadKey{}).(context.CancelCauseFunc)
	reads := *g.reads.Load()
	if !isRead || reads.Err() != nil {
		return func(balancer.DoneInfo) { g.openCallCount.Add(-1) }
	}
	stop := context.AfterFunc(reads, func() { cancel(errReadMoved) })
	return func(balancer.DoneInfo) {
		g.openCallCount.Add(-1)
		stop()
	}
}
