package recovery

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// isRolledBack reports whether one of reports has seen a later state of the disk of report.
func isRolledBack(report Report, reports []Report) bool {
	return slices.ContainsFunc(reports, func(witness Report) bool { return witness.WitnessedSequences[report.Disk] > report.Sequence })
}

// acceptRollbacks selects the rolled-back disks that have the longest log of a shard, that the catalog needs for
// its majority, or that an earlier plan has accepted. A node sets any other one aside when it starts.
func (p *planner) acceptRollbacks(reports []Report, groups []*group) {
	rolledBack := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return !isRolledBack(r, reports) })
	founders := p.State.FindShard(domain.CatalogShard).Founders
	intact := slices.DeleteFunc(slices.Clone(founders), func(id domain.ReplicaID) bool { return hasReport(rolledBack, id.GetNode()) })
	p.Rollbacks, p.RefusedRollbacks = map[domain.DiskID]uint64{}, map[domain.DiskID]uint64{}
	for _, report := range rolledBack {
		wasAccepted := slices.ContainsFunc(reports, func(r Report) bool { return r.AcceptedRollbacks[report.Disk] > report.Sequence })
		if wasAccepted || slices.ContainsFunc(groups, func(g *group) bool { return g.best.Log.ID.GetNode() == report.Node }) ||
			2*len(intact) <= len(founders) && p.State.FindShard(domain.CatalogShard).HasReplicaOn(report.Node) {
			p.Rollbacks[report.Disk] = report.Sequence + 1
		} else {
			p.RefusedRollbacks[report.Disk] = report.Sequence + 1
		}
	}
}

// listFounderHosts omits the hosts with a refused disk, which create no replica of the plan, while replicaCount hosts remain.
func (p *planner) listFounderHosts(replicaCount int) ([]placement.Node, error) {
	var hosts, refusedHosts []placement.Node
	for _, host := range p.hosts {
		if p.RefusedRollbacks[p.State.FindNode(host.ID).Disk] == 0 {
			hosts = append(hosts, host)
		} else {
			refusedHosts = append(refusedHosts, host)
		}
	}
	if len(refusedHosts) > 0 && 2*len(hosts) <= replicaCount {
		return nil, fmt.Errorf("a new shard would have no majority, because node %d has a rolled-back disk; move its data directory aside and inspect an empty one",
			refusedHosts[0].ID)
	}
	return slices.Concat(hosts, refusedHosts)[:max(len(hosts), min(replicaCount, len(p.hosts)))], nil
}

// findRequiredLog returns the longest log of the voters, unless each shorter one is known to be current. Its disk may
// have lost entries of which only the lost coordinators had an LSN.
func (g *group) findRequiredLog() (longest wire.ReplicaLog, isRequired bool) {
	longest = slices.MaxFunc(g.listVoters(), func(a, b Replica) int { return wire.CompareLogs(a.Log, b.Log) }).Log
	return longest, slices.ContainsFunc(g.replicas, func(r Replica) bool { return !r.IsCurrent && wire.CompareLogs(r.Log, longest) < 0 })
}

func (g *group) listVoters() []Replica {
	return slices.DeleteFunc(slices.Clone(g.survivors), func(r Replica) bool { return !slices.Contains(g.best.Log.Voters, r.Log.ID) })
}

// canElectRequiredLog requires that g has a majority. A suspect replica campaigns only once all voters have answered it.
func (g *group) canElectRequiredLog() bool {
	longest, isRequired := g.findRequiredLog()
	voters := g.listVoters()
	return !isRequired || len(voters) == len(g.best.Log.Voters) ||
		slices.ContainsFunc(voters, func(r Replica) bool { return !r.IsSuspect && wire.CompareLogs(r.Log, longest) == 0 })
}

// requireLongestLog keeps the voters of g from electing a shorter log than that of findRequiredLog.
func (p *planner) requireLongestLog(g *group) {
	if longest, isRequired := g.findRequiredLog(); isRequired {
		p.RequiredLogs[g.id] = longest
		p.addAction("Shard %d elects only a replica with its longest log, such as that of node %d.", g.id, longest.ID.GetNode())
	}
}

// reportUnverifiedDisks names the disks whose age decides whether a shard with a majority has all its writes.
func (p *planner) reportUnverifiedDisks(groups []*group) {
	var nodes []domain.NodeID
	for _, g := range groups {
		if !g.hasMajority() || g.hasMajorityOf(func(r Replica) bool { return r.IsCurrent }) {
			continue
		}
		for _, survivor := range g.survivors {
			if !survivor.IsCurrent {
				nodes = append(nodes, survivor.Log.ID.GetNode())
			}
		}
	}
	if slices.Sort(nodes); len(nodes) > 0 {
		p.addAction("No record shows that the disks of nodes %v are current. If they are restored snapshots, a later write is lost unless another inspected disk has it.",
			slices.Compact(nodes))
	}
}
