package replica

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// command is the body of a log entry.
type command interface {
	codec.Coder
	getKind() uint8
	// apply runs in the background. It must be deterministic.
	apply(a *applier, writer *mvcc.Writer, result *applyResult) error
}

// logEntry is the encoding of every entry of a shard's log.
type logEntry struct {
	elapsed time.Duration
	// command is reused by a decoding of the same kind.
	command command
	// countsRecreations and addsKeyChecksums are the fields of mvcc.Writer.
	countsRecreations, addsKeyChecksums bool
}

// The bits of the last byte of a logEntry.
const (
	flagCountsRecreations uint8 = 1 << iota
	flagAddsKeyChecksums
)

func (e *logEntry) codeFlags(c *codec.Codec) {
	var flags uint8
	if e.countsRecreations {
		flags |= flagCountsRecreations
	}
	if c.RequireVersion(codec.Version5, e.addsKeyChecksums) && e.addsKeyChecksums {
		flags |= flagAddsKeyChecksums
	}
	if codec.CodeInt(c, &flags); c.IsDecoding() {
		e.countsRecreations, e.addsKeyChecksums = flags&flagCountsRecreations != 0, flags&flagAddsKeyChecksums != 0
	}
}

// Code implements codec.Coder.
func (e *logEntry) Code(c *codec.Codec) {
	format, kind := uint8(formatVersion), uint8(0)
	if !c.IsDecoding() {
		kind = e.command.getKind()
	}
	codec.CodeInt(c, &format)
	codec.CodeInt(c, &kind)
	codec.CodeInt(c, &e.elapsed)
	if c.IsDecoding() {
		if e.command == nil || e.command.getKind() != kind {
			e.command = newCommand(kind)
		}
		if e.command == nil || format != formatVersion {
			c.SetError(fmt.Errorf("%w: log entry of format %d and kind %d", raftstore.ErrUnsupportedData, format, kind))
			return
		}
	}
	e.command.Code(c)
	if c.RequireVersion(codec.Version3, e.countsRecreations || e.addsKeyChecksums) {
		e.codeFlags(c)
	}
}

const (
	kindWrites = iota + 1
	kindMove
	kindImport
	kindIngest
	kindDiscard
	kindSealFill
	kindAmendIngest
	kindDeletion
	kindSetIndexes
	kindBackfill
	kindPurgeIndex
)

func newCommand(kind uint8) command {
	switch kind {
	case kindWrites:
		return &writesCommand{}
	case kindMove:
		return &moveCommand{}
	case kindImport:
		return &importCommand{}
	case kindIngest:
		return &ingestCommand{}
	case kindDiscard:
		return &discardCommand{}
	case kindSealFill:
		return &sealFillCommand{}
	case kindAmendIngest:
		return &amendIngestCommand{}
	case kindDeletion:
		return &deletionCommand{}
	case kindSetIndexes:
		return &setIndexesCommand{}
	case kindBackfill:
		return &backfillCommand{}
	case kindPurgeIndex:
		return &purgeIndexCommand{}
	}
	return nil
}

type orderedWrite struct {
	Revision domain.Revision
	wire.Write
}

// Code implements codec.Coder.
func (m *orderedWrite) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Revision)
	(*loggedWrite)(&m.Write).code(c)
}

// writesCommand holds the writes of one round. Without any, it only advances the elapsed time.
type writesCommand struct {
	Writes []orderedWrite
}

// Code implements codec.Coder.
func (m *writesCommand) Code(c *codec.Codec) {
	codec.CodeListInPlace(c, &m.Writes, (*orderedWrite).Code)
}

func (*writesCommand) getKind() uint8 { return kindWrites }

type moveCommand struct {
	Revision domain.Revision
	Request  wire.MoveRequest
}

// Code implements codec.Coder.
func (m *moveCommand) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Revision)
	(*loggedMoveStep)(&m.Request).code(c)
}

func (*moveCommand) getKind() uint8 { return kindMove }

// importCommand stores one chunk of an incoming move. Its deadlines are remaining TTLs.
type importCommand struct {
	Move     domain.MoveID
	Progress copyProgress
	Chunk    mvcc.Chunk
}

// Code implements codec.Coder.
func (m *importCommand) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Move)
	m.Progress.Code(c)
	m.Chunk.Code(c)
}

func (*importCommand) getKind() uint8 { return kindImport }

// ingestCommand stores versions of a restore or an import. Its deadlines are remaining TTLs.
type ingestCommand struct {
	ID       uint64
	Versions []domain.StoredVersion
	// IsChecked is false only in the entries of format version 2, which apply with fewer preconditions.
	IsChecked bool
	// HistoryFloor is the catalog's. A reset may delete no client's change above it.
	HistoryFloor domain.Revision
	// ResetsCompaction makes a reset lower the compaction revision, which the seal raises to the catalog's HistoryFloor.
	ResetsCompaction bool
}

// Code implements codec.Coder.
func (m *ingestCommand) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ID)
	codec.CodeList(c, &m.Versions, (*domain.StoredVersion).Code)
	if c.RequireVersion(codec.Version3, m.IsChecked) {
		c.CodeBool(&m.IsChecked)
		codec.CodeInt(c, &m.HistoryFloor)
	}
	if c.RequireVersion(codec.Version7, m.ResetsCompaction) {
		c.CodeBool(&m.ResetsCompaction)
	}
}

func (*ingestCommand) getKind() uint8 { return kindIngest }

// discardCommand is one bounded step of compaction. Logging the steps keeps the replicas' retained
// history identical, so any of them can continue a move or resolve a retry.
type discardCommand struct {
	CompactRevision domain.Revision
	Limit           int
	// TracksUntypedKeys selects mvcc.Writer.TrackUntypedKeys.
	TracksUntypedKeys bool
}

// Code implements codec.Coder.
func (m *discardCommand) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.CompactRevision)
	codec.CodeInt(c, &m.Limit)
	if c.RequireVersion(codec.Version5, m.TracksUntypedKeys) {
		c.CodeBool(&m.TracksUntypedKeys)
	}
}

func (*discardCommand) getKind() uint8 { return kindDiscard }
