package cluster

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// MaxSequencerMembers bounds the members of an epoch, and so the voters of the catalog.
	MaxSequencerMembers = 8
	// CeilingStep is State.GetCeilingStep before format version 5, and bounds the distance of the ceiling from the
	// highest counter. It lasts over five minutes at 100,000 writes per second.
	CeilingStep domain.Revision = 1 << 28
	// smallCeilingStep is what ComputeClockRevision gains in 0.1 s, so that a restart hardly waits for it.
	smallCeilingStep domain.Revision = 1 << 20
	// MaxRevision bounds the ceiling, so that every revision is exact as a float64.
	MaxRevision domain.Revision = 1<<53 - 1
)

// SequencerMember is one member of an epoch. Only a process on Node that has Disk may run it.
type SequencerMember struct {
	Node domain.NodeID `json:"node"`
	Disk domain.DiskID `json:"disk"`
	// HasStarted reports that some process may have run the member in this epoch.
	HasStarted bool `json:"has_started,omitempty"`
}

// Sequencer is the durable state of the revision sequencer.
type Sequencer struct {
	// Epoch numbers the membership. It is zero until the first epoch of a new or recovered cluster opens.
	Epoch uint64 `json:"epoch"`
	// Members is sorted by Node. A member's index and identity are constant within an epoch.
	Members []SequencerMember `json:"members"`
	// IsSealed makes the catalog refuse the starts and raises of Epoch.
	IsSealed bool `json:"is_sealed,omitempty"`
	// Base is positive, and at or above every counter of every earlier epoch.
	Base domain.Revision `json:"base"`
	// Ceiling is at or above every counter. It never decreases.
	Ceiling domain.Revision `json:"ceiling"`
	// HasBounds makes the members report the bounds of keys. It is constant within an epoch, and never cleared.
	HasBounds bool `json:"has_bounds,omitempty" since:"3"`
	// Gap lies between the first revisions of a new cluster and those that follow a restart. It proves to an import
	// that no client has them. The first raise of the ceiling removes it.
	Gap RevisionGap `json:"gap,omitzero" since:"5"`
	// RestartGaps has one gap for each later skip to the ceiling, in ascending order. A raise removes all of them.
	RestartGaps []RevisionGap `json:"restart_gaps,omitempty" since:"5"`
}

// FindRestartGap returns the first of RestartGaps that ends above revision, or zero.
func (s *Sequencer) FindRestartGap(revision domain.Revision) RevisionGap {
	for _, gap := range s.RestartGaps {
		if revision < gap.End {
			return gap
		}
	}
	return RevisionGap{}
}

// InitialGapStart leaves a new cluster enough revisions for a few moves.
const InitialGapStart domain.Revision = 256

// RevisionGap states that no counter has ever been above Start and below End. The zero value is empty.
type RevisionGap struct {
	Start domain.Revision `json:"start"`
	End   domain.Revision `json:"end"`
}

// Overlaps reports whether the gap has a revision from first through last.
func (g RevisionGap) Overlaps(first, last domain.Revision) bool {
	return first < g.End && last > g.Start
}

// GetCeilingStep returns how far one member start, epoch or raise moves the ceiling.
func (s *State) GetCeilingStep() domain.Revision {
	if s.GetFormatVersion() >= codec.Version5 {
		return smallCeilingStep
	}
	return CeilingStep
}

// SupportsBounds reports whether a new epoch has Sequencer.HasBounds.
func (s *State) SupportsBounds() bool { return s.GetFormatVersion() >= codec.Version3 }

// ListSequencerCandidates returns the members that the sequencer should have: one for each catalog
// replica that is not leaving, sorted by Node.
func (s *State) ListSequencerCandidates() []SequencerMember {
	var members []SequencerMember
	if shard := s.FindShard(domain.CatalogShard); shard != nil {
		for _, replica := range shard.Replicas {
			if !replica.IsLeaving {
				members = append(members, SequencerMember{Node: replica.ID.GetNode(), Disk: replica.Disk})
			}
		}
	}
	slices.SortFunc(members, func(a, b SequencerMember) int { return cmp.Compare(a.Node, b.Node) })
	return members
}

// HasSameIdentity reports whether both members are bound to the same node and disk.
func (m SequencerMember) HasSameIdentity(other SequencerMember) bool {
	return m.Node == other.Node && m.Disk == other.Disk
}

// NeedsChecksumRevision reports whether a new sequencer epoch would set ChecksumRevision.
func (s *State) NeedsChecksumRevision() bool {
	return s.ChecksumRevision == 0 && s.GetFormatVersion() >= codec.Version4 && !s.IsIngesting
}
