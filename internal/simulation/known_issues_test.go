package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// expectLossyFailure passes the result of body to knownissue.ExpectFailure.
func expectLossyFailure(t *testing.T, seed int, symptom string, body func(*lossyWorkload, *eventloop.Task) error) {
	var violation error
	t.Cleanup(func() { knownissue.ExpectFailure(t, violation, symptom) }) // The seed runs in a parallel subtest.
	runLossySeedSequence(t, seed, 1, 1, func(w *lossyWorkload, task *eventloop.Task) { violation = body(w, task) })
}

func TestPausedGatewayAcknowledgesNoWriteThatARecoveryHasLost(t *testing.T) {
	expectLossyFailure(t, 1, "acknowledged after the recovery", func(w *lossyWorkload, task *eventloop.Task) error {
		replicated := w.recordReplicatedRevisions(task)
		w.isPaused = true
		shard, gateways := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard), w.listMachines(cluster.RoleGateway)
		members, paused := w.listReplicaMachines(shard), gateways[1].process
		survivor := excludeMachines(members, w.findLeader(shard))[0]
		w.crashMachines(survivor)
		var writeErr error
		var writeRevision domain.Revision
		isAnswered := false
		w.sendRequest(paused, keys[0], wire.MutationPut, func(err error) { isAnswered, writeErr = true, err })
		w.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
			if reply, isReply := message.(*wire.WriteReply); isReply && to == paused.Loop.ID && reply.Status == wire.StatusOK {
				writeRevision = reply.Revision
				paused.runner.Pause(15 * time.Second)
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
	})
}

func TestFillFinishesInFormatVersion3(t *testing.T) {
	expectLossyFailure(t, 2, "kshard finish-upgrade", func(w *lossyWorkload, task *eventloop.Task) error {
		assert.Equal(t, codec.Version3, w.getState().GetFormatVersion())
		fill, _ := w.startFill(task)
		_, violation := w.sendDataCall(task, w.drawProcess(cluster.RoleGateway), fill)
		w.requireDataCall(task, ingest.Request{Operation: ingest.FinishFill, Shard: fill.Shard})
		return violation
	})
}
