package shardclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	wideShardCount = 200
	wideGatewayID  = 1000
)

// wideCluster is a client of many scripted shards. Node N leads shard N, and node wideShardCount+N follows it.
type wideCluster struct {
	*world.World
	gateway                              *world.Node
	client                               *Client
	readCount, probeCount, transferCount int
}

func getWideKey(shard int) string { return fmt.Sprintf("%03d/", shard) }

func startWideCluster(t *testing.T) *wideCluster {
	c := &wideCluster{World: world.New(1)}
	t.Cleanup(c.Close)
	state := &cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}}
	for number := 1; number <= wideShardCount; number++ {
		shard, leader := cluster.Shard{ID: domain.ShardID(number)}, domain.NodeID(number)
		for _, node := range []domain.NodeID{leader, leader + wideShardCount} {
			shard.Replicas = append(shard.Replicas, cluster.Replica{ID: domain.NewReplicaID(1, node)})
			c.startReplica(c.StartNode(node).Loop, wire.Header{Leader: leader, Term: 1})
		}
		state.Shards = append(state.Shards, shard)
		state.Routing = state.Routing.Assign(keyspace.NewPrefixSpan(getWideKey(number)), shard.ID)
	}
	view := cluster.NewView()
	view.Publish(state)
	c.gateway = c.StartNode(wideGatewayID)
	c.gateway.Run(func() {
		health.StartProber(c.gateway.Loop, view)
		c.client = New(c.gateway.Loop, view, nil)
	})
	c.readAllShards(1)
	c.readCount, c.probeCount = 0, 0
	return c
}

func (c *wideCluster) startReplica(loop *eventloop.Loop, header wire.Header) {
	eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ReadRequest) {
		loop.Reply(caller, &wire.ReadReply{Header: header})
	})
	eventloop.Handle(loop, func(eventloop.Caller, *wire.TransferRequest) { c.transferCount++ })
	eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.LeaderRequest) {
		var delay time.Duration
		if c.probeCount++; loop.ID != header.Leader && request.MinTerm > header.Term {
			delay = wire.LeaderWaitTimeout
		}
		loop.RunAfter(delay, func() { loop.Reply(caller, &wire.Refusal{Header: header}) })
	})
}

// readAllShards reads from each shard roundCount times, a second apart.
func (c *wideCluster) readAllShards(roundCount int) {
	for index := range roundCount * wideShardCount {
		c.gateway.Run(func() {
			c.client.Read(getWideKey(1+index%wideShardCount), func(reply *wire.ReadReply) {
				if reply.Status == wire.StatusOK {
					c.readCount++
				}
			})
		})
		c.RunFor(time.Second / wideShardCount)
	}
}

// delayReplies delays the messages from each node to the client.
func (c *wideCluster) delayReplies(getDelay func(domain.NodeID) time.Duration) {
	c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
		if to != wideGatewayID {
			return 0
		}
		return getDelay(from)
	}
}

func TestClientWithASlowLinkSendsFewProbes(t *testing.T) {
	const roundCount = 10
	c := startWideCluster(t)
	c.delayReplies(func(domain.NodeID) time.Duration { return 400 * time.Millisecond })
	pingCount := 0
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		if _, isRequest := message.(wire.ShardRequest); !isRequest && from == wideGatewayID {
			pingCount++
		}
		return true
	}
	c.readAllShards(roundCount)
	c.RunFor(2 * time.Second)
	require.Equal(t, roundCount*wideShardCount, c.readCount)
	require.Less(t, c.probeCount+pingCount, c.readCount/3)
	t.Logf("%d probes and %d pings", c.probeCount, pingCount)

	// The pings end once each link has been measured.
	c.readAllShards(2 * roundCount)
	require.Less(t, c.probeCount+pingCount, c.readCount/3)
}

// Slow leaders answer pings at once, whereas a slow network delays those too.
func TestFollowerRelaysRequestsToALeaderBehindACutLink(t *testing.T) {
	for name, isDelayed := range map[string]func(wire.Message) bool{
		"fast cluster": func(wire.Message) bool { return false },
		"slow shards":  func(message wire.Message) bool { return message.GetKind() == (*wire.ReadReply)(nil).GetKind() },
		"slow network": func(wire.Message) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			const slowShardCount, roundCount = 40, 5
			c := startWideCluster(t)
			c.GetExtraDelay = func(from, _ domain.NodeID, message wire.Message) time.Duration {
				if isDelayed(message) && from > 1 && from <= 1+slowShardCount {
					return 450 * time.Millisecond
				}
				return 0
			}
			c.readAllShards(roundCount)
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != 1 || to != wideGatewayID }
			c.readAllShards(1)
			require.Equal(t, (roundCount+1)*wideShardCount, c.readCount)
			require.Zero(t, c.transferCount)
		})
	}
}

func TestSilentLeaderCostsFewProbes(t *testing.T) {
	c := startWideCluster(t)
	c.Filter = func(from, _ domain.NodeID, _ wire.Message) bool { return from != 1 }
	c.readAllShards(1)
	require.LessOrEqual(t, c.probeCount, 4)
}

func TestOutageDoesNotDelayTheRetryOfALostScan(t *testing.T) {
	c := startWideCluster(t)
	isCut, scanCount := true, 0
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isScan := message.(*wire.ScanRequest)
		if isScan && !isCut {
			scanCount++
		}
		return !isCut && !isScan
	}
	c.gateway.Run(func() {
		c.gateway.Loop.StartTask(func(task *eventloop.Task) {
			c.client.Scan(task, wire.ScanRequest{Span: keyspace.NewPrefixSpan(getWideKey(1))})
		})
	})
	c.RunFor(5 * time.Second)
	isCut = false
	require.True(t, c.RunUntil(RequestTimeout, func() bool { return scanCount > 0 }))
	c.RunFor(100 * time.Millisecond)
	scanCount = 0
	require.True(t, c.RunUntil(2*time.Second, func() bool { return scanCount > 0 }))
}
