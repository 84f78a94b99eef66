package clusterstatus

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

// alarmSummaries continue "the replica of shard S on node N".
var alarmSummaries = map[cluster.AlarmKind]string{
	cluster.AlarmDamaged:        "is damaged, and is rebuilt once another replica of it runs",
	cluster.AlarmAlteredValue:   "has an altered value, which is repaired once a replica with the intact one runs; see docs/recovery.md",
	cluster.AlarmDiverged:       "differs from the majority and is being rebuilt",
	cluster.AlarmNoMajority:     "differs from another one, and no independent majority agrees; start all its replicas, and see docs/recovery.md",
	cluster.AlarmNoSpace:        "waits for disk space for a copy of its data; free space on that node, or drain it",
	cluster.AlarmUnknownEntries: "had committed writes that its group has lost; keep its files, and see docs/recovery.md",
}

// listAlarmProblems describes the active alarms of the nodes' last heartbeats.
func (r *Reporter) listAlarmProblems(state *cluster.State, types []admin.Type) (problems []admin.Problem) {
	for _, node := range state.Nodes {
		for _, alarm := range r.Catalog.GetContact(node.ID).Report.Alarms {
			if !alarm.IsResolved {
				problems = append(problems, admin.Problem{Description: describeAlarm(node.ID, alarm), AffectedTypes: listAffectedTypes(state, types, alarm.Shard)})
			}
		}
	}
	return problems
}

func describeAlarm(node domain.NodeID, alarm cluster.Alarm) string {
	if alarm.Kind == cluster.AlarmDamagedLog {
		return fmt.Sprintf("the log of node %d is damaged; let the node run until it has repaired it (%s)", node, alarm.Description)
	}
	return fmt.Sprintf("the replica of %s on node %d %s (%s)", monitor.NameGroup(alarm.Shard), node, alarmSummaries[alarm.Kind], alarm.Description)
}
