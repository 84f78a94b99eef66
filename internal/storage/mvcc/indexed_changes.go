package mvcc

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

// visitIndex is visitLog for the keys that an index proposes for hint. It visits nothing and returns query.after if no index
// serves hint at that revision, which must not be compacted, or if those keys and their changes exceed maxChangeCount.
//
// A change concerns hint only if the key matches directly before or after it, which is at or above query.after.
func (s *Store) visitIndex(v *view, versions *versionIterator, query changeQuery, hint *selector.Hint) (reached domain.Revision, err error) {
	indexRevision := query.after
	if failpoint.IsEnabled("indexed-replay-misses-departed-keys") {
		indexRevision = query.through
	}
	cursor, err := objectindex.OpenCursor(v, query.span, indexRevision, hint)
	if cursor == nil {
		return query.after, err
	}
	changes, isComplete, err := listCandidateChanges(cursor, versions, query)
	if !isComplete || err != nil {
		return query.after, err
	}
	s.indexedScanCount.Add(1)
	byteCount := 0
	for _, c := range changes {
		if byteCount >= query.maxBytes && c.revision > reached {
			return c.revision - 1, nil
		}
		size, err := query.visit(c)
		if err != nil {
			return 0, err
		}
		reached, byteCount = c.revision, byteCount+size
	}
	return query.through, nil
}

// listCandidateChanges returns the changes of the keys of cursor in the interval of query, by revision.
func listCandidateChanges(cursor *objectindex.Cursor, versions *versionIterator, query changeQuery) (changes []change, isComplete bool, err error) {
	for start, keyCount := "", 0; keyCount+len(changes) < maxChangeCount; keyCount++ {
		key, isFound, err := cursor.SeekKey(start)
		if !isFound {
			slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
			return changes, true, err
		}
		for isValid := versions.seekVersion(key, query.through); isValid && versions.getRevision() > query.after && len(changes) < maxChangeCount; isValid = versions.Next() {
			changes = append(changes, change{key: key, revision: versions.getRevision(), isTombstone: !versions.isLive()})
		}
		if err := versions.Error(); err != nil {
			return nil, false, err
		}
		start = key + "\x00"
	}
	return nil, false, nil
}
