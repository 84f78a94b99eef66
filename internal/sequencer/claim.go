package sequencer

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// An allocation can confirm the caller's leadership, which saves the round trip to its followers.
//
// Every allocation of a shard's leader carries a Claim, and each member remembers the highest term
// of each shard. A member attests an allocation that ends at R if its counter is at least R and it
// has seen no later term. If a majority attests, every revision of a later leader is above R: one of
// the K offers that bound its range from below comes from an attesting member, which made
// that offer after its attestation.
//
// Members keep the terms in memory, so an attestation counts only if the leader knows that no later
// leader existed when the member started. Trust records that. See journal/leadership-confirmation.md.

// Claim states that the caller leads Shard in Term.
type Claim struct {
	Shard domain.ShardID
	Term  uint64
	// If HasTypeList is set, the revisions go only to writes of Types, and otherwise they may change any key of the shard
	// or its ownership. An encoding without these fields therefore declares everything; see ReadShardBounds.
	HasTypeList bool      `since:"6"`
	Types       []KeyHash `since:"6"`
}

// Code implements codec.Coder.
func (m *Claim) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Term)
	if c.HasVersion(codec.Version6) {
		c.CodeBool(&m.HasTypeList)
		codec.CodeList(c, &m.Types, (*KeyHash).Code)
	}
}

// incarnation identifies one start of one member in one epoch. It is never zero.
type incarnation int64

// attestations has an element for each member of one epoch: the incarnation that attested, or zero.
type attestations []incarnation

// Code implements codec.Coder.
func (m *attestations) Code(c *codec.Codec) {
	codec.CodeList(c, (*[]incarnation)(m), func(member *incarnation, c *codec.Codec) { codec.CodeInt(c, member) })
}

// attestation is one member's statement that it had seen no later term when it reached counter.
type attestation struct {
	member  incarnation
	counter domain.Revision
}

// Trust holds the member incarnations whose attestations one leader accepts. It must not outlive the
// leader's term. The zero value trusts no member.
type Trust struct {
	members [cluster.MaxSequencerMembers]incarnation
}

// AddMembers trusts the members that attested result. The caller must have confirmed its leadership
// with a quorum of its shard, contacted after it received result.
func (t *Trust) AddMembers(result Range) {
	for index, member := range result.attestations {
		if member != 0 {
			t.members[index] = member
		}
	}
}

// ConfirmsLeadership reports whether every revision of a later leader is above result.Last.
func (t *Trust) ConfirmsLeadership(result Range) bool {
	count := 0
	for index, member := range result.attestations {
		if member != 0 && (member == t.members[index] || (failpoint.IsEnabled("attestation-of-restarted-member") && t.members[index] != 0)) {
			count++
		}
	}
	return count >= getMajority(len(result.attestations))
}

// recordClaims raises the remembered terms, and reports whether no claim is superseded.
func (m *Member) recordClaims(claims []Claim) (areCurrent bool) {
	areCurrent = true
	for _, claim := range claims {
		m.terms[claim.Shard] = max(m.terms[claim.Shard], claim.Term)
	}
	// A relay may combine the claims of two leaders of one shard, in either order.
	for _, claim := range claims {
		areCurrent = areCurrent && (claim.Term == m.terms[claim.Shard] || failpoint.IsEnabled("attestation-ignores-term"))
	}
	return areCurrent
}

func (t *replySet) recordAttestation(index int, reply *allocateReply) {
	if reply.Attester != 0 && reply.Counter >= t.attested[index].counter {
		t.attested[index] = attestation{member: reply.Attester, counter: reply.Counter}
	}
}

// listAttestations returns the members that attested revision.
func (t *replySet) listAttestations(revision domain.Revision) attestations {
	result := make(attestations, t.memberCount)
	for index := range result {
		if t.attested[index].counter >= revision {
			result[index] = t.attested[index].member
		}
	}
	return result
}
