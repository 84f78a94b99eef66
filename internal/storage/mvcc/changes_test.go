package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestChangesEndBeforeAnOversizedRevision(t *testing.T) {
	const keyCount, deleteRevision = 20, 100
	s, chunk, value := openTestStore(t, 0), &Chunk{}, payload.Encode(make([]byte, 1<<20))
	for index := range domain.Revision(keyCount) {
		key := fmt.Sprintf("/r/pods/%d/key", index)
		chunk.Versions = append(chunk.Versions, newPut(key, 1+index, value, domain.KeyValue{}),
			domain.StoredVersion{KeyValue: domain.KeyValue{Key: key, ModRevision: deleteRevision}})
	}
	s.importChunk(chunk)
	reply := s.readChanges(keyspace.Span{}, keyCount-1, 1000)
	require.EqualValues(t, deleteRevision-1, reply.Through)
	require.Len(t, reply.Events, 1)
	require.True(t, reply.HasMore)
	_, err := s.ReadChanges(&wire.ChangesRequest{After: reply.Through}, 1000)
	require.ErrorIs(t, err, ErrRevisionTooLarge)
	require.Len(t, s.readChanges(keyspace.NewPrefixSpan("/r/pods/1"), reply.Through, 1000).Events, 11)
}
