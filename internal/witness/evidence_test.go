package witness

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// buildEvidence gives the coordinators 1 to len(states) those states. One in stateUnknown is absent.
func buildEvidence(states []State) evidence {
	e := evidence{answers: map[domain.NodeID]answer{}}
	for index, state := range states {
		node := domain.NodeID(index + 1)
		if e.members.Coordinators = append(e.members.Coordinators, node); state != stateUnknown {
			e.answers[node] = answer{state: state, isListFinal: true}
		}
	}
	return e
}

func TestRestartsNeedAnOperatorOnlyAsDocumented(t *testing.T) {
	const all, zone = 6, -1
	for name, test := range map[string]struct {
		absentCount, rebootedCount int
		isAutomatic                [3]bool
	}{
		"processes restart beside a lost zone":   {zone, 0, [3]bool{true, true, true}},
		"all machines lose power":                {0, all, [3]bool{true, true, true}},
		"one is lost and one reboots":            {1, 1, [3]bool{false, true, true}},
		"all lose power and one never returns":   {1, all, [3]bool{false, false, true}},
		"a zone is lost and one reboots":         {zone, 1, [3]bool{false, false, true}},
		"a zone is lost and two reboot together": {zone, 2, [3]bool{}},
	} {
		for column, size := range []int{3, 5, 6} {
			states, absentCount := make([]State, size), test.absentCount
			if absentCount == zone {
				absentCount = (size + 2) / 3
			}
			for index := range size - absentCount {
				if states[index] = StateVerified; index < test.rebootedCount {
					states[index] = StateUnverified
				}
			}
			require.Equal(t, test.isAutomatic[column], buildEvidence(states).evaluate() == verdictConfirmed, "%s, with %d coordinators", name, size)
		}
	}
}

// An LSN has W holders, less one for each new witness, or for a removal. No quorum may hide them all behind absent witnesses and f faults.
func TestEveryQuorumHasAnIntactHolder(t *testing.T) {
	var visitStates func(states []State)
	visitStates = func(states []State) {
		var counts [stateCount]int
		for _, state := range states {
			counts[state]++
		}
		size, e := len(states), buildEvidence(states)
		hiddenCount := counts[stateUnknown] + min((size-1)/2, counts[StateWiped]+counts[StateUnverified])
		if isInFaultModel := counts[StateWiped] <= (size-1)/2; isInFaultModel && counts[stateUnknown] > 0 && e.evaluate() == verdictConfirmed {
			require.Less(t, hiddenCount, size/2+1-counts[StateNew], "states %v", states)
			for node, given := range e.answers {
				e.answers[node] = answer{state: given.state}
			}
			if e.evaluate() == verdictConfirmed {
				require.Less(t, hiddenCount, (size+1)/2, "states %v after a removal", states)
			}
		}
		if counts[StateVerified] > size/2 {
			require.Equal(t, verdictConfirmed, e.evaluate(), "states %v", states)
		}
		for state := State(0); size < 7 && state < stateCount; state++ {
			visitStates(append(states, state))
		}
	}
	visitStates(nil)
}

// Node 3 replaces node 4, which has attested an LSN together with node 1.
func TestAllWitnessesAreNoQuorumWithoutAReplacedHolder(t *testing.T) {
	e := buildEvidence([]State{StateUnverified, StateVerified, StateNew})
	e.answers[3] = answer{state: StateNew}
	list := coordinatorList{CatalogVersion: 3, Nodes: e.members.Coordinators}
	for name, test := range map[string]struct {
		members  Members
		expected verdict
	}{
		"the view has the list":        {Members{Coordinators: list.Nodes, LeavingCoordinators: []domain.NodeID{4}}, verdictConfirmed},
		"the view has the successor":   {Members{CatalogVersion: 2, Coordinators: []domain.NodeID{1, 2, 4}, JoiningCoordinators: []domain.NodeID{3}}.adoptList(list), verdictConfirmed},
		"the view had the list before": {Members{Coordinators: list.Nodes}, verdictNoIntactHolder},
		"the view is older":            {Members{CatalogVersion: 1, Coordinators: []domain.NodeID{1, 2, 5}}.adoptList(list), verdictNoIntactHolder},
	} {
		e.members = test.members
		delete(e.answers, 4)
		require.Equal(t, verdictNoIntactHolder, e.evaluate(), name)
		e.answers[4], e.answers[5] = answer{state: StateVerified}, answer{}
		require.Equal(t, test.expected, e.evaluate(), name)
	}
}

func TestWitnessWithAFormerListDoesNotCallTheCurrentOneFinal(t *testing.T) {
	response := &reply{Coordinators: coordinatorList{CatalogVersion: 1, Nodes: []domain.NodeID{1, 2, 3, 4, 5}}, IsListFinal: true}
	require.True(t, newAnswer(response, response.Coordinators.Nodes).isListFinal)
	require.False(t, newAnswer(response, []domain.NodeID{1, 2, 3, 4}).isListFinal)
}

// Node 3 has replaced node 5, has left, and now replaces node 4, which alone has an intact LSN. Node 1 has returned on a
// snapshot from the first of those changes, and has got no newer view.
func TestKnownIssueRecurringListNamesAFormerPredecessor(t *testing.T) {
	e := buildEvidence([]State{StateUnverified, StateVerified, StateNew})
	e.answers[3], e.answers[5] = answer{state: StateNew}, answer{state: StateVerified}
	e.members.LeavingCoordinators = []domain.NodeID{4}
	require.Equal(t, verdictNoIntactHolder, e.evaluate(), "with the current view")
	var violation error
	if e.members.LeavingCoordinators = []domain.NodeID{5}; e.evaluate() == verdictConfirmed {
		violation = errors.New("the check passes without the replaced witness")
	}
	knownissue.ExpectFailure(t, violation, "without the replaced witness")
}
