package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const testMoveID = 7

// recordVersions records an entry of entryBytes that adds one version of valueBytes per revision.
func recordVersions(outgoing *outgoingMove, entryBytes, valueBytes int, revisions ...domain.Revision) {
	result := &applyResult{}
	result.state.Move.ID = testMoveID
	for _, revision := range revisions {
		version := domain.KeyValue{Key: "key", ModRevision: revision, Value: make([]byte, valueBytes)}
		result.movingVersions = append(result.movingVersions, domain.StoredVersion{KeyValue: version})
	}
	outgoing.recordEntry(result, entryBytes)
}

func listRevisions(outgoing *outgoingMove, after, lastRevision domain.Revision) (revisions []domain.Revision, reached domain.Revision) {
	reached = outgoing.visitChanges(after, lastRevision, maxTailBytes, func(version *domain.StoredVersion) { revisions = append(revisions, version.ModRevision) })
	return revisions, reached
}

func TestBufferedTailResumesWithinAnEntry(t *testing.T) {
	outgoing := &outgoingMove{move: testMoveID, after: 9}
	recordVersions(outgoing, 100, maxTailBytes/2, 10, 12, 15)
	recordVersions(outgoing, 100, 1, 20)

	revisions, reached := listRevisions(outgoing, 9, 25)
	require.Equal(t, []domain.Revision{10, 12}, revisions)
	require.EqualValues(t, 14, reached)

	outgoing.dropChanges(reached)
	require.EqualValues(t, 9, outgoing.after, "revision 15 keeps its entry")
	revisions, reached = listRevisions(outgoing, reached, 25)
	require.Equal(t, []domain.Revision{15, 20}, revisions)
	require.EqualValues(t, 25, reached)

	outgoing.dropChanges(reached)
	require.Zero(t, outgoing.byteCount)
}

func TestTailBelowTheBufferIsReadFromTheStore(t *testing.T) {
	outgoing := &outgoingMove{move: testMoveID, after: 9}
	for revision := domain.Revision(10); revision <= 12; revision++ {
		recordVersions(outgoing, maxBufferedBytes/2, 1, revision)
	}
	source := &state{clock: clock{LastRevision: 12}}
	require.False(t, newChunkExport(source, copyProgress{Through: 9}).readBufferedTail(outgoing))

	export := newChunkExport(source, copyProgress{Through: 10})
	export.maxBytes = maxTailBytes
	require.True(t, export.readBufferedTail(outgoing))
	require.Len(t, export.Chunk.Versions, 2)

	outgoing.recordEntry(&applyResult{}, 1)
	require.Zero(t, *outgoing, "the end of the move frees the buffer")
}

func TestWritesAreLimitedOnlyForADestinationThatStaysBehind(t *testing.T) {
	outgoing, now := &outgoingMove{move: testMoveID}, time.Duration(0)
	isLimited := func() bool { return !outgoing.admitWrite(now, maxTailBytes/2) || !outgoing.admitWrite(now, 1) }

	now += 2 * maxLagDuration
	outgoing.recordExport(now, false, maxTailBytes)
	require.False(t, isLimited(), "the destination was absent")

	for range maxLagDuration / time.Second {
		now += time.Second
		outgoing.recordExport(now, false, maxTailBytes)
		require.False(t, isLimited())
	}
	now += time.Second
	outgoing.recordExport(now, false, maxTailBytes)
	require.True(t, outgoing.admitWrite(now, maxTailBytes/2))
	require.False(t, outgoing.admitWrite(now, 1))
	require.True(t, outgoing.admitWrite(now+writeLimitLifetime, 1), "the destination has stopped")
}

func TestWriteLimitOutlastsTheRoundTripToADistantDestination(t *testing.T) {
	const roundTrip = 700 * time.Millisecond
	outgoing, now := &outgoingMove{move: testMoveID, roundTrip: roundTrip}, time.Duration(0)
	for ; now < 2*maxLagDuration; now += 3 * roundTrip {
		outgoing.recordExport(now, false, maxTailBytes)
	}
	require.True(t, outgoing.admitWrite(now, maxTailBytes))
	require.False(t, outgoing.admitWrite(now, 1))
}
