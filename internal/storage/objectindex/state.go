// Package objectindex keeps versioned indexes of Kubernetes objects by a label or a field, in the database of a replica.
//
// An index only proposes candidates: the reader fetches each key at its revision and applies the selector. So a
// surplus entry costs time, and only a missing one could give a wrong answer.
//
// Each live version has one term in each index of its type. An entry (term, key, end) states that a version of key
// below the revision end may have the term. These invariants hold for a complete index:
//
//  1. The latest version of a key, if it is live, has an open entry, and the key's term record holds its term.
//  2. A change of the term at revision R, or a deletion at R, replaces that entry with a closed one that ends at R.
//  3. A closed entry is deleted only after the compaction revision has passed its end.
//
// Every stored version, whether written, moved or restored, passes through Writer.RecordChange in the batch that
// stores it. A new index is incomplete until a backfill has covered the keys that existed before it, and then serves
// the revisions from Index.CompleteRevision on.
//
// The stored bytes depend only on the sequence of calls: a previous value that is not cached, or that is damaged
// on one replica, is replaced by the term record. An entry that is altered in the memory of one replica is an exception,
// which the comparison of the replicas repairs. journal/object-indexes.md has the alternatives.
//
// A Writer is not safe for concurrent use. Any number of Cursors may run beside it, each on its own view.
package objectindex

import (
	"bytes"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Index is the state of one index on one shard.
type Index struct {
	// ID is never reused on the shard.
	ID         uint32
	Definition domain.Index
	// BackfillCursor is the first key that the backfill has not covered. It is empty once the index is complete.
	BackfillCursor string
	// CompleteRevision is the lowest revision that a complete index serves.
	CompleteRevision domain.Revision

	// apiVersions only grows.
	apiVersions []string
	// hasAlteredValue is set once a write or the backfill has given unknownTerm to a value that failed its checksum. The repair
	// of that value leaves its term, so only the term records are valid from then on.
	hasAlteredValue bool
	// purgeSpan contains the keys that ClearSpan has left with open entries. Those are deleted in purgePassCount passes
	// over all entries, of which the first continues at purgeCursor.
	purgeSpan      keyspace.Span
	purgePassCount int
	purgeCursor    string
}

// Code implements codec.Coder.
func (x *Index) Code(c *codec.Codec) {
	codec.CodeInt(c, &x.ID)
	x.Definition.Code(c)
	c.CodeString(&x.BackfillCursor)
	codec.CodeInt(c, &x.CompleteRevision)
	codec.CodeList(c, &x.apiVersions, func(apiVersion *string, c *codec.Codec) { c.CodeString(apiVersion) })
	c.CodeBool(&x.hasAlteredValue)
	c.CodeSpan(&x.purgeSpan)
	codec.CodeInt(c, &x.purgePassCount)
	c.CodeString(&x.purgeCursor)
}

// IsComplete reports whether the backfill has finished.
func (x *Index) IsComplete() bool { return x.BackfillCursor == "" }

// GetBackfillSpan returns the keys that an incomplete index has not covered.
func (x *Index) GetBackfillSpan() keyspace.Span {
	return keyspace.Span{Start: x.BackfillCursor, End: x.Definition.GetSpan().End}
}

// State is the record in tableState. A published State is immutable.
type State struct {
	Indexes []Index
	// clusterID and catalogVersion are those of the Definitions from which Indexes come.
	clusterID, catalogVersion uint64
	lastID                    uint32
}

// Code implements codec.Coder.
func (s *State) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codec.CodeInt(c, &s.clusterID)
	codec.CodeInt(c, &s.catalogVersion)
	codec.CodeList(c, &s.Indexes, (*Index).Code)
	codec.CodeInt(c, &s.lastID)
}

// Definitions lists the indexes of one version of the catalog.
type Definitions struct {
	ClusterID, CatalogVersion uint64
	Indexes                   []domain.Index
}

// Code implements codec.Coder.
func (m *Definitions) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codec.CodeInt(c, &m.ClusterID)
	codec.CodeInt(c, &m.CatalogVersion)
	codec.CodeList(c, &m.Indexes, (*domain.Index).Code)
}

// NeedsDefinitions reports whether definitions are newer than the indexes, and differ from them. So a leader with a stale
// catalog deletes no index. A recovered catalog has a new cluster ID, and may have a lower version.
func (s *State) NeedsDefinitions(definitions *Definitions) bool {
	return (definitions.ClusterID != s.clusterID || definitions.CatalogVersion > s.catalogVersion) &&
		!slices.EqualFunc(s.Indexes, definitions.Indexes, func(index Index, definition domain.Index) bool { return index.Definition == definition })
}

// NeedsPurge reports whether Writer.PurgeEntries has work.
func (s *State) NeedsPurge() bool {
	return slices.ContainsFunc(s.Indexes, func(index Index) bool { return index.purgePassCount > 0 })
}

// View opens iterators that all see one state of the database, and closes them later. Nil bounds select all keys.
type View interface {
	OpenIterator(lower, upper []byte) (*engine.Iterator, error)
}

// findRecord returns the value of key, which is valid until iterator moves, or nil.
func findRecord(iterator *engine.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) || !bytes.Equal(iterator.Key(), key) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

func readState(iterator *engine.Iterator) (state State, err error) {
	record, err := findRecord(iterator, []byte{tableState})
	if record != nil {
		err = codec.Decode(record, &state)
	}
	return state, err
}
