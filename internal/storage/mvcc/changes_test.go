package mvcc

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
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

func TestWatchOfSeveralTypesExpiresOnlyForItsOwnKeys(t *testing.T) {
	span := keyspace.Span{Start: "/r/nodes/m", End: "/r/secrets/"}
	for key, isExpired := range map[string]bool{
		"/r/leases/a/k": false, "/r/secrets/a/k": false, keyspace.CompactionKey: false,
		"/r/nodes/n": true, "/r/pods/a/k": true, "/r/other.io": true,
	} {
		source, destination := openTestStore(t, 0), openTestStore(t, 0)
		source.tracksUntypedKeys = true
		source.writeValue(key, 20, []byte("value"))
		source.writeValue(key, 30, nil)
		source.discardAll(100, 100, time.Second)
		source.reopenDatabase()
		chunk, _, err := source.Export(span, nil, 100, wire.MaxPageBytes)
		require.NoError(t, err)
		destination.importChunk(chunk)
		for _, s := range []*testStore{source, destination} {
			require.Equal(t, isExpired, s.readChanges(span, 29, 1000).Status == wire.StatusCompacted, key)
			require.Equal(t, wire.StatusOK, s.readChanges(span, 30, 1000).Status, key)
		}
	}
}

// A store cannot tell such a key from one that was created and deleted, unless it remembers every deleted name.
func TestWatchOfAnAbsentKeyExpiresForItsNamespace(t *testing.T) {
	s := openTestStore(t, 0)
	s.writeValue("/r/pods/a/other", 20, []byte("value"))
	s.writeValue("/r/pods/a/other", 30, nil)
	s.discardAll(100, 100, time.Second)
	var violation error
	if s.readChanges(keyspace.NewKeySpan("/r/pods/a/absent"), 10, 1000).Status == wire.StatusCompacted {
		violation = errors.New("the watch of an absent key expired")
	}
	knownissue.ExpectFailure(t, violation, "absent key expired")
}

func TestWatchOfAnEmptyNamespaceExpiresForAFoldedWatermark(t *testing.T) {
	s := openTestStore(t, 0)
	s.writeValue("/r/pods/other/key", 20, []byte("value"))
	s.writeValue("/r/pods/other/key", 30, nil)
	s.discardAll(100, 100, time.Second)
	require.False(t, s.isExpired("/r/pods/empty/", 10))
	s.discardAll(100, 100, watermarkLifetime+time.Second)
	var violation error
	if s.isExpired("/r/pods/empty/", 10) {
		violation = errors.New("the watch of an empty namespace expired")
	}
	knownissue.ExpectFailure(t, violation, "empty namespace expired")
}

func TestKnownIssueNamespaceOfADiscardedKeyStaysStored(t *testing.T) {
	s := openTestStore(t, 0)
	s.writeValue("/r/pods/confidential/key", 20, []byte("value"))
	s.writeValue("/r/pods/confidential/key", 30, nil)
	s.discardAll(100, 100, time.Second)
	var violation error
	if strings.Contains(fmt.Sprintf("%s", s.dumpRecords(newTableRange(tableWatermarks))), "confidential") {
		violation = errors.New("a watermark still has the name of the namespace")
	}
	knownissue.ExpectFailure(t, violation, "name of the namespace")
}
