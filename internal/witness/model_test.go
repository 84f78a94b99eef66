package witness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const modelSize, modelRollbackCount = 3, 3

type modelWitness struct {
	hasLSN, isUnverified bool
	incarnations         [modelSize]uint8
	// sent holds the incarnations in the witness's last acknowledgement, which the attester may receive at any later time.
	hasSent bool
	sent    [modelSize]uint8
}

// modelState is the attestation of one LSN, which covers a vote or an entry.
type modelState struct {
	witnesses     [modelSize]modelWitness
	rollbackCount int
	isAttested    bool
}

func (m modelState) hasQuorum(sendsIncarnations bool) bool {
	lsn, set := DurableLSN{Disk: 1, Sequence: 1}, acknowledgementSet{}
	for index, w := range m.witnesses {
		response := &reply{LSN: lsn, MayLackLSNs: !w.hasSent}
		for other := 0; sendsIncarnations && other < modelSize; other++ {
			response.LSNs = append(response.LSNs, DurableLSN{Disk: getIncarnationDisk(domain.NodeID(other + 1)), Sequence: uint64(w.sent[other])})
		}
		set.addReply(domain.NodeID(index+1), lsn, response)
	}
	return set.hasMajority(buildEvidence(make([]State, modelSize)).members, lsn.Sequence, 0)
}

// listSuccessors lets each witness acknowledge the LSN, lose all state, or merge. A merge among three needs all of them.
func (m modelState) listSuccessors() (successors []modelState) {
	hasFault := slices.ContainsFunc(m.witnesses[:], func(w modelWitness) bool { return w.isUnverified })
	for index := range m.witnesses {
		next := m
		w := &next.witnesses[index]
		if !w.isUnverified {
			w.hasLSN, w.hasSent, w.sent = true, true, w.incarnations
			if successors = append(successors, next); !hasFault && m.rollbackCount < modelRollbackCount {
				next = m
				w.hasLSN, w.isUnverified, w.incarnations, next.rollbackCount = false, true, [modelSize]uint8{}, m.rollbackCount+1
				successors = append(successors, next)
			}
			continue
		}
		for _, other := range m.witnesses {
			w.hasLSN, w.isUnverified = w.hasLSN || other.hasLSN, false
			for node, number := range other.incarnations {
				w.incarnations[node] = max(w.incarnations[node], number)
			}
		}
		number := w.incarnations[index] + 1
		for other := range next.witnesses {
			next.witnesses[other].incarnations[index] = number
		}
		successors = append(successors, next)
	}
	return successors
}

// findLoss reports whether a reachable state confirms a disk without an attested LSN, while its holders are absent.
func findLoss(sendsIncarnations bool) bool {
	isVisited := map[modelState]bool{}
	for queue := []modelState{{}}; len(queue) > 0; queue = queue[1:] {
		current, states := queue[0], make([]State, modelSize)
		for index, w := range current.witnesses {
			if w.isUnverified {
				states[index] = StateUnverified
			} else if !w.hasLSN {
				states[index] = StateVerified
			}
		}
		current.isAttested = current.isAttested || current.hasQuorum(sendsIncarnations)
		if current.isAttested && buildEvidence(states).evaluate() == verdictConfirmed {
			return true
		}
		for _, next := range current.listSuccessors() {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return false
}

func TestRollbacksInTurnLoseNoAttestedLSN(t *testing.T) {
	require.False(t, findLoss(true))
	require.True(t, findLoss(false), "the model finds no loss without incarnations")
}
