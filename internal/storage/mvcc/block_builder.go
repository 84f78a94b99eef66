package mvcc

import (
	"bytes"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// buildBlocks computes one or more blocks, about half full, from the stored versions of span.
func (w *Writer) buildBlocks(span keyspace.Span) ([]*block, error) {
	versions, err := w.view.openVersions(newSpanRange(tableVersions, span))
	if err != nil {
		return nil, err
	}
	current, halfCount := &block{start: span.Start}, int64(w.store.blockKeyCount/2)
	blocks := []*block{current}
	startBlock := func(start string) {
		if start != current.start && span.ContainsKey(start) {
			current = &block{start: start}
			blocks = append(blocks, current)
		}
	}
	var prefix []byte
	var history block
	for versions.First(); versions.Valid(); {
		prefix, history = append(prefix[:0], versions.getPrefix()...), block{storedCount: 1, recent: history.recent[:0]}
		if err := history.addHistory(versions, prefix, w.store.state.compactRevision); err != nil {
			return nil, err
		}
		if w.CountsRecreations {
			history.storedCount = max(int64(len(history.recent)+1)/2, 1)
		}
		needsOwnBlock := history.storedCount > max(halfCount, 1)
		if needsOwnBlock || current.storedCount > halfCount {
			startBlock(decodePrefix(prefix))
		}
		current.addBlock(&history)
		if needsOwnBlock {
			startBlock(keyspace.NewKeySpan(current.start).End)
		}
	}
	return blocks, versions.Error()
}

// addBlock adds the keys of other, which must have no count pages.
func (b *block) addBlock(other *block) {
	b.liveCount += other.liveCount
	b.storedCount += other.storedCount
	b.byteCount += other.byteCount
	b.deadlineCount += other.deadlineCount
	b.recent, b.lastChanged = append(b.recent, other.recent...), max(b.lastChanged, other.lastChanged)
}

// addHistory adds the key with the given prefix, and advances versions from its newest version to
// the next key. Its cost follows the key's creations and deletions, not its updates.
func (b *block) addHistory(versions *versionIterator, prefix []byte, compactRevision domain.Revision) error {
	const maxStepsBeforeSeek = 32
	latest, err := versions.readMetadata("")
	if err != nil {
		return err
	}
	revision, isLive := latest.ModRevision, latest.IsLive()
	if isLive {
		keySize := len(prefix) - 2
		if bytes.IndexByte(prefix, escape) >= 0 {
			keySize = len(decodePrefix(prefix))
		}
		b.addKey(1, keySize+versions.getValueSize(), latest.Deadline != 0)
	}
	for stepCount := 1; revision > compactRevision; stepCount++ {
		hasOlder := versions.Next() && bytes.HasPrefix(versions.Key(), prefix)
		wasLive := hasOlder && versions.isLive()
		switch {
		case isLive && !wasLive:
			b.addDelta(revision, 1)
		case wasLive && !isLive:
			b.addDelta(revision, -1)
		}
		if !hasOlder {
			return nil
		}
		if wasLive && stepCount%maxStepsBeforeSeek == 0 {
			if err := versions.seekCreation(prefix); err != nil {
				return err
			}
		}
		revision, isLive = versions.getRevision(), wasLive
	}
	versions.NextPrefix()
	return nil
}

// seekCreation moves from a live version of the key with the given prefix to the oldest stored version with
// the same CreateRevision. No tombstone lies between them.
func (i *versionIterator) seekCreation(prefix []byte) error {
	version, err := i.readMetadata("")
	if err != nil {
		return err
	}
	i.seekKey = appendRevision(append(i.seekKey[:0], prefix...), ^max(min(version.CreateRevision, version.ModRevision)-1, 0))
	if i.SeekLT(i.seekKey) {
		i.seekKey = append(i.seekKey[:0], i.Key()...)
		i.SeekGE(i.seekKey)
	}
	return i.Error()
}
