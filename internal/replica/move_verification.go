package replica

import (
	"bytes"
	"errors"
	"hash/crc32"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// A move ends with the deletion of the span on all replicas of its source. So each version that the leader
// reads from its database is exported only once another replica has read the same.

// exportChecksumRequest asks a follower for the checksum of the versions that its leader has read for a chunk.
type exportChecksumRequest struct {
	wire.Target
	Move domain.MoveID
	// Start precedes the chunk, and Reached is its last revision.
	Start   copyProgress
	Reached domain.Revision
	// HasStoredTail is false if the tail came from the leader's log entries.
	HasStoredTail bool
	// ScanBytes is zero unless the chunk continues the scan, down to EndCursor.
	ScanBytes int
	EndCursor []byte
}

// Code implements codec.Coder.
func (m *exportChecksumRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Move)
	m.Start.Code(c)
	codec.CodeInt(c, &m.Reached)
	c.CodeBool(&m.HasStoredTail)
	codec.CodeInt(c, &m.ScanBytes)
	c.CodeBytes(&m.EndCursor)
}

// GetKind implements wire.Message.
func (*exportChecksumRequest) GetKind() wire.Kind { return 38 }

type exportChecksumReply struct{ Checksum uint64 }

// Code implements codec.Coder.
func (m *exportChecksumReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.Checksum)
}

// GetKind implements wire.Message.
func (*exportChecksumReply) GetKind() wire.Kind { return 39 }

// sumChecksums does not depend on the order of versions, or on their division into chunks.
func sumChecksums(versions []domain.StoredVersion) (sum uint64) {
	var buffer []byte
	for index := range versions {
		buffer = codec.Append(buffer[:0], &versions[index])
		sum += uint64(crc32.ChecksumIEEE(buffer))
	}
	return sum
}

// confirmExport passes done StatusOK if another replica has the stored versions of export, or else StatusBusy.
func (s *moveSource) confirmExport(move domain.MoveID, export *chunkExport, done func(wire.Status)) {
	request, nodes := &export.storedPart, s.group.ListOtherVoterNodes()
	if len(nodes) == 0 || request.ScanBytes == 0 && !request.HasStoredTail {
		done(wire.StatusOK)
		return
	}
	request.Shard, request.Move, request.Start, request.Reached = s.group.Shard, move, export.Start, export.reached
	openCount, isConfirmed := len(nodes), false
	for _, node := range nodes {
		s.loop.Call(node, request, maxExportTimeout, func(message wire.Message, _ error) {
			reply, isReply := message.(*exportChecksumReply)
			if isReply && reply.Checksum != export.storedChecksum {
				s.loop.Logger.Error("another replica has other versions of the keys that are moving", "shard", s.group.Shard, "peer", node)
				s.group.RequestComparison()
			}
			if openCount--; !isConfirmed {
				if isConfirmed = isReply && reply.Checksum == export.storedChecksum; isConfirmed {
					done(wire.StatusOK)
				} else if openCount == 0 {
					done(wire.StatusBusy)
				}
			}
		})
	}
}

func (r *replica) handleExportChecksum(caller eventloop.Caller, request *exportChecksumRequest) {
	r.waitUntilClosed(request.Reached, func(isClosed bool) {
		// The leader proceeds with its fastest follower, so a slower one must not queue more reads than one pipeline has.
		if !isClosed || r.state.Move.ID != request.Move || r.exportCheckCount >= maxOpenExportCount {
			r.refuse(caller, wire.StatusBusy)
			return
		}
		r.exportCheckCount++
		export, reply := newChunkExport(&r.state, request.Start), &exportChecksumReply{}
		r.readInBackground(func() (err error) {
			if reply.Checksum, err = request.computeChecksum(r.store, export); errors.Is(err, mvcc.ErrCompacted) {
				return nil // The move has ended.
			}
			return err
		}, func(isValid bool) {
			if r.exportCheckCount--; isValid && r.state.Move.ID == request.Move {
				r.loop.Reply(caller, reply)
			} else {
				r.refuse(caller, wire.StatusBusy)
			}
		})
	})
}

func (m *exportChecksumRequest) computeChecksum(store *mvcc.Store, export *chunkExport) (sum uint64, err error) {
	var chunk *mvcc.Chunk
	for after := m.Start.getRevision(); m.HasStoredTail && after < m.Reached; {
		if chunk, after, err = store.ExportChanges(export.tailSpan, after, m.Reached, maxTailBytes); err != nil {
			return 0, err
		}
		sum += sumChecksums(chunk.Versions)
	}
	// The versions above Reached count toward ScanBytes, so the chunks of two replicas may end at different keys.
	for cursor, hasMore := m.Start.Cursor, m.ScanBytes > 0; hasMore; {
		if chunk, cursor, err = store.Export(export.span, cursor, m.Reached, m.ScanBytes); err != nil {
			return 0, err
		}
		versions := chunk.Versions
		for len(versions) > 0 && bytes.Compare(mvcc.EncodeRecordKey(&versions[len(versions)-1].KeyValue), m.EndCursor) < 0 {
			versions = versions[:len(versions)-1]
		}
		sum, hasMore = sum+sumChecksums(versions), mvcc.IsVersionCursor(m.Start.Cursor) && bytes.Compare(cursor, m.EndCursor) > 0
	}
	return sum, nil
}

func init() {
	wire.Register[exportChecksumRequest]()
	wire.Register[exportChecksumReply]()
}
