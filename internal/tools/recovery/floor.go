package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// selectFloor returns the lowest revision at which the recovered cluster can open.
// The reports are older than the plan, so they
// reveal only a clock that is behind. checkNodeClock reveals one that is ahead.
func (p *planner) selectFloor(reports []Report) (domain.Revision, error) {
	evidence := cluster.FloorEvidence{DataRevision: max(p.previous.Sequencer.Ceiling, p.previous.GetLastRecoveryRevision()), MinRevision: p.options.MinRevision}
	for _, report := range reports {
		evidence.DataRevision = max(evidence.DataRevision, report.PlannedRevision)
		for _, replica := range report.Replicas {
			evidence.DataRevision = max(evidence.DataRevision, replica.LastRevision)
		}
		evidence.Readings = append(evidence.Readings, cluster.ClockReading{Source: fmt.Sprintf("the report of node %d", report.Node), Time: report.Time})
		if report.ReplacingClusterID != 0 {
			evidence.Readings = append(evidence.Readings, cluster.ClockReading{
				Source: fmt.Sprintf("the recovery that has replaced node %d", report.Node), Time: cluster.GetRecoveryTime(report.ReplacingClusterID),
			})
		}
	}
	if p.options.MinRevision == 0 {
		p.Time = p.options.Time.UTC()
	}
	return cluster.SelectFloor(evidence, p.options.Time)
}

func (p *Plan) checkNodeClock(now time.Time) error {
	if err := (cluster.ClockReading{Source: "the plan", Time: p.Time}).CheckClock(now); err != nil {
		return fmt.Errorf("%w\nNew revisions follow the clock. If this machine's is wrong, correct it and repeat the command. "+
			"Otherwise inspect all nodes again, and build a new plan with a correct clock", err)
	}
	return nil
}

// removeReportTimes returns copies that are equal for all inspections of unchanged disks.
func removeReportTimes(reports []Report) []Report {
	reports = slices.Clone(reports)
	for index := range reports {
		reports[index].Time = time.Time{}
	}
	return reports
}

// excludesFormat5Program reports whether v0.5.0 must refuse the disk of node. That program would apply the entry that opens
// the first epoch without its floor, so its replica of the catalog would diverge. Later replicas start from a state after that entry.
func (p *Plan) excludesFormat5Program(node domain.NodeID) bool {
	return p.State.NeedsFloor() && p.State.GetFormatVersion() < codec.Version6 && p.State.FindShard(domain.CatalogShard).HasReplicaOn(node)
}
