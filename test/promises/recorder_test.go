package promises

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// requestTimeout is short, so that pauses produce writes that apply after their client timed out.
const requestTimeout = 3 * time.Second

// recorder sends requests and appends them to its history. It is safe for concurrent use.
type recorder struct {
	history
	startTime time.Time
	// clients holds one client for each gateway, and last one for all gateways.
	clients    []*clientv3.Client
	valueCount atomic.Int64
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) getSharedClient() *clientv3.Client { return r.clients[len(r.clients)-1] }

// runCall times send and classifies its error.
func (r *recorder) runCall(extraTimeout time.Duration, send func(ctx context.Context) (*etcdserverpb.ResponseHeader, error)) call {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout+extraTimeout)
	defer cancel()
	result := call{startTime: r.getTime()}
	header, err := send(ctx)
	result.endTime, result.headerRevision = r.getTime(), header.GetRevision()
	deadline, _ := ctx.Deadline()
	switch {
	case err == nil:
		result.outcome = outcomeSucceeded
		return result
	case errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted):
		result.outcome = outcomeCompacted
	case errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests),
		status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "too many requests wait for a shard"):
		result.outcome = outcomeOverloaded
	case status.Code(err) != codes.Unavailable && time.Now().Before(deadline):
		result.outcome = outcomeUnexpectedError
	}
	result.errorText = err.Error()
	return result
}

// sendWrite completes w, whose key, isDelete, expectedRevision, lease and ttl are set.
func (r *recorder) sendWrite(client *clientv3.Client, w write, padding string) write {
	operation := clientv3.OpDelete(w.key)
	if !w.isDelete {
		value := fmt.Sprint(r.valueCount.Add(1), "x", padding)
		w.valueHash = hashValue([]byte(value))
		operation = clientv3.OpPut(w.key, value, clientv3.WithLease(clientv3.LeaseID(w.lease)))
	}
	isConflict := false
	w.call = r.runCall(w.extraTimeout, func(ctx context.Context) (*etcdserverpb.ResponseHeader, error) {
		if w.expectedRevision == unconditional {
			response, err := client.Do(ctx, operation)
			if err != nil {
				return nil, err
			}
			return response.Put().Header, nil
		}
		response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(w.key), "=", w.expectedRevision)).
			Then(operation).Else(clientv3.OpGet(w.key)).Commit()
		if err != nil {
			return nil, err
		}
		if isConflict = !response.Succeeded; isConflict {
			for _, keyValue := range response.Responses[0].GetResponseRange().Kvs {
				w.conflictRecord = convertRecord(keyValue)
			}
		}
		return response.Header, nil
	})
	if isConflict {
		w.outcome = outcomeConflict
	}
	appendLocked(&r.history, &r.writes, w)
	return w
}

// sendRead completes request, whose keyRange, kind, pinnedRevision and limit are set.
func (r *recorder) sendRead(client *clientv3.Client, request read) read {
	options := []clientv3.OpOption{clientv3.WithRev(request.pinnedRevision), clientv3.WithLimit(request.limit)}
	if request.kind != readPoint {
		options = append(options, clientv3.WithRange(request.end))
	}
	if request.kind == readCount {
		options = append(options, clientv3.WithCountOnly())
	}
	request.call = r.runCall(request.extraTimeout, func(ctx context.Context) (*etcdserverpb.ResponseHeader, error) {
		response, err := fetchRange(ctx, client, request, options)
		if err != nil {
			return nil, err
		}
		request.records, request.count, request.hasMore = convertRecords(response.Kvs), response.Count, response.More
		return response.Header, nil
	})
	appendLocked(&r.history, &r.reads, request)
	return request
}

func fetchRange(ctx context.Context, client *clientv3.Client, request read, options []clientv3.OpOption) (*clientv3.GetResponse, error) {
	if request.kind != readStream {
		return client.Get(ctx, request.start, options...)
	}
	stream, err := client.GetStream(ctx, request.start, options...)
	if err != nil {
		return nil, err
	}
	return clientv3.GetStreamToGetResponse(stream)
}

func (r *recorder) sendCompaction(revision int64) {
	result := r.runCall(0, func(ctx context.Context) (*etcdserverpb.ResponseHeader, error) {
		_, err := r.getSharedClient().Compact(ctx, revision)
		return nil, err
	})
	appendLocked(&r.history, &r.compactions, compaction{result, revision})
}

// receiveWatch runs w, whose keyRange and startRevision are set, until it ends or ctx does. It
// stores the revision of each notification in position.
func (r *recorder) receiveWatch(ctx context.Context, client clientv3.Watcher, w watch, position *atomic.Int64) watch {
	options := []clientv3.OpOption{clientv3.WithRev(w.startRevision), clientv3.WithProgressNotify()}
	if !w.omitsPrevious {
		options = append(options, clientv3.WithPrevKV())
	}
	if w.keyRange != newSingleKeyRange(w.start) {
		options = append(options, clientv3.WithRange(w.end))
	}
	for response := range client.Watch(ctx, w.start, options...) {
		receiveTime := r.getTime()
		switch {
		case response.CompactRevision != 0:
			w.isExpired = true
		case response.Err() != nil && ctx.Err() == nil:
			w.errorText = response.Err().Error()
		case response.IsProgressNotify():
			w.notifications = append(w.notifications, notification{receiveTime: receiveTime, revision: response.Header.Revision})
		}
		for _, event := range response.Events {
			received := notification{receiveTime: receiveTime, revision: event.Kv.ModRevision, key: string(event.Kv.Key), previous: convertRecord(event.PrevKv)}
			if event.Type == clientv3.EventTypePut {
				received.current = convertRecord(event.Kv)
			}
			w.notifications = append(w.notifications, received)
		}
		if count := len(w.notifications); count > 0 {
			position.Store(w.notifications[count-1].revision)
		}
	}
	if w.endTime = r.getTime(); !w.isExpired && w.errorText == "" && ctx.Err() == nil {
		w.errorText = "the channel closed without an error"
	}
	return w
}
