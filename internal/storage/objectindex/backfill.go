package objectindex

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// BackfillItem describes the version that was the latest of its key when the leader read it.
type BackfillItem struct {
	Key         string
	ModRevision domain.Revision
	Digest      Digest
}

// Code implements codec.Coder.
func (m *BackfillItem) Code(c *codec.Codec) {
	c.CodeString(&m.Key)
	codec.CodeInt(c, &m.ModRevision)
	m.Digest.Code(c)
}

// BackfillStep indexes the live keys from Cursor to NextCursor. It carries their digests, so that no replica reads
// a value while it applies the step.
type BackfillStep struct {
	ID uint32
	// NextCursor is empty in the last step.
	Cursor, NextCursor string
	Items              []BackfillItem
	// HasAlteredValue is true if an item has the unknown term because no replica has its value intact.
	HasAlteredValue bool
}

// Code implements codec.Coder.
func (m *BackfillStep) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codec.CodeInt(c, &m.ID)
	c.CodeString(&m.Cursor)
	c.CodeString(&m.NextCursor)
	codec.CodeList(c, &m.Items, (*BackfillItem).Code)
	if c.RequireVersion(codec.Version7, m.HasAlteredValue) {
		c.CodeBool(&m.HasAlteredValue)
	}
}

// NewBackfillStep returns the step for the first page of the latest versions in x.GetBackfillSpan. The caller has
// read page after x was published, and has verified its values. A version without a Value gets the unknown term.
func (x *Index) NewBackfillStep(page *wire.ScanReply) *BackfillStep {
	step := &BackfillStep{ID: x.ID, Cursor: x.BackfillCursor, Items: make([]BackfillItem, len(page.KeyValues))}
	if page.HasMore {
		step.NextCursor = page.GetNextKey()
	}
	var viewer payload.Viewer
	for position, version := range page.KeyValues {
		view := viewer.ReadView(version.Key, version.Value)
		step.Items[position] = BackfillItem{Key: version.Key, ModRevision: version.ModRevision, Digest: x.ComputeDigest(&view)}
	}
	return step
}

// ApplyBackfillStep ignores a step that does not continue its index. getLatest returns the metadata of a key's latest
// version, and lastRevision is at or above the revision of every stored version.
func (w *Writer) ApplyBackfillStep(step *BackfillStep, getLatest func(key string) (domain.KeyValue, error), lastRevision domain.Revision) error {
	position := slices.IndexFunc(w.state.Indexes, func(index Index) bool { return index.ID == step.ID })
	if position < 0 || w.state.Indexes[position].IsComplete() || w.state.Indexes[position].BackfillCursor != step.Cursor {
		return nil
	}
	for _, item := range step.Items {
		latest, err := getLatest(item.Key)
		if err != nil {
			return err
		}
		// RecordChange has indexed any later version.
		if latest.ModRevision == item.ModRevision {
			w.setTerm(step.ID, item.Key, optionalTerm{w.createTerm(position, item.Digest), true})
		}
	}
	// The versions that were replaced before their key was covered have no entries.
	index := w.updateIndex(position)
	index.hasAlteredValue = index.hasAlteredValue || step.HasAlteredValue
	if index.BackfillCursor = step.NextCursor; !failpoint.IsEnabled("index-serves-history-before-backfill") {
		index.CompleteRevision = lastRevision
	}
	return nil
}
