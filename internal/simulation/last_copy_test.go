package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestSurvivorKeepsKeysWhoseMoveItMissed(t *testing.T) {
	runLossySeeds(t, 4, func(w *lossyWorkload, task *eventloop.Task) {
		replicated, span := w.recordReplicatedRevisions(task), keyspace.NewKeySpan(keys[0])
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(span.Start).Shard)
		others := slices.DeleteFunc(slices.Clone(w.getState().Shards[1:]), func(other cluster.Shard) bool { return other.ID == shard.ID })
		members := w.listReplicaMachines(shard)
		survivor, lost := members[0], members[1:]
		w.crashMachines(survivor)
		w.waitUntil(task, "the move to finish", func() bool {
			w.startMove(span, others[0].ID, false)
			return w.pollUntil(task, 5*time.Second, func() bool {
				return w.getState().Routing.FindRoute(span.Start).Shard != shard.ID && len(w.getState().Moves) == 0
			})
		})
		w.crashMachines(lost...)
		w.restartMachines(survivor)
		task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
		w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, []*machine{survivor})
		w.restartMachines(lost...)
		if !hasFileWithPrefix(survivor, dataDirectory, fmt.Sprintf("fork-shard-%d-", shard.ID)) {
			w.reportViolation(ruleRecovery, "node %d has deleted its copy of %v, which may be the last one", survivor.ID, span)
		}
	})
}
