package raftgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// A database has two records of each term, which outlive the log: its first index, and the index and
// checksum of its first entry with data. A rolled-back voter tends to elect a second leader of the same
// term, which only that checksum tells from the first. Release 0.2 wrote neither record, so they may be
// missing, and the second may describe a later entry.

func encodeTermKey(term uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(termKeyPrefix), term)
}

func encodeTermChecksumKey(term uint64) []byte { return append(encodeTermKey(term), 0) }

// computeEntryChecksum never returns zero.
func computeEntryChecksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) | 1 }

// recordTerm adds to batch what entry, which follows m, contributes to the records of its term.
func (m *appliedState) recordTerm(batch *engine.Batch, entry *raftpb.Entry) {
	switch term := entry.GetTerm(); {
	case term != m.Term:
		m.lacksTermChecksum = true
		batch.Set(encodeTermKey(term), binary.AppendUvarint(nil, entry.GetIndex()))
	case m.lacksTermChecksum && len(entry.Data) > 0:
		m.lacksTermChecksum = false
		batch.Set(encodeTermChecksumKey(term), binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, entry.GetIndex()), computeEntryChecksum(entry.Data)))
	}
}

// findLastLegacyIndex returns the last index through appliedIndex that has no term records in db.
func findLastLegacyIndex(db engine.Reader, appliedIndex uint64) (uint64, error) {
	iterator, err := db.NewIter(&engine.IteratorOptions{LowerBound: encodeTermKey(0), UpperBound: []byte(termKeyPrefix + "\xff")})
	if err != nil {
		return 0, err
	}
	if iterator.First() {
		firstIndex, _ := binary.Uvarint(iterator.Value())
		appliedIndex = min(appliedIndex, firstIndex-1)
	}
	return appliedIndex, errors.Join(iterator.Error(), iterator.Close())
}

// historyPoint identifies an applied entry to a replica that may no longer have it in its log.
type historyPoint struct {
	Index, Term uint64
	// TermChecksum is empty if that record is missing.
	TermChecksum []byte
}

// Code implements codec.Coder.
func (p *historyPoint) Code(c *codec.Codec) {
	codec.CodeInt(c, &p.Index)
	codec.CodeInt(c, &p.Term)
	c.CodeBytes(&p.TermChecksum)
}

// isContradictedBy reports whether db has applied another leader's entries of p.Term, or an entry of a
// later term at or below p.Index.
func (p *historyPoint) isContradictedBy(db engine.Reader) (bool, error) {
	checksum, err := engine.ReadValue(db, encodeTermChecksumKey(p.Term))
	if err != nil {
		return false, err
	}
	iterator, err := db.NewIter(&engine.IteratorOptions{LowerBound: encodeTermKey(p.Term + 1), UpperBound: []byte(termKeyPrefix + "\xff")})
	if err != nil {
		return false, err
	}
	index, _ := binary.Uvarint(checksum)
	ownIndex, _ := binary.Uvarint(p.TermChecksum)
	isContradicted := index == ownIndex && !bytes.Equal(checksum, p.TermChecksum)
	if iterator.First() {
		firstIndex, _ := binary.Uvarint(iterator.Value())
		isContradicted = isContradicted || firstIndex <= p.Index
	}
	return isContradicted, errors.Join(iterator.Error(), iterator.Close())
}

const termKeyPrefix = "\x00term"

// isTermHistoryKey reports whether key belongs to the term history. A checksum of the state omits those
// records, because a replica has none for the terms that it applied in release 0.2.
func isTermHistoryKey(key []byte) bool { return bytes.HasPrefix(key, []byte(termKeyPrefix)) }
