package isolation

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// heavyClient is a kind of large, slow, stuck or flooding client. Its calls may fail.
type heavyClient struct {
	name        string
	callerCount int
	// needsOwnConnection marks behavior that no user can cause on the connection of an API server.
	needsOwnConnection bool
	call               func(*caller)
}

// caller repeats one kind of call until ctx ends.
type caller struct {
	ctx        context.Context
	connection *grpc.ClientConn
	random     *rand.Rand
}

func (c *caller) drawSmallKey() []byte { return getKey(heavyPrefix, c.random.IntN(smallKeyCount)) }
func (c *caller) drawLargeKey() []byte { return getKey(largePrefix, c.random.IntN(largeKeyCount)) }

func (c *caller) sendRange(request *pb.RangeRequest) {
	_, _ = pb.NewKVClient(c.connection).Range(c.ctx, request)
}

func (c *caller) sendTxn(request *pb.TxnRequest) {
	_, _ = pb.NewKVClient(c.connection).Txn(c.ctx, request)
}

func (c *caller) sendPut(key, value []byte) {
	_, _ = pb.NewKVClient(c.connection).Put(c.ctx, &pb.PutRequest{Key: key, Value: value, PrevKv: c.random.IntN(2) == 0})
}

// receiveSlowly sends request, and then receives one response per interval.
func (c *caller) receiveSlowly(method string, request, response any, interval time.Duration) {
	stream, err := c.connection.NewStream(c.ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: method == pb.Watch_Watch_FullMethodName}, method)
	if err == nil {
		err = stream.SendMsg(request)
	}
	for err == nil {
		select {
		case <-time.After(interval):
		case <-c.ctx.Done():
		}
		err = stream.RecvMsg(response)
	}
}

var heavyClients = []heavyClient{
	{"small reads", 3000, false, func(c *caller) { c.sendRange(&pb.RangeRequest{Key: c.drawSmallKey()}) }},
	{"small writes", 3000, false, func(c *caller) { c.sendPut(c.drawSmallKey(), smallValue) }},
	{"large reads", 1000, false, func(c *caller) { c.sendRange(&pb.RangeRequest{Key: c.drawLargeKey()}) }},
	{"large writes", 100, false, func(c *caller) { c.sendPut(c.drawLargeKey(), largeValue) }},
	{"large duplicate creates", 1000, false, func(c *caller) { c.sendTxn(newUpdate(getKey(largePrefix, 0), 0, largeValue)) }},
	{"conflicts with large values", 1000, false, func(c *caller) { c.sendTxn(newUpdate(c.drawLargeKey(), 1, smallValue)) }},
	{"long keys", 50, false, func(c *caller) {
		c.sendRange(&pb.RangeRequest{Key: []byte(heavyPrefix + strings.Repeat("k", c.random.IntN(1<<20)))})
	}},
	{"lease grants", 500, false, func(c *caller) {
		_, _ = pb.NewLeaseClient(c.connection).LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: 60})
	}},
	{"pages and counts", 300, false, func(c *caller) {
		request := newListRequest(heavyPrefix)
		request.Key, request.Limit, request.CountOnly = c.drawSmallKey(), 500, c.random.IntN(2) == 0
		c.sendRange(request)
	}},
	{"unlimited lists", 8, false, func(c *caller) { c.sendRange(newListRequest(typePrefix)) }},
	{"slow streams", 50, false, func(c *caller) {
		c.receiveSlowly(pb.KV_RangeStream_FullMethodName, newListRequest(typePrefix), &pb.RangeStreamResponse{}, time.Second)
	}},
	{"stuck streams", 200, false, func(c *caller) {
		c.receiveSlowly(pb.KV_RangeStream_FullMethodName, newListRequest(largePrefix), &pb.RangeStreamResponse{}, time.Hour)
	}},
	{"unread pages", 200, true, func(c *caller) {
		request := newListRequest(heavyPrefix)
		request.Limit = 500
		c.receiveSlowly(pb.KV_Range_FullMethodName, request, &pb.RangeResponse{}, time.Hour)
	}},
	{"unread large values", 500, true, func(c *caller) {
		c.receiveSlowly(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: c.drawLargeKey()}, &pb.RangeResponse{}, time.Hour)
	}},
	{"slow replays", 20, true, func(c *caller) {
		c.receiveSlowly(pb.Watch_Watch_FullMethodName, newWatchRequest(c.drawSmallKey(), typePrefix, 1), &pb.WatchResponse{}, 100*time.Millisecond)
	}},
	{"stuck watches", 100, true, func(c *caller) {
		c.receiveSlowly(pb.Watch_Watch_FullMethodName, newWatchRequest([]byte(typePrefix), typePrefix, 0), &pb.WatchResponse{}, time.Hour)
	}},
	{"idle watches", 3000, true, func(c *caller) {
		key := c.drawSmallKey()
		c.receiveSlowly(pb.Watch_Watch_FullMethodName, newWatchRequest(key, string(key), 0), &pb.WatchResponse{}, 0)
	}},
}
