package integrity

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

func TestOnlyAnIndependentMajorityRejectsAChecksum(t *testing.T) {
	newVote := func(checksum string, ids ...domain.ReplicaID) checksumVote {
		return checksumVote{member: ids[0], checksum: checksum, lineage: raftstore.NewLineage(ids...)}
	}
	for name, test := range map[string]struct {
		voterCount int
		otherVotes []checksumVote
		expected   comparisonResult
	}{
		"independent majority":        {3, []checksumVote{newVote("other", 2), newVote("other", 3)}, resultDiverged},
		"source and copy":             {3, []checksumVote{newVote("other", 2), newVote("other", 3, 2)}, resultDisputed},
		"copies of a removed replica": {3, []checksumVote{newVote("other", 2, 9), newVote("other", 3, 9)}, resultDisputed},
		"copy of the minority":        {3, []checksumVote{newVote("other", 2, 1), newVote("other", 3)}, resultDiverged},
		"unknown lineage":             {3, []checksumVote{newVote("other", 2), {member: 3, checksum: "other"}}, resultDisputed},
		"learner":                     {3, []checksumVote{newVote("other", 2), newVote("other", 4)}, resultDisputed},
		"own copy against a third":    {3, []checksumVote{newVote("own", 2, 1), newVote("other", 3)}, resultDisputed},
		"own copy alone":              {3, []checksumVote{newVote("own", 2, 1)}, resultInconclusive},
		"all voters are copies":       {3, []checksumVote{newVote("own", 2, 1), newVote("own", 3, 1)}, resultConfirmed},
		"own independent majority":    {3, []checksumVote{newVote("own", 2), newVote("other", 3)}, resultConfirmed},
		"two lineages of five voters": {5, []checksumVote{newVote("other", 2), newVote("other", 3, 2), newVote("other", 4), newVote("other", 5, 4)}, resultDisputed},
		"three lineages of five":      {5, []checksumVote{newVote("other", 2, 3, 4), newVote("other", 3), newVote("other", 4), newVote("other", 5)}, resultDiverged},
	} {
		state := raftstore.AppliedState{Voters: []domain.ReplicaID{1, 2, 3, 4, 5}[:test.voterCount]}
		counter := voteCounter{votes: append(test.otherVotes, newVote("own", 1)), voters: state.Voters, hasQuorum: state.HasQuorum}
		assert.Equal(t, test.expected, counter.evaluateChecksum("own"), name)
	}
}
