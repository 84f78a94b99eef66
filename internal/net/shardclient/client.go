// Package shardclient sends requests to the shards that own their keys. It tracks leaders, follows
// moves, and retries so that a write applies at most once and a definite answer is always true.
//
// A Client belongs to the node's event loop.
package shardclient

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// RequestTimeout bounds the retries of one request. It is below kube-apiserver's 34 s deadline.
	RequestTimeout = 20 * time.Second
	// maxReplyTimeout bounds the waits that follow from the latency of other requests.
	maxReplyTimeout = 4 * time.Second
)

// Client routes the requests of one node.
type Client struct {
	loop             *eventloop.Loop
	view             *cluster.View
	getKnownRevision func() domain.Revision
	// readRequest is reused, since sending encodes it at once.
	readRequest wire.ReadRequest
	lastRequest domain.RequestID
	shards      map[domain.ShardID]*shardState
	// wakes is broadcast when the routing or a leader changes.
	wakes eventloop.Signal
	bulk  *bulkWindow
	// commitTime, for outage_format6.go, is the time of the last successful write on any shard.
	commitTime time.Duration
	// suspended holds the operations that wait for a range deletion. It has had some since suspensionTime.
	suspended       []*operation
	suspensionTime  time.Duration
	suspensionTimer *eventloop.Timer
	// lastLargeWrite is the large write with the latest reply.
	lastLargeWrite answeredWrite
	// answeredSendTimes holds the send time of the large write with the latest reply, for each next hop.
	answeredSendTimes map[domain.NodeID]time.Duration
	// Until stalledNodeExpiry, only the shards of stalledNode search for a leader early.
	stalledNode       domain.NodeID
	stalledNodeExpiry time.Duration
}

// GetLargeValueBytes returns the size of the large values in the unfinished operations.
func (c *Client) GetLargeValueBytes() (byteCount int64) {
	for _, shard := range c.shards {
		byteCount += int64(shard.largeBytes)
	}
	return byteCount
}

// New returns a client. getKnownRevision returns a recent revision that the sequencer has issued;
// a retried write can be resolved only while the history above that revision is retained.
func New(loop *eventloop.Loop, view *cluster.View, getKnownRevision func() domain.Revision) *Client {
	c := &Client{
		loop: loop, view: view, getKnownRevision: getKnownRevision, bulk: newBulkWindow(loop),
		lastRequest: domain.RequestID{Session: loop.Random.Uint64() | 1},
		shards:      map[domain.ShardID]*shardState{}, answeredSendTimes: map[domain.NodeID]time.Duration{},
	}
	view.AddListener(func(*cluster.State) {
		for _, id := range slices.Sorted(maps.Keys(c.shards)) {
			c.shards[id].rerouteOperations()
		}
		c.resumeOperations()
		c.wakes.Broadcast()
	})
	return c
}
