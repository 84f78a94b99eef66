// Package transfer is the client's side of backup, restore and import. It moves objects between a
// kshard cluster, a backup file and etcd.
//
// Within this package a domain.KeyValue has its value as clients see it and its remaining TTL as
// Deadline. Only Cluster converts to and from the stored form.
//
// A Cluster or an Etcd owns its connections, which the goroutines of an operation share. No event loop is
// involved.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

const (
	// maxCallCount is the number of concurrent calls to a cluster. A copy into a cluster has two for each shard, up to maxCopyCallCount.
	maxCallCount, maxCopyCallCount = 8, 32
	// outageTimeout is the least time for which a call is retried once the work has started.
	outageTimeout = 2 * time.Minute
)

// Cluster is a connection to the gateways of a kshard cluster. It is safe for concurrent use.
type Cluster struct {
	// Checklist may be replaced before the first operation.
	Checklist *Checklist
	// state and revision are as of Connect, which had them at revisionTime.
	revisionTime time.Time
	state        *cluster.State
	revision     domain.Revision
	gateways     *admin.Client
	// callSlots limits the concurrent calls through gateways.
	callSlots chan struct{}
	timeout   time.Duration
	// client uses the etcd API of the same gateways.
	client *Etcd
}

// Connect reads the cluster's metadata through gateways, retrying for timeout.
func Connect(ctx context.Context, gateways *admin.Client, timeout time.Duration) (*Cluster, error) {
	etcdClient, connection := clientv3.NewCtxClient(ctx), gateways.GetEtcdConnection()
	etcdClient.KV = clientv3.NewKVFromKVClient(pb.NewKVClient(connection), etcdClient)
	etcdClient.Lease = clientv3.NewLeaseFromLeaseClient(pb.NewLeaseClient(connection), etcdClient, timeout)
	c := &Cluster{Checklist: &Checklist{}, gateways: gateways, timeout: timeout, client: &Etcd{client: etcdClient}}
	var reply ingest.Reply
	connectContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := c.invokeGateway(connectContext, ingest.Request{Operation: ingest.Describe}, &reply)
	if err == nil && (reply.State == nil || len(reply.State.Routing) == 0) {
		err = errors.New("the gateway sent no routing table")
	} else if err == nil && reply.State.GetFormatVersion() < codec.MinActiveVersion {
		err = fmt.Errorf("the cluster has format version %d, but this program needs version %d; use the kshard program that the cluster runs", reply.State.GetFormatVersion(), codec.MinActiveVersion)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.state, c.revision, c.revisionTime, c.timeout = reply.State, reply.Revision, time.Now(), max(timeout, outageTimeout)
	c.callSlots = make(chan struct{}, min(max(2*(len(c.state.Shards)-1), maxCallCount), maxCopyCallCount))
	return c, nil
}

// GetState returns the cluster's metadata as of Connect.
func (c *Cluster) GetState() *cluster.State { return c.state }

// Close releases the connections. No call may be running.
func (c *Cluster) Close() {
	c.client.Close()
	c.gateways.Close()
}

func (c *Cluster) useClient(ctx context.Context, call func() error) error {
	c.callSlots <- struct{}{}
	defer func() { <-c.callSlots }()
	err := call()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (c *Cluster) callGateway(ctx context.Context, request ingest.Request) (reply ingest.Reply, err error) {
	err = c.useClient(ctx, func() error { return c.invokeGateway(ctx, request, &reply) })
	return reply, err
}

func (c *Cluster) invokeGateway(ctx context.Context, request ingest.Request, reply *ingest.Reply) error {
	return c.gateways.InvokeWithRetryTimeout(ctx, c.timeout, admin.DataMethod, codec.Append(ingest.NewBuffer(request.KeyValues), &request), func(data []byte) error { return codec.Decode(data, reply) })
}

func (c *Cluster) callController(ctx context.Context, method string, body, result any) error {
	return c.useClient(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		return c.gateways.Call(ctx, method, body, result)
	})
}

// readPages returns the pages that request selects, from the start of the key space.
func (c *Cluster) readPages(ctx context.Context, request ingest.Request) pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for {
			reply, err := c.callGateway(ctx, request)
			if !yield(reply.KeyValues, err) || err != nil || reply.NextKey == "" {
				return
			}
			request.Span.Start = reply.NextKey
		}
	}
}

// readObjects is readPages with decoded values. Fetching, decoding and the caller run in parallel.
func (c *Cluster) readObjects(ctx context.Context, request ingest.Request) pages {
	return prefetchObjects(ctx, func(ctx context.Context) pages { return c.readPages(ctx, request) })
}

func prefetchObjects(ctx context.Context, open func(context.Context) pages) pages {
	return prefetchPages(ctx, func(ctx context.Context) pages { return decodeValues(prefetchPages(ctx, open)) })
}

// decodeValues converts the values of source from their stored form.
func decodeValues(source pages) pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if err == nil {
				err = backup.DecodeValues(page)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// sendVersions sends versions, which have stored values, in order, in as many copies of request as their size needs.
func (c *Cluster) sendVersions(ctx context.Context, request ingest.Request, versions []domain.KeyValue) error {
	start, byteCount := 0, 0
	for index := range versions {
		version := &versions[index]
		if byteCount += ingest.GetEncodedSize(version); byteCount < admin.MaxBatchBytes && index < len(versions)-1 {
			continue
		}
		request.KeyValues = versions[start : index+1]
		if _, err := c.callGateway(ctx, request); err != nil {
			return fmt.Errorf("store the keys from %q to %q: %w", versions[start].Key, version.Key, err)
		}
		start, byteCount = index+1, 0
	}
	return nil
}
