package clusterstatus

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// listStallProblems describes work that does not advance although the nodes that do it may be alive.
func (r *Reporter) listStallProblems(state *cluster.State, types []admin.Type) (problems []admin.Problem) {
	addProblem := func(affectedTypes []string, format string, arguments ...any) {
		problems = append(problems, admin.Problem{Description: fmt.Sprintf(format, arguments...), AffectedTypes: affectedTypes})
	}
	absentWitnesses := r.Witness.Attester.ListAbsentWitnesses()
	if len(absentWitnesses) > 0 {
		addProblem(nil, "commits wait for the witnesses %v, so writes will stall; start those nodes, with an empty disk if theirs is lost", absentWitnesses)
	}
	if state.Sequencer.IsSealed {
		addProblem(nil, "the sequencer is sealed, so requests stall until a majority of the coordinators of epoch %d answers the catalog's leader", state.Sequencer.Epoch)
	} else if !slices.EqualFunc(state.Sequencer.Members, state.ListSequencerCandidates(), cluster.SequencerMember.HasSameIdentity) {
		addProblem(nil, "the sequencer still has the coordinators of epoch %d; stop none until it has those of the catalog", state.Sequencer.Epoch)
	}
	isWitness := func(member cluster.SequencerMember, node domain.NodeID) bool { return member.Node == node }
	if !slices.EqualFunc(state.ListSequencerCandidates(), state.ListWitnessCoordinators(), isWitness) {
		addProblem(nil, "the witnesses are still the coordinators %v; stop none until the new ones have joined", state.ListWitnessCoordinators())
	}
	for _, move := range state.Moves {
		if age, isStalled := r.Moves.GetStallDuration(move.ID); isStalled {
			addProblem(listAffectedTypes(state, types, move.Source, move.Destination),
				"move %d of %v is stuck: it is %s and has made no progress for %v; the leaders of shards %d and %d must reach each other and the coordinators",
				move.ID, move.Span, move.Phase, age.Round(time.Second), move.Source, move.Destination)
		}
	}
	for _, node := range state.Nodes {
		switch report := r.Catalog.GetContact(node.ID).Report; {
		case !r.Nodes.IsLive(node.ID):
		case report.LacksLSNs && slices.Contains(state.ListWitnessCoordinators(), node.ID):
			addProblem(nil, "the coordinator on node %d has yet to catch up as a witness; stop no other, and read its log if this lasts", node.ID)
		case report.IsWithdrawn:
			addProblem(nil, "the gateway on node %d is cut off from the coordinators or from a shard, and has sent its clients to other gateways; repair its network", node.ID)
		case report.LacksSequencer && len(absentWitnesses) == 0:
			addProblem(nil, "node %d gets no revisions; it must reach a majority of the coordinators", node.ID)
		}
	}
	return problems
}
