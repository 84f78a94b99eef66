package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

type idleSequencer struct{}

func (idleSequencer) Advance(_ domain.Revision, done func()) { done() }
func (idleSequencer) GetWaitTime() time.Duration             { return 0 }

func TestGatewayWithdrawsOnlyIfANewShardIsUnreachable(t *testing.T) {
	const gateway, otherGateway, storageNode domain.NodeID = 1, 2, 3
	// checkWithdrawal adds a shard on storageNode a minute after gateway has lost its unused connection to that node.
	checkWithdrawal := func(seed uint64, delay time.Duration) bool {
		w := world.New(seed)
		defer w.Close()
		w.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
			if from == gateway && to == storageNode {
				return delay
			}
			return 0
		}
		w.StartNode(storageNode)
		state := &cluster.State{Version: 1, Shards: []cluster.Shard{{ID: 1, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(3, 3)}}}}}
		startGateway := func(id, other domain.NodeID) *Withdrawal {
			node, view, withdrawal := w.StartNode(id), cluster.NewView(), &Withdrawal{}
			node.Run(func() {
				monitor := StartMonitor(StartProber(node.Loop, view), idleSequencer{}, true, true)
				withdrawal.Start(monitor, func() []domain.NodeID { return []domain.NodeID{other} })
				if id == gateway {
					node.Loop.DeliverDisconnect(storageNode)
				}
				node.Loop.RunAfter(time.Minute, func() { view.Publish(state) })
			})
			return withdrawal
		}
		startGateway(otherGateway, gateway)
		return w.RunUntil(time.Minute+5*time.Second, startGateway(gateway, otherGateway).IsWithdrawn)
	}
	for seed := range uint64(20) {
		require.False(t, checkWithdrawal(seed, 0), "seed %d", seed)
		require.True(t, checkWithdrawal(seed, time.Hour), "seed %d", seed)
	}
}

func TestGatewayWithoutCatalogAttractsNoClients(t *testing.T) {
	const gateway, startingGateway, deadNode domain.NodeID = 1, 2, 3
	w := world.New(1)
	defer w.Close()
	startGateway := func(id, other domain.NodeID, view *cluster.View) *Withdrawal {
		node, withdrawal := w.StartNode(id), &Withdrawal{}
		node.Run(func() {
			monitor := StartMonitor(StartProber(node.Loop, view), idleSequencer{}, true, true)
			withdrawal.Start(monitor, func() []domain.NodeID { return []domain.NodeID{other} })
		})
		return withdrawal
	}
	view := cluster.NewView()
	withdrawal := startGateway(gateway, startingGateway, view)
	view.Publish(&cluster.State{Version: 1, Shards: []cluster.Shard{{ID: 1, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, deadNode)}}}}})
	require.False(t, w.RunUntil(10*time.Second, withdrawal.IsWithdrawn), "without another gateway")
	startGateway(startingGateway, gateway, cluster.NewView())
	require.False(t, w.RunUntil(10*time.Second, withdrawal.IsWithdrawn), "beside a gateway that knows no shard")
}
