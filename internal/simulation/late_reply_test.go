package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestPausedGatewayAcknowledgesNoWriteThatARecoveryHasLost(t *testing.T) {
	runLossySeeds(t, 1, func(w *lossyWorkload, task *eventloop.Task) {
		assert.NoError(t, w.checkLateReply(t, task, 15*time.Second, 0))
	})
}

func TestDelayedReplyAcknowledgesNoWriteThatARecoveryHasLost(t *testing.T) {
	expectLossyFailure(t, 1, "acknowledged after the recovery", func(w *lossyWorkload, task *eventloop.Task) error {
		return w.checkLateReply(t, task, 0, 15*time.Second)
	})
}

// checkLateReply loses a committed write in a recovery. Its reply waits for pauseDuration in the gateway, and then
// for networkDelay on its way to the client.
func (w *lossyWorkload) checkLateReply(t *testing.T, task *eventloop.Task, pauseDuration, networkDelay time.Duration) error {
	replicated := w.recordReplicatedRevisions(task)
	w.isPaused = true
	shard, gateways := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard), w.listMachines(cluster.RoleGateway)
	members, paused := w.listReplicaMachines(shard), gateways[1].process
	survivor := excludeMachines(members, w.findLeader(shard))[0]
	w.crashMachines(survivor)
	var writeErr error
	var writeRevision domain.Revision
	isAnswered := false
	w.sendRequest(paused, keys[0], wire.MutationPut, func(err error) {
		w.world.Schedule(networkDelay, func() { isAnswered, writeErr = true, err })
	})
	w.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if reply, isReply := message.(*wire.WriteReply); isReply && to == paused.Loop.ID && reply.Status == wire.StatusOK {
			writeRevision = reply.Revision
			paused.runner.Pause(pauseDuration)
		}
		return w.network.filterMessage(from, to, message)
	}
	w.waitUntil(task, "the shard's reply", func() bool { return writeRevision != 0 })
	w.world.Filter = w.network.filterMessage
	w.crashMachines(excludeMachines(members, survivor)...)
	defer w.restartMachines(excludeMachines(members, survivor)...)
	w.restartMachines(survivor)
	task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
	w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, []*machine{survivor})
	assert.False(t, isAnswered, "the pause has ended before the recovery")
	w.waitUntil(task, "the paused gateway's answer", func() bool { return isAnswered })
	var stored domain.KeyValue
	w.awaitCallback(task, convergenceTimeout, func(done func()) {
		w.runOnProcess(gateways[0].process, func() {
			gateways[0].process.Gateway.Read(keys[0], func(reply *wire.ReadReply, err error) {
				if assert.NoError(t, err) {
					stored = reply.KeyValue
				}
				done()
			})
		})
	})
	if assert.True(t, stored.IsLive()) && writeErr == nil && stored.ModRevision < writeRevision {
		return errors.New("a lost write was acknowledged after the recovery")
	}
	return nil
}
