// Package clusterclient is the client's side of package ingest: the connection through which the tools read and store
// the objects of a kshard cluster. The goroutines of a command share it, and no event loop is involved.
package clusterclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	// MaxCallCount is the number of concurrent calls to a cluster. A copy into a cluster has two for each shard, up to maxCopyCallCount.
	MaxCallCount, maxCopyCallCount = 8, 32
)

// Cluster is a connection to the gateways of a kshard cluster. It is safe for concurrent use.
type Cluster struct {
	// Checklist may be replaced before the first operation.
	Checklist *checklist.Checklist
	// IsPromotion may be set before the first operation. It marks the ingests that the command begins; see restore.IsPromotionIngest.
	IsPromotion bool
	// State and Revision are as of Connect or the last Refresh, which had them at RevisionTime.
	State        *cluster.State
	Revision     domain.Revision
	RevisionTime time.Time
	gateways     *admin.Client
	// callSlots limits the concurrent calls through gateways.
	callSlots chan struct{}
	timeout   time.Duration
	// Etcd uses the etcd API of the same gateways.
	Etcd etcdclient.Client
}

// Connect reads the cluster's metadata through gateways, retrying for timeout.
func Connect(ctx context.Context, gateways *admin.Client, timeout time.Duration) (*Cluster, error) {
	etcdClient, connection := clientv3.NewCtxClient(ctx), gateways.GetEtcdConnection()
	etcdClient.KV = clientv3.NewKVFromKVClient(pb.NewKVClient(connection), etcdClient)
	etcdClient.Lease = clientv3.NewLeaseFromLeaseClient(pb.NewLeaseClient(connection), etcdClient, timeout)
	c := &Cluster{Checklist: &checklist.Checklist{}, gateways: gateways, timeout: timeout, Etcd: etcdclient.Client{Client: etcdClient}}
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
	c.State, c.Revision, c.RevisionTime, c.timeout = reply.State, reply.Revision, time.Now(), max(timeout, etcdclient.OutageTimeout)
	c.callSlots = make(chan struct{}, min(max(2*(len(c.State.Shards)-1), MaxCallCount), maxCopyCallCount))
	return c, nil
}

// Close releases the connections. No call may be running.
func (c *Cluster) Close() {
	_ = c.Etcd.Close()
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

// CallGateway repeats request until a gateway has answered it.
func (c *Cluster) CallGateway(ctx context.Context, request ingest.Request) (reply ingest.Reply, err error) {
	err = c.useClient(ctx, func() error { return c.invokeGateway(ctx, request, &reply) })
	return reply, err
}

func (c *Cluster) invokeGateway(ctx context.Context, request ingest.Request, reply *ingest.Reply) error {
	return c.gateways.InvokeWithRetryTimeout(ctx, c.timeout, admin.DataMethod, codec.Append(ingest.NewBuffer(request.KeyValues), &request), func(data []byte) error { return codec.Decode(data, reply) })
}

// CallController is admin.Client.Call.
func (c *Cluster) CallController(ctx context.Context, method string, body, result any) error {
	return c.useClient(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		return c.gateways.Call(ctx, method, body, result)
	})
}

// ReadPages returns the pages that request selects, from the start of the key space.
func (c *Cluster) ReadPages(ctx context.Context, request ingest.Request) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for {
			reply, err := c.CallGateway(ctx, request)
			if !yield(reply.KeyValues, err) || err != nil || reply.NextKey == "" {
				return
			}
			request.Span.Start = reply.NextKey
		}
	}
}

// ReadObjects is ReadPages with decoded values. Fetching, decoding and the caller run in parallel.
func (c *Cluster) ReadObjects(ctx context.Context, request ingest.Request) paging.Pages {
	return paging.PrefetchObjects(ctx, func(ctx context.Context) paging.Pages { return c.ReadPages(ctx, request) })
}

// SendVersions sends versions, which have stored values, in order, in as many copies of request as their size needs.
func (c *Cluster) SendVersions(ctx context.Context, request ingest.Request, versions []domain.KeyValue) error {
	start, byteCount := 0, 0
	for index := range versions {
		version := &versions[index]
		if byteCount += ingest.GetEncodedSize(version); byteCount < admin.MaxBatchBytes && index < len(versions)-1 {
			continue
		}
		request.KeyValues = versions[start : index+1]
		if _, err := c.CallGateway(ctx, request); err != nil {
			return fmt.Errorf("store the keys from %q to %q: %w", versions[start].Key, version.Key, err)
		}
		start, byteCount = index+1, 0
	}
	return nil
}

// FindRevision returns a revision that the cluster had reached at or shortly before pastTime.
func (c *Cluster) FindRevision(ctx context.Context, pastTime time.Time) (revision domain.Revision, err error) {
	// The cluster measures the age from the request's arrival, so margin must cover the call's duration.
	for margin := 50 * time.Millisecond; ; margin *= 2 {
		startTime := time.Now()
		err = c.CallController(ctx, admin.MethodFindRevision, admin.FindRevisionRequest{Age: startTime.Sub(pastTime) + margin}, &revision)
		if err != nil || time.Since(startTime) <= margin {
			return revision, err
		}
	}
}

// ReadCurrentObjects returns the objects of span at a revision above all finished writes.
func (c *Cluster) ReadCurrentObjects(ctx context.Context, span keyspace.Span) paging.Pages {
	described, err := c.Describe(ctx)
	if err != nil {
		return func(yield func([]domain.KeyValue, error) bool) { yield(nil, err) }
	}
	return c.ReadObjects(ctx, ingest.Request{Operation: ingest.ReadPage, ID: c.State.ClusterID, Revision: described.Revision, Span: span})
}

// CheckKeyPrefix returns an error unless file has the cluster's key layout.
func (c *Cluster) CheckKeyPrefix(file *backup.File) error {
	if file.Manifest.KeyPrefix != c.State.KeyPrefix {
		return fmt.Errorf("the backup has key_prefix %q, but the cluster has %q", file.Manifest.KeyPrefix, c.State.KeyPrefix)
	}
	return nil
}

// IsSourceOf reports whether file is a backup of this cluster, also from before a recovery of its catalog.
func (c *Cluster) IsSourceOf(file *backup.File) bool {
	return file.Manifest.ClusterID == c.State.ClusterID || slices.Contains(c.State.FormerClusterIDs, file.Manifest.ClusterID)
}

// ErrSpanUnreachable is the cause of WithShardTimeout.
var ErrSpanUnreachable = errors.New("the span's shard does not answer")

// GetCopyCallCount returns the number of concurrent calls of a copy into the cluster.
func (c *Cluster) GetCopyCallCount() int { return cap(c.callSlots) }

// Describe returns the current State and Revision in a reply.
func (c *Cluster) Describe(ctx context.Context) (ingest.Reply, error) {
	return c.CallGateway(ctx, ingest.Request{Operation: ingest.Describe})
}

// Refresh updates State and Revision. No other call may be running.
func (c *Cluster) Refresh(ctx context.Context) error {
	reply, err := c.Describe(ctx)
	if err == nil {
		c.State, c.Revision, c.RevisionTime = cmp.Or(reply.State, c.State), reply.Revision, time.Now()
	}
	return err
}
