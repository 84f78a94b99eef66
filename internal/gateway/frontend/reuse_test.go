package frontend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func newReadReply(value string) *wire.ReadReply {
	return &wire.ReadReply{Revision: 1, KeyValue: domain.KeyValue{CreateRevision: 1, ModRevision: 1, Version: 1, Value: payload.Encode([]byte(value))}}
}

func (f *fixture) assertValue(t *testing.T, client *clientv3.Client, key, expected string) {
	response, err := client.Get(f.ctx, key)
	if assert.NoError(t, err) && assert.Len(t, response.Kvs, 1) {
		assert.Equal(t, key, string(response.Kvs[0].Key))
		assert.True(t, expected == string(response.Kvs[0].Value), "key %q has the value %.100q", key, response.Kvs[0].Value) //nolint:testifylint // values are large
	}
}

func TestLateRepliesToCancelledCallsAnswerNoOtherCall(t *testing.T) {
	const callCount = 64
	f := startFixture(t, Options{})
	for range 3 {
		ctx, cancel := context.WithCancel(f.ctx)
		var group sync.WaitGroup
		for range callCount {
			group.Go(func() { assert.Error(t, getError(f.client.Get(ctx, deadPrefix+"cancelled"))) })
		}
		f.waitUntil(t, func() bool { return len(f.store.heldReads) == callCount })
		cancel()
		group.Wait()
		for range callCount {
			group.Go(func() { f.assertValue(t, f.client, deadPrefix+"open", "open") })
		}
		f.waitUntil(t, func() bool { return len(f.store.heldReads) == 2*callCount })
		f.runOnLoop(func() {
			for index, done := range f.store.heldReads {
				done(newReadReply([]string{"cancelled", "open"}[index/callCount]))
			}
			f.store.heldReads = nil
		})
		group.Wait()
	}
}

// Clients on shared workers write and read their own keys, between calls that are refused or cancelled at any stage.
func TestReusedCallsKeepClientsApart(t *testing.T) {
	f := startFixture(t, Options{SlowRequestThreshold: time.Nanosecond})
	clients := []*clientv3.Client{f.client, f.newClient(t, nil), f.newClient(t, nil), f.newClient(t, nil)}
	var group sync.WaitGroup
	for index := range 16 {
		group.Go(func() {
			client, key, random := clients[index%len(clients)], fmt.Sprint(podKey, index), rand.New(rand.NewPCG(uint64(index), 0))
			var revision int64
			for step := range 40 {
				value := strings.Repeat(fmt.Sprint(key, "@", step), 1<<random.IntN(13))
				response, err := client.Txn(f.ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
					Then(clientv3.OpPut(key, value), clientv3.OpGet(key)).Commit()
				if !assert.NoError(t, err) || !assert.True(t, response.Succeeded) {
					return
				}
				revision = response.Header.Revision
				assert.Equal(t, value, string(response.Responses[1].GetResponseRange().Kvs[0].Value))
				ctx, cancel := context.WithTimeout(f.ctx, time.Duration(random.IntN(3000))*time.Microsecond)
				_, _ = client.Get(ctx, key, clientv3.WithKeysOnly())
				_, _ = client.Get(ctx, key)
				cancel()
				assert.Error(t, getError(client.Put(f.ctx, key, "refused", clientv3.WithIgnoreLease())))
				f.assertValue(t, client, key, value)
			}
		})
	}
	group.Wait()
}

func TestLargeResponseIsSharedOnlyByEqualReads(t *testing.T) {
	const callCount = 4
	f := startFixture(t, Options{})
	clients := []*clientv3.Client{f.client, f.newClient(t, nil)}
	var replies []*wire.ReadReply
	var group sync.WaitGroup
	for index, name := range []string{"a", "b", "b"} {
		value := strings.Repeat(fmt.Sprint("value", index), 50_000)
		replies = append(replies, newReadReply(value))
		replies[index].Revision, replies[index].KeyValue.ModRevision = domain.Revision(max(index, 1)), domain.Revision(max(index, 1))
		for callIndex := range callCount {
			group.Go(func() { f.assertValue(t, clients[callIndex%len(clients)], deadPrefix+name, value) })
		}
		f.waitUntil(t, func() bool { return len(f.store.heldReads) == (index+1)*callCount })
	}
	f.runOnLoop(func() {
		for index, done := range f.store.heldReads {
			done(replies[index/callCount])
		}
	})
	group.Wait()
}
