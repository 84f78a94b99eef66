package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func init() {
	registerFaults([]fault{{name: "shorter history on one shard", inject: injectShardCompaction}})
}

// injectShardCompaction applies the clients' Compact calls to one shard only, as disk pressure does.
// Moves then carry keys with a short history to shards with a long one.
func injectShardCompaction(s *simulation, task *eventloop.Task) bool {
	execute := func(command catalogstate.Command) {
		s.runOnCoordinator(func(task *eventloop.Task, p *process) { s.executeCommand(task, p, command) })
	}
	execute(catalogstate.UpdateSettings{MinRetention: new(time.Hour)})
	command := catalogstate.CompactShards{ForceCompaction: catalogstate.ForceCompaction{IsRequestedOnly: true}, Shards: []domain.ShardID{s.drawDataShard().ID}}
	for range 5 {
		task.Sleep(s.world.DrawDuration(0, 600*time.Millisecond))
		execute(command)
	}
	execute(catalogstate.UpdateSettings{MinRetention: new(time.Duration(0))})
	return true
}
