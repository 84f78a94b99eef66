package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// FuzzDecoders requires each value that decodes to survive an encoding.
func FuzzDecoders(f *testing.F) {
	versions := []domain.StoredVersion{{KeyValue: domain.KeyValue{Key: testKey, Value: []byte("value"), ModRevision: 2, Version: 1}}}
	progress := copyProgress{ChunkCount: 1, Base: 2, Cursor: []byte("cursor")}
	for _, seed := range []codec.Coder{
		&logEntry{command: &writesCommand{Writes: []orderedWrite{{Revision: 1, Write: wire.Write{Key: testKey, Compares: []wire.Compare{{Operand: 2}}}}}}},
		&logEntry{command: &moveCommand{Revision: 1, Request: wire.MoveRequest{Step: wire.StepFence, Move: 2, Span: testSpan}}},
		&logEntry{command: &importCommand{Move: 1, Progress: progress, Chunk: mvcc.Chunk{Versions: versions}}},
		&logEntry{command: &ingestCommand{ID: 1, Versions: versions}},
		&logEntry{command: &discardCommand{CompactRevision: 1, Limit: 2}},
		&clock{LastRevision: 1, Elapsed: 2},
		&ownership{Format: formatVersion, Spans: []ownedSpan{{Span: testSpan}}, Move: activeMove{ID: 1, Progress: progress}},
		&exportRequest{Move: 1, Progress: progress},
		&exportReply{Chunk: mvcc.Chunk{Versions: versions}, Progress: progress},
		&closeDemand{Revision: 1},
		&closedNotice{Revision: 1, Index: 2},
	} {
		f.Add(codec.Append(nil, seed))
	}
	newValues := func() []codec.Coder {
		return []codec.Coder{&logEntry{}, &clock{}, &ownership{}, &exportRequest{}, &exportReply{}, &closeDemand{}, &closedNotice{}}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		copies := newValues()
		for index, value := range newValues() {
			if codec.Decode(data, value) == nil {
				require.NoError(t, codec.Decode(codec.Append(nil, value), copies[index]))
				require.Equal(t, value, copies[index])
			}
		}
	})
}
