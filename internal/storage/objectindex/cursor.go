package objectindex

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// maxTermCount bounds the terms that one requirement reads. With more, its index is not used.
const maxTermCount = 2 * selector.MaxValueCount

// Cursor lists the candidates of a hint in key order: a superset of the keys that match it at a revision or at any later one.
type Cursor struct {
	iterator *engine.Iterator
	span     keyspace.Span
	revision domain.Revision
	// A candidate has an entry in some stream of each requirement.
	requirements [][]termStream
	// positioned is the stream at whose entry iterator is, or nil.
	positioned *termStream
}

// termStream reads the entries of one term.
type termStream struct {
	id   uint32
	term term
	// key is the stream's first candidate at or above all earlier arguments of seekStream. It is empty before the first call.
	key         string
	isExhausted bool
}

// OpenCursor returns nil unless an index covers a requirement of hint for all of span at revision. revision must
// not be compacted in view.
func OpenCursor(view View, span keyspace.Span, revision domain.Revision, hint *selector.Hint) (*Cursor, error) {
	iterator, err := view.OpenIterator(nil, nil)
	if err != nil {
		return nil, err
	}
	state, err := readState(iterator)
	if err != nil {
		return nil, err
	}
	c := &Cursor{iterator: iterator, span: span, revision: revision}
	for _, index := range state.Indexes {
		isComplete := index.IsComplete() || failpoint.IsEnabled("incomplete-index-is-read")
		if !isComplete || revision < index.CompleteRevision {
			continue
		}
		for _, requirement := range hint.Requirements {
			if !index.Definition.CanServe(span, &requirement) {
				continue
			}
			if streams, err := c.listStreams(&index, hint.APIVersion, &requirement); err != nil {
				return nil, err
			} else if len(streams) <= maxTermCount {
				c.requirements = append(c.requirements, streams)
			}
		}
	}
	if len(c.requirements) == 0 {
		return nil, nil
	}
	return c, nil
}

// listStreams returns a stream for each term that can pass requirement. It may stop once it has more than maxTermCount.
func (c *Cursor) listStreams(index *Index, hintedAPIVersion string, requirement *selector.Requirement) (streams []termStream, err error) {
	addStream := func(value term) { streams = append(streams, termStream{id: index.ID, term: value}) }
	if !failpoint.IsEnabled("index-omits-opaque-values") {
		addStream(unknownTerm)
	}
	for position, apiVersion := range index.apiVersions {
		if hintedAPIVersion == "" || apiVersion == hintedAPIVersion {
			for _, value := range requirement.Values {
				addStream(newTerm(position, kubeobject.Present, xxhash.Sum64String(value)))
			}
			if requirement.MatchesAbsent {
				addStream(newTerm(position, kubeobject.Absent, 0))
			}
			continue
		}
		// A hint passes every object in another apiVersion.
		first := newTerm(position, kubeobject.Absent, 0)
		c.iterator.SetBounds(appendEntryStart(nil, index.ID, first, ""), append(appendTablePrefix(nil, tableEntries, index.ID), byte(position+1)))
		for isValid := c.iterator.First(); isValid && len(streams) <= maxTermCount; {
			stored, err := decodeEntry(c.iterator.Key())
			if err != nil {
				return nil, err
			}
			addStream(stored.term)
			isValid = c.iterator.SeekGE(appendEntryStart(nil, index.ID, stored.term, index.Definition.GetSpan().End))
		}
		if err := c.iterator.Error(); err != nil {
			return nil, err
		}
	}
	return streams, nil
}

// SeekKey returns the first candidate at or above start. start must not decrease from one call to the next.
func (c *Cursor) SeekKey(start string) (key string, isFound bool, err error) {
	if key = max(start, c.span.Start); key >= c.span.End {
		return "", false, nil
	}
	// The requirements raise key in turn, until all of them have it.
	for position, confirmedCount := 0, 0; confirmedCount < len(c.requirements); position = (position + 1) % len(c.requirements) {
		next, isFound, err := c.seekRequirement(position, key)
		if !isFound {
			return "", false, err
		}
		if next > key {
			key, confirmedCount = next, 0
		}
		confirmedCount++
	}
	return key, true, nil
}

func (c *Cursor) seekRequirement(position int, start string) (key string, isFound bool, err error) {
	streams, hasExhaustedStream := c.requirements[position], false
	for index := range streams {
		stream := &streams[index]
		if stream.key < start {
			if err := c.seekStream(stream, start); err != nil {
				return "", false, err
			}
		}
		if stream.isExhausted {
			hasExhaustedStream = true
		} else if !isFound || stream.key < key {
			key, isFound = stream.key, true
		}
	}
	if hasExhaustedStream {
		c.requirements[position], c.positioned = slices.DeleteFunc(streams, func(stream termStream) bool { return stream.isExhausted }), nil
	}
	return key, isFound, nil
}

// seekStream advances stream to its first candidate at or above start.
func (c *Cursor) seekStream(stream *termStream, start string) error {
	const maxStepsBeforeSeek = 4
	iterator, stepCount := c.iterator, 0
	if c.positioned == stream {
		iterator.Next()
	} else {
		// The bounds keep the iterator from reading the tombstones of other terms.
		iterator.SetBounds(appendEntryStart(nil, stream.id, stream.term, start), appendEntryStart(nil, stream.id, stream.term, c.span.End))
		iterator.First()
		c.positioned = stream
	}
	for iterator.Valid() {
		stored, err := decodeEntry(iterator.Key())
		if err != nil {
			return err
		}
		if stored.end > c.revision || stored.end == openEnd {
			if stream.key = engine.DecodeEscaped(stored.escapedKey); stream.key >= start {
				return nil
			}
			if stepCount++; stepCount == maxStepsBeforeSeek {
				iterator.SeekGE(appendEntryStart(nil, stream.id, stream.term, start))
				continue
			}
		}
		iterator.Next()
	}
	stream.isExhausted = true
	return iterator.Error()
}
