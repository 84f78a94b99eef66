package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// raiseCeilingAbove leaves at least one step between revision and the ceiling.
func (t *transaction) raiseCeilingAbove(revision domain.Revision) error {
	if revision > cluster.MaxRevision-cluster.CeilingStep {
		return NewError(ErrConflict, "revision %d is too close to the maximum %d", revision, cluster.MaxRevision)
	}
	t.Sequencer.Ceiling = max(t.Sequencer.Ceiling, revision+t.GetCeilingStep())
	return nil
}

// maxRestartGapCount bounds the state of a cluster that restarts without being used.
const maxRestartGapCount = 64

// raiseCeilingAfterSkip is raiseCeilingAbove for counters that continue at base. It adds a gap if the last one ends there.
func (t *transaction) raiseCeilingAfterSkip(base domain.Revision) error {
	if err := t.raiseCeilingAbove(base); err != nil {
		return err
	}
	gaps, last := t.Sequencer.RestartGaps, t.Sequencer.Gap
	if len(gaps) > 0 {
		last = gaps[len(gaps)-1]
	}
	if last.End > 0 && last.End == base && len(gaps) < maxRestartGapCount {
		t.Sequencer.RestartGaps = append(slices.Clip(gaps), cluster.RevisionGap{Start: base + cluster.InitialGapStart, End: t.Sequencer.Ceiling})
	}
	return nil
}

func (t *transaction) checkOpenEpoch(epoch uint64) error {
	if t.Sequencer.Epoch != epoch || t.Sequencer.IsSealed {
		return NewError(ErrConflict, "sequencer epoch %d is not open", epoch)
	}
	return nil
}

// StartMember returns the initial counter of a member in Result.Value: the old value of a
// fetch-and-add on the ceiling. The first start in an epoch gets the epoch's base instead, because
// no earlier process has answered for the member.
type StartMember struct {
	Epoch  uint64
	Member cluster.SequencerMember
}

func (c StartMember) apply(t *transaction) error {
	if err := t.checkOpenEpoch(c.Epoch); err != nil {
		return err
	}
	sequencer := &t.Sequencer
	index := slices.IndexFunc(sequencer.Members, c.Member.HasSameIdentity)
	switch {
	case index < 0:
		return NewError(ErrConflict, "node %d with disk %x is not a member of sequencer epoch %d", c.Member.Node, c.Member.Disk, c.Epoch)
	case sequencer.Members[index].HasStarted:
		t.value = uint64(sequencer.Ceiling)
		return t.raiseCeilingAfterSkip(sequencer.Ceiling)
	}
	sequencer.Members = slices.Clone(sequencer.Members)
	sequencer.Members[index].HasStarted, t.value = true, uint64(sequencer.Base)
	return nil
}

// RaiseCeiling moves the ceiling one step above a member's Counter.
type RaiseCeiling struct {
	Epoch   uint64
	Counter domain.Revision
	// KeepsInitialGap removes only Sequencer.RestartGaps.
	KeepsInitialGap bool `json:",omitempty" since:"5"`
}

func (c RaiseCeiling) apply(t *transaction) error {
	if err := t.checkOpenEpoch(c.Epoch); err != nil {
		return err
	}
	if t.Sequencer.RestartGaps = nil; !c.KeepsInitialGap {
		t.Sequencer.Gap = cluster.RevisionGap{}
	}
	return t.raiseCeilingAbove(min(c.Counter, t.Sequencer.Ceiling))
}

// SealEpoch makes the catalog refuse the starts and raises of Epoch.
type SealEpoch struct {
	Epoch uint64
}

func (c SealEpoch) apply(t *transaction) error {
	if t.Sequencer.Epoch != c.Epoch {
		return NewError(ErrConflict, "the sequencer epoch is %d, not %d", t.Sequencer.Epoch, c.Epoch)
	}
	t.Sequencer.IsSealed = true
	return nil
}

// OpenEpoch starts the successor of the sealed epoch Previous, a majority of which has stopped.
type OpenEpoch struct {
	Previous uint64
}

func (c OpenEpoch) apply(t *transaction) error {
	if t.Sequencer.Epoch != c.Previous || !t.Sequencer.IsSealed {
		return NewError(ErrConflict, "sequencer epoch %d is not the current sealed epoch", c.Previous)
	}
	base := max(t.Sequencer.Ceiling, t.GetLastRecoveryRevision())
	if failpoint.IsEnabled("epoch-opens-below-ceiling") {
		base = max(base-cluster.CeilingStep, 1)
	}
	if t.NeedsFloor() {
		t.HistoryFloor, t.CompactRevision = base, base
	}
	if t.NeedsChecksumRevision() {
		t.ChecksumRevision = base + 1
	}
	t.Sequencer = cluster.Sequencer{Epoch: c.Previous + 1, Members: t.ListSequencerCandidates(), Base: base, HasBounds: t.SupportsBounds(), Gap: t.Sequencer.Gap, RestartGaps: t.Sequencer.RestartGaps}
	return t.raiseCeilingAfterSkip(base)
}
