package wal

import (
	"encoding/hex"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"record": func() codec.Coder {
			return &record{updates: []updateRecord{{hasReset: true, state: hardState{isSet: true}}}}
		},
	})
}

func TestFormatsOfASegment(t *testing.T) {
	metadata := &record{firstSequence: 2, updates: []updateRecord{{replica: 5, entries: []entryRecord{{term: 3, length: 4}}}}}
	updates := []Update{{Entries: []*raftpb.Entry{createEntry(1, 3, []byte("data"))}}}
	contents, _ := appendRecord(encodeFileHeader(unsaltedVersion), segmentID{sequence: 7}, fileHeaderSize, metadata, updates)
	wiretest.CheckText(t, "segment", codec.Version2, hex.Dump(contents))
	contents, _ = appendRecord(encodeFileHeader(formatVersion), segmentID{sequence: 7, salt: "saltsalt"}, fileHeaderSize, metadata, updates)
	wiretest.CheckText(t, "segment", codec.Version5, hex.Dump(contents))
}
