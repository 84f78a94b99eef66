package raftstore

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

// EncodeTermKey returns the key of the history record of term.
func EncodeTermKey(term uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(TermKeyPrefix), term)
}

// EncodeTermChecksumKey returns the key of the checksum of term.
func EncodeTermChecksumKey(term uint64) []byte { return append(EncodeTermKey(term), 0) }

// ComputeEntryChecksum never returns zero.
func ComputeEntryChecksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) | 1 }

// recordTerm adds to batch what entry, which follows m, contributes to the records of its term.
func (m *AppliedState) recordTerm(batch *engine.Batch, entry *raftpb.Entry) {
	switch term := entry.GetTerm(); {
	case term != m.Term:
		m.lacksTermChecksum = true
		batch.Set(EncodeTermKey(term), binary.AppendUvarint(nil, entry.GetIndex()))
	case m.lacksTermChecksum && len(entry.Data) > 0:
		m.lacksTermChecksum = false
		batch.Set(EncodeTermChecksumKey(term), binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, entry.GetIndex()), ComputeEntryChecksum(entry.Data)))
	}
}

// findLastLegacyIndex returns the last index through appliedIndex that has no term records in db.
func findLastLegacyIndex(db engine.Reader, appliedIndex uint64) (uint64, error) {
	iterator, err := db.NewIter(&engine.IteratorOptions{LowerBound: EncodeTermKey(0), UpperBound: []byte(TermKeyPrefix + "\xff")})
	if err != nil {
		return 0, err
	}
	if iterator.First() {
		firstIndex, _ := binary.Uvarint(iterator.Value())
		appliedIndex = min(appliedIndex, firstIndex-1)
	}
	return appliedIndex, errors.Join(iterator.Error(), iterator.Close())
}

// HistoryPoint identifies an applied entry to a replica that may no longer have it in its log.
type HistoryPoint struct {
	Index, Term uint64
	// TermChecksum is empty if that record is missing.
	TermChecksum []byte
}

// Code implements codec.Coder.
func (p *HistoryPoint) Code(c *codec.Codec) {
	codec.CodeInt(c, &p.Index)
	codec.CodeInt(c, &p.Term)
	c.CodeBytes(&p.TermChecksum)
}

// IsContradictedBy reports whether db has applied another leader's entries of p.Term, or an entry of a
// later term at or below p.Index.
func (p *HistoryPoint) IsContradictedBy(db engine.Reader) (bool, error) {
	checksum, err := engine.ReadValue(db, EncodeTermChecksumKey(p.Term))
	if err != nil {
		return false, err
	}
	iterator, err := db.NewIter(&engine.IteratorOptions{LowerBound: EncodeTermKey(p.Term + 1), UpperBound: []byte(TermKeyPrefix + "\xff")})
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

// TermKeyPrefix starts the keys of the term history.
const TermKeyPrefix = "\x00term"

// IsTermHistoryKey reports whether key belongs to the term history. A checksum of the state omits those
// records, because a replica has none for the terms that it applied in release 0.2.
func IsTermHistoryKey(key []byte) bool { return bytes.HasPrefix(key, []byte(TermKeyPrefix)) }
