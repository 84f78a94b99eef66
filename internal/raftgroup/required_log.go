package raftgroup

import (
	"encoding/json"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// requiredLogsKey holds RequiredLogs as JSON. Only a recovery of the catalog writes it.
const requiredLogsKey = "replication/required-logs"

// RequiredLogs holds the shortest log with which a replica of each shard may become its leader. The lost witnesses
// may have known that a shorter one was rolled back. Every entry of a later leader satisfies the requirement.
type RequiredLogs map[domain.ShardID]wire.ReplicaLog

// ForbidElections requires a log of shard that no replica has.
func (l RequiredLogs) ForbidElections(shard domain.ShardID) {
	l[shard] = wire.ReplicaLog{LastTerm: math.MaxUint64}
}

// StoreRequiredLogs adds logs to the next log write of store.
func StoreRequiredLogs(store *raftstore.Store, logs RequiredLogs) {
	encoded, _ := json.Marshal(logs) // numbers always encode
	store.AddValue(requiredLogsKey, encoded)
}

// ReadRequiredLogs returns the durable requirements of store.
func ReadRequiredLogs(store *raftstore.Store) (logs RequiredLogs, err error) {
	if data := store.GetValue(requiredLogsKey); data != nil {
		err = json.Unmarshal(data, &logs)
	}
	return logs, err
}

func (g *Group) hasRequiredLog() bool {
	logs, err := ReadRequiredLogs(g.store)
	return err == nil && wire.CompareLogs(g.store.DescribeLog(g.ID, nil), logs[g.Shard]) >= 0
}

// isSuspectWithRequiredLog reports whether the log ends at its requirement, and the replica cannot campaign before all voters have answered.
func (g *Group) isSuspectWithRequiredLog() bool {
	logs, _ := ReadRequiredLogs(g.store) // hasRequiredLog handles the error.
	required, isRequired := logs[g.Shard]
	return isRequired && g.guardDriver.getVoteGuard().IsWaiting() && wire.CompareLogs(g.store.DescribeLog(g.ID, nil), required) == 0
}

// checkRequiredLog reports whether the replica may receive message. Without its required log it wins no pre-vote.
// It still requests them, since a damaged peer finds the source of its rebuild that way.
func (g *Group) checkRequiredLog(message *raftMessage) bool {
	return raftpb.MessageType(message.Type) != raftpb.MsgPreVoteResp || message.Reject || g.hasRequiredLog()
}
