package isolation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/test/harness"
)

// callTimeout is below the default duration of the load, so a call that waits for its end fails.
const callTimeout = 10 * time.Second

// newListCheck returns a function that requires expectedCount keys with smallValue.
func newListCheck(client pb.KVClient, request *pb.RangeRequest, expectedCount int) func(context.Context) error {
	return func(ctx context.Context) error {
		response, err := client.Range(ctx, request)
		if err != nil {
			return err
		}
		for _, kv := range response.Kvs {
			if !bytes.Equal(kv.Value, smallValue) {
				return fmt.Errorf("key %q has a wrong value", kv.Key)
			}
		}
		if len(response.Kvs) != expectedCount {
			return fmt.Errorf("got %d keys, expected %d", len(response.Kvs), expectedCount)
		}
		return nil
	}
}

// newUpdateCheck returns a function that updates key from its last revision, and awaits the event.
func newUpdateCheck(t *testing.T, connection *grpc.ClientConn, key string, value []byte) func(context.Context) error {
	watch, err := pb.NewWatchClient(connection).Watch(harness.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, watch.Send(newWatchRequest([]byte(key), key, 0)))
	_, err = watch.Recv()
	require.NoError(t, err)
	var revision int64
	return func(ctx context.Context) error {
		response, err := pb.NewKVClient(connection).Txn(ctx, newUpdate([]byte(key), revision, value))
		if err != nil {
			return err
		}
		if !response.Succeeded {
			return fmt.Errorf("the update from revision %d was refused", revision)
		}
		revision = response.Header.Revision
		events, err := watch.Recv()
		if err != nil {
			return err
		}
		if len(events.Events) != 1 || events.Events[0].Kv.ModRevision != revision {
			return fmt.Errorf("got %d events, expected one at revision %d", len(events.Events), revision)
		}
		return ctx.Err()
	}
}

// startOrdinaryClient repeats each kind of call, without retries, until loadContext ends or it exceeds callTimeout.
func startOrdinaryClient(loadContext context.Context, t *testing.T, group *sync.WaitGroup, connection *grpc.ClientConn, reportTimeout func(...any)) {
	client, smallList := pb.NewKVClient(connection), newListRequest(ordinaryPrefix)
	smallList.Limit = 10
	for name, check := range map[string]func(context.Context) error{
		"health check":  newListCheck(client, &pb.RangeRequest{Key: []byte("/registry/health")}, 0),
		"read":          newListCheck(client, &pb.RangeRequest{Key: getKey(ordinaryPrefix, 0)}, 1),
		"small list":    newListCheck(client, smallList, int(smallList.Limit)),
		"list":          newListCheck(client, newListRequest(ordinaryPrefix), ordinaryKeyCount),
		"lease renewal": newUpdateCheck(t, connection, "/registry/leases/updated/lease", smallValue),
		"small update":  newUpdateCheck(t, connection, typePrefix+"updated/small", smallValue),
		"100 KB update": newUpdateCheck(t, connection, typePrefix+"updated/medium", mediumValue),
	} {
		group.Go(func() {
			var latencies []time.Duration
			for ; loadContext.Err() == nil; time.Sleep(20 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				startTime := time.Now()
				err := check(ctx)
				cancel()
				if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded {
					reportTimeout(fmt.Errorf("%s exceeds callTimeout (%v): %w", name, callTimeout, err))
					return
				}
				if !assert.NoError(t, err, name) {
					return
				}
				latencies = append(latencies, time.Since(startTime).Round(time.Millisecond))
			}
			slices.Sort(latencies)
			t.Logf("%s: %d calls, median %v, maximum %v", name, len(latencies), latencies[len(latencies)/2], slices.Max(latencies))
		})
	}
}
