package frontend

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestCallsBeforeRoutingTableBlockNoHealthCheck(t *testing.T) {
	const callCount = 200
	f := startFixture(t, Options{KeyPrefix: keyspace.DefaultPrefix, Memory: flowcontrol.NewBudget(5 * callCount * callOverheadBytes)})
	complete := *f.getState()
	f.runOnLoop(func() { f.changeState(func(state *cluster.State) { state.Routing, state.KeyPrefix = nil, "" }) })
	results := make(chan error, callCount)
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() { results <- getError(f.client.Get(f.ctx, deadPrefix+"default/token")) })
	}
	assert.Equal(t, rpctypes.ErrTooManyRequests, <-results)

	var pendingBytes int
	f.runOnLoop(func() { pendingBytes = f.GetStatistics().PendingBytes })
	earlyHealth := make(chan error, 1)
	group.Go(func() { earlyHealth <- getError(f.client.Get(f.ctx, "/registry/health")) })
	f.waitUntil(t, func() bool { return len(earlyHealth) > 0 || f.GetStatistics().PendingBytes > pendingBytes })
	f.runOnLoop(func() {
		f.changeState(func(state *cluster.State) { state.Routing, state.KeyPrefix = complete.Routing, complete.KeyPrefix })
	})
	assert.NoError(t, <-earlyHealth)
	assert.NoError(t, getError(f.client.Get(f.ctx, "/registry/health")))
	f.putKey(t, podKey, "value")

	f.waitUntil(t, func() bool {
		for _, done := range f.store.heldReads {
			done(&wire.ReadReply{Revision: 1})
		}
		f.store.heldReads = nil
		return len(results) == callCount-1
	})
	group.Wait()
}

func TestMemberListFailsInsteadOfBeingEmpty(t *testing.T) {
	f := startFixture(t, Options{})
	getCode := func(isLinearizable bool) codes.Code {
		client := pb.NewClusterClient(f.client.ActiveConnection())
		return status.Code(getError(client.MemberList(f.ctx, &pb.MemberListRequest{Linearizable: isLinearizable})))
	}
	f.runOnLoop(func() { f.changeState(func(state *cluster.State) { state.Nodes = nil }) })
	assert.Equal(t, codes.Unavailable, getCode(true))
	assert.Equal(t, codes.OK, getCode(false), "admin clients need the cluster ID")

	f.runOnLoop(func() { f.changeState(func(state *cluster.State) { state.ClusterID = 0 }) })
	assert.Equal(t, codes.Unavailable, getCode(false))
}
