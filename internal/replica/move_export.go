package replica

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// A move scans its span once, from the last key to the first, and follows the writes meanwhile.
// Each chunk covers the span's writes since the preceding chunk:
//
//   - it holds those to the keys that the scan has passed, which is the tail;
//   - it extends the scan by the size of the others, plus the request's ScanBytes.
//
// What remains to be copied therefore shrinks by ScanBytes per chunk at any write rate, and the
// tail stays recent enough to come from memory.

// maxTailBytes bounds the writes that one chunk covers.
const maxTailBytes = 2 << 20

// exportRequest asks the source's leader for the chunk that follows Progress.
type exportRequest struct {
	wire.Target
	Move      domain.MoveID
	Progress  copyProgress
	ScanBytes int
	// IsContinuation replaces Progress with the end of the last chunk that the leader exported.
	IsContinuation bool
}

// Code implements codec.Coder.
func (m *exportRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Move)
	m.Progress.Code(c)
	codec.CodeInt(c, &m.ScanBytes)
	c.CodeBool(&m.IsContinuation)
}

// GetKind implements wire.Message.
func (*exportRequest) GetKind() wire.Kind { return 32 }

// exportReply holds a chunk whose deadlines are remaining TTLs.
type exportReply struct {
	wire.Header
	Chunk mvcc.Chunk
	// Start and Progress are the state of the copy before and after Chunk.
	Start, Progress copyProgress
	// IsLast reports that the chunk completes the span through the source's last revision.
	IsLast bool
	Fence  domain.Revision
	// ThrottledBytes is the part of the chunk that does not make up for new writes.
	ThrottledBytes int64
	// CommitLatency is the source's result of probeCommitLatency during the scan.
	CommitLatency time.Duration
}

// Code implements codec.Coder.
func (m *exportReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	m.Chunk.Code(c)
	m.Start.Code(c)
	m.Progress.Code(c)
	c.CodeBool(&m.IsLast)
	codec.CodeInt(c, &m.Fence)
	codec.CodeInt(c, &m.ThrottledBytes)
	codec.CodeInt(c, &m.CommitLatency)
}

// GetKind implements wire.Message.
func (*exportReply) GetKind() wire.Kind { return 33 }

// MarkBulk implements wire.BulkMessage.
func (*exportReply) MarkBulk() {}

// chunkExport builds one reply.
type chunkExport struct {
	exportReply
	span         keyspace.Span
	lastRevision domain.Revision
	// maxBytes bounds the scan step and the tail, each.
	maxBytes int
	// tailSpan is the part of span that the scan has passed. It is valid if hasTail is set.
	tailSpan keyspace.Span
	hasTail  bool
	// reached is the revision through which Chunk holds the tail.
	reached domain.Revision
	// growthBytes is the size of the covered writes outside tailSpan.
	growthBytes int
	// storedPart describes the versions that came from the database, and storedChecksum is their sumChecksums.
	storedPart     exportChecksumRequest
	storedChecksum uint64
}

func newChunkExport(source *state, progress copyProgress) *chunkExport {
	e := &chunkExport{span: source.Move.Span, lastRevision: source.LastRevision, tailSpan: source.Move.Span, hasTail: true}
	e.Start, e.Progress, e.Fence = progress, progress, source.Move.Fence
	if progress.Through == 0 {
		e.tailSpan, e.hasTail = mvcc.GetExportedSpan(e.span, progress.Cursor)
	}
	return e
}

// readBufferedTail reports false if the tail must be read from the store.
func (e *chunkExport) readBufferedTail(outgoing *outgoingMove) bool {
	if !e.hasTail {
		e.reached = e.lastRevision
		return true
	}
	after := e.Progress.getRevision()
	if outgoing.dropChanges(after); after < outgoing.after {
		return false
	}
	e.reached = outgoing.visitChanges(after, e.lastRevision, e.maxBytes, func(version *domain.StoredVersion) {
		if e.tailSpan.ContainsKey(version.Key) {
			e.Chunk.Versions = append(e.Chunk.Versions, *version)
		} else {
			e.growthBytes += mvcc.GetItemSize(&version.KeyValue)
		}
	})
	return true
}

func (e *chunkExport) readStoredTail(store *mvcc.Store) error {
	chunk, reached, err := store.ExportChanges(e.tailSpan, e.Progress.getRevision(), e.lastRevision, e.maxBytes)
	if err == nil {
		e.Chunk.Versions, e.reached = chunk.Versions, reached
		e.storedPart.HasStoredTail, e.storedChecksum = true, sumChecksums(chunk.Versions)
	}
	return err
}

// continueScan gains on the writers only if the tail is complete, which has priority.
func (e *chunkExport) continueScan(store *mvcc.Store, scanBytes int) error {
	maxBytes := e.growthBytes
	if e.reached == e.lastRevision {
		maxBytes += min(scanBytes, e.maxBytes)
	}
	if e.Progress.Base = e.reached; maxBytes <= 0 {
		return nil
	}
	chunk, cursor, err := store.Export(e.span, e.Progress.Cursor, e.reached, maxBytes)
	if err != nil {
		return err
	}
	e.storedPart.ScanBytes, e.storedPart.EndCursor, e.storedChecksum = maxBytes, cursor, e.storedChecksum+sumChecksums(chunk.Versions)
	e.ThrottledBytes = max(sumVersionBytes(chunk.Versions)-int64(e.growthBytes), 0)
	chunk.Versions = slices.Concat(chunk.Versions, e.Chunk.Versions)
	if e.Chunk, e.Progress.Cursor = *chunk, cursor; cursor == nil {
		e.Progress.Through = e.reached
	}
	return nil
}

func (e *chunkExport) finishReply() {
	if e.Progress.Through != 0 {
		e.Progress.Through = e.reached
	}
	e.Progress.ByteCount += sumVersionBytes(e.Chunk.Versions)
	e.IsLast = e.Progress.Through == e.lastRevision
}

func sumVersionBytes(versions []domain.StoredVersion) (byteCount int64) {
	for index := range versions {
		byteCount += int64(mvcc.GetItemSize(&versions[index].KeyValue))
	}
	return byteCount
}

func init() {
	wire.Register[exportRequest]()
	wire.Register[exportReply]()
}
