package witness

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// verdict is the state of a disk check or a merge. Each value but verdictConfirmed describes a wait and how to end it.
type verdict string

const (
	verdictConfirmed      verdict = ""
	verdictUnknownMembers verdict = "no coordinator has supplied the catalog; start a majority of the coordinators"
	verdictNoMajority     verdict = "too few coordinators have answered; start the absent ones"
	verdictNoIntactHolder verdict = "the coordinators that have answered may lack what the absent ones know, since machines have restarted or disks were replaced; start the absent ones"
	verdictNoUnlistedNode verdict = "the disk may be older than the nodes that only the cluster file names; start one of them, or remove them from the file"
	verdictNoNamedWitness verdict = "the coordinator for which --accept-copied-disk was issued has not answered; start it"
)

// quorumKind selects the answers that a check or a merge needs.
type quorumKind int

const (
	// quorumIntactHolder is a majority that includes an intact holder of each attested LSN.
	quorumIntactHolder quorumKind = iota
	// quorumMajority is any majority. It suffices for a disk that matches its BootRecord, and after the operator has given up the absent nodes.
	quorumMajority
	// quorumOtherMajority is any majority without the node itself.
	quorumOtherMajority
)

// answer is what a reply says of its sender.
type answer struct {
	state       State
	startID     uint64
	isListFinal bool
	// hasCatalog is true if the sender knows a state of the catalog.
	hasCatalog bool
}

// newAnswer takes the reply to a round under the list coordinators. A sender with an older list knows nothing of that one's change.
func newAnswer(response *reply, coordinators []domain.NodeID) answer {
	return answer{
		state: response.getState(), startID: response.StartID, hasCatalog: response.Coordinators.CatalogVersion > 0,
		isListFinal: response.IsListFinal && slices.Equal(response.Coordinators.Nodes, coordinators),
	}
}

// evidence is the input of a disk check or a merge. No answer in it contradicts the disk, since that ends the check.
type evidence struct {
	members Members
	self    domain.NodeID
	kind    quorumKind
	// namedWitness, unless zero, must be among answers; see acceptance.
	namedWitness domain.NodeID
	// isMerge lets the predecessor of self answer for it.
	isMerge bool
	// excludesSelf keeps self from counting toward a majority.
	excludesSelf bool
	// answers includes that of self.
	answers map[domain.NodeID]answer
}

func (e evidence) isAbsent(node domain.NodeID) bool {
	_, hasAnswered := e.answers[node]
	return !hasAnswered
}

func (e evidence) listAbsent(nodes []domain.NodeID) []domain.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node domain.NodeID) bool { return !e.isAbsent(node) })
}

// evaluate returns verdictConfirmed if the answers are a quorum. Those of all coordinators are if no further evidence exists.
func (e evidence) evaluate() verdict {
	absentCount := len(e.listAbsent(e.members.Coordinators))
	answerCount := len(e.members.Coordinators) - absentCount
	if (e.kind == quorumOtherMajority || e.excludesSelf) && e.members.isWitness(e.self) {
		answerCount--
	}
	switch {
	case e.members.IsIncomplete:
		return verdictUnknownMembers
	case e.kind == quorumIntactHolder && e.lacksUnlistedNode():
		return verdictNoUnlistedNode
	case absentCount == 0 && (e.kind != quorumIntactHolder || !e.lacksPredecessor()):
		return verdictConfirmed
	case answerCount < e.members.getMajority():
		return verdictNoMajority
	case e.hasIntactHolder():
		return verdictConfirmed
	case e.kind == quorumIntactHolder:
		return verdictNoIntactHolder
	case e.namedWitness != 0 && e.isAbsent(e.namedWitness):
		return verdictNoNamedWitness
	}
	return verdictConfirmed
}

// lacksUnlistedNode reports whether an absent node of Members.UnlistedNodes may be the only one to know of further coordinators.
func (e evidence) lacksUnlistedNode() bool {
	nodes := e.members.UnlistedNodes
	return slices.ContainsFunc(nodes, e.isAbsent) && !slices.ContainsFunc(nodes, func(node domain.NodeID) bool { return e.answers[node].hasCatalog })
}

// lacksPredecessor reports whether a replaced witness may exist that has not answered, beside a successor that has not
// merged. An LSN then has W-1 holders in the list, and in an odd list all of those may have lost it.
func (e evidence) lacksPredecessor() bool {
	mayBeSuccessor := func(node domain.NodeID) bool {
		return e.answers[node].state == StateNew || e.answers[node].state == stateUnknown
	}
	// The view may have the same list from before a coordinator has left and returned. Otherwise the successor's view will catch up.
	mayBeOutdated := !e.members.isAdopted && len(e.members.LeavingCoordinators) == 0 && slices.ContainsFunc(e.members.Coordinators, func(node domain.NodeID) bool {
		return e.answers[node].state == StateNew && !e.answers[node].isListFinal
	})
	return len(e.members.Coordinators)%2 == 1 && slices.ContainsFunc(e.members.Coordinators, mayBeSuccessor) &&
		(mayBeOutdated || e.members.hasUnknownPredecessor || slices.ContainsFunc(e.members.listPredecessors(), e.isAbsent))
}

// hasIntactHolder reports whether fewer than W witnesses can have stored an LSN that no answer shows:
//
//	absent + wiped + min(max(0, f - wiped), unverified) < W
//
// A new witness counts as absent, for its predecessor or for the increase of W. An even list without a new witness may
// result from a removal, which leaves W as it was. The removed witness then counts as absent, until the others have merged.
func (e evidence) hasIntactHolder() bool {
	var counts [stateCount]int
	mayFollowRemoval := false
	for _, node := range e.members.Coordinators {
		counts[e.getState(node)]++
		mayFollowRemoval = mayFollowRemoval || !e.isAbsent(node) && !e.answers[node].isListFinal
	}
	size, changedCount := len(e.members.Coordinators), counts[StateNew]
	if size%2 == 0 && mayFollowRemoval {
		changedCount = max(changedCount, 1)
	}
	rollbackCount := min(max(0, (size-1)/2-counts[StateWiped]), counts[StateUnverified])
	return counts[stateUnknown]+changedCount+counts[StateWiped]+rollbackCount < e.members.getMajority()
}

// getState returns the state with which node counts, which is stateUnknown if it is absent.
func (e evidence) getState(node domain.NodeID) State {
	state, leaving := e.answers[node].state, e.members.LeavingCoordinators
	isNotVerified := func(other domain.NodeID) bool { return e.answers[other].state != StateVerified }
	switch {
	case state == StateUnverified && node == e.self && failpoint.IsEnabled("coordinator-witnesses-itself"),
		state == StateUnverified && node != e.self && failpoint.IsEnabled("unverified-witness-confirms-a-disk"):
		return StateVerified
	case state == StateNew && node == e.self && e.isMerge && len(leaving) > 0 && !slices.ContainsFunc(leaving, isNotVerified):
		return StateVerified // The predecessor is among leaving.
	}
	return state
}
