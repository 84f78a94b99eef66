package integrity

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// checksumVote is the checksum of one member's state in a comparison.
type checksumVote struct {
	member   domain.ReplicaID
	checksum string
	lineage  raftstore.Lineage
}

// comparisonResult is what the votes of a comparison show about one checksum.
type comparisonResult int

const (
	// resultInconclusive means that no vote differs, but that the votes are too few or are copies of one another.
	resultInconclusive comparisonResult = iota
	// resultConfirmed means that an independent majority, or every voter, has the checksum.
	resultConfirmed
	// resultDiverged means that an independent majority has another checksum.
	resultDiverged
	// resultDisputed means that the votes differ, and that none has an independent majority.
	resultDisputed
)

// voteCounter evaluates the votes of one comparison. It does no I/O.
type voteCounter struct {
	votes     []checksumVote
	voters    []domain.ReplicaID
	hasQuorum func(isCounted func(domain.ReplicaID) bool) bool
}

func (c voteCounter) evaluateChecksum(checksum string) comparisonResult {
	agreeing := c.listVotes(checksum)
	isUnanimous := len(agreeing) == len(c.votes)
	switch {
	case c.hasIndependentQuorum(nil, agreeing) || failpoint.IsEnabled("divergence-is-ignored"),
		isUnanimous && !slices.ContainsFunc(c.voters, func(id domain.ReplicaID) bool { return !containsMember(agreeing, id) }):
		return resultConfirmed
	case isUnanimous:
		return resultInconclusive
	case slices.ContainsFunc(c.votes, func(vote checksumVote) bool { return c.hasIndependentQuorum(nil, c.listVotes(vote.checksum)) }):
		return resultDiverged
	default:
		return resultDisputed
	}
}

func (c voteCounter) listVotes(checksum string) []checksumVote {
	return slices.DeleteFunc(slices.Clone(c.votes), func(vote checksumVote) bool { return vote.checksum != checksum })
}

// hasIndependentQuorum reports whether selected and some of candidates form a quorum in which no two
// lineages share a replica.
func (c voteCounter) hasIndependentQuorum(selected, candidates []checksumVote) bool {
	for index, candidate := range candidates {
		isRelated := slices.ContainsFunc(selected, func(vote checksumVote) bool { return !vote.lineage.IsIndependentOf(candidate.lineage) })
		if (!isRelated || failpoint.IsEnabled("copy-counts-as-a-vote")) && c.hasIndependentQuorum(append(slices.Clip(selected), candidate), candidates[index+1:]) {
			return true
		}
	}
	return c.hasQuorum(func(id domain.ReplicaID) bool { return containsMember(selected, id) })
}

func containsMember(votes []checksumVote, id domain.ReplicaID) bool {
	return slices.ContainsFunc(votes, func(vote checksumVote) bool { return vote.member == id })
}

// describeVotes returns the evidence that an operator needs to settle a dispute.
func (c voteCounter) describeVotes() string {
	var parts []string
	for _, vote := range c.votes {
		part := fmt.Sprintf("node %d has %.4x", vote.member.GetNode(), vote.checksum)
		var sources []domain.NodeID
		for _, id := range vote.lineage {
			if id != vote.member {
				sources = append(sources, id.GetNode())
			}
		}
		if len(sources) > 0 {
			part += fmt.Sprint(" (copied from nodes ", sources, ")")
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}
