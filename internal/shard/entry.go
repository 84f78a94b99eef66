package shard

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/mvcc"
	"github.com/rovana-cloud/kshard/internal/replication"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// command is the body of a log entry.
type command interface {
	wire.Coder
	getKind() uint8
	// apply runs in the background. It must be deterministic.
	apply(a *applier, writer *mvcc.Writer, result *applyResult) error
}

// logEntry is the encoding of every entry of a shard's log.
type logEntry struct {
	elapsed time.Duration
	command command
	// countsRecreations is the field of mvcc.Writer.
	countsRecreations bool
}

// Code implements wire.Coder.
func (e *logEntry) Code(c *wire.Codec) {
	format, kind := uint8(formatVersion), uint8(0)
	if !c.IsDecoding() {
		kind = e.command.getKind()
	}
	wire.CodeInt(c, &format)
	wire.CodeInt(c, &kind)
	wire.CodeInt(c, &e.elapsed)
	if c.IsDecoding() {
		if e.command = newCommand(kind); e.command == nil || format != formatVersion {
			c.SetError(fmt.Errorf("%w: log entry of format %d and kind %d", replication.ErrUnsupportedData, format, kind))
			return
		}
	}
	e.command.Code(c)
	if c.RequireVersion(wire.Version3, e.countsRecreations) {
		c.CodeBool(&e.countsRecreations)
	}
}

const (
	kindWrites = iota + 1
	kindMove
	kindImport
	kindIngest
	kindDiscard
	kindSealFill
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
	}
	return nil
}

type orderedWrite struct {
	Revision wire.Revision
	wire.Write
}

// Code implements wire.Coder.
func (m *orderedWrite) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Revision)
	(*loggedWrite)(&m.Write).code(c)
}

// writesCommand holds the writes of one round. Without any, it only advances the elapsed time.
type writesCommand struct {
	Writes []orderedWrite
}

// Code implements wire.Coder.
func (m *writesCommand) Code(c *wire.Codec) {
	wire.CodeList(c, &m.Writes, (*orderedWrite).Code)
}

func (*writesCommand) getKind() uint8 { return kindWrites }

type moveCommand struct {
	Revision wire.Revision
	Request  wire.MoveRequest
}

// Code implements wire.Coder.
func (m *moveCommand) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Revision)
	(*loggedMoveStep)(&m.Request).code(c)
}

func (*moveCommand) getKind() uint8 { return kindMove }

// importCommand stores one chunk of an incoming move. Its deadlines are remaining TTLs.
type importCommand struct {
	Move     wire.MoveID
	Progress copyProgress
	Chunk    mvcc.Chunk
}

// Code implements wire.Coder.
func (m *importCommand) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Move)
	m.Progress.Code(c)
	m.Chunk.Code(c)
}

func (*importCommand) getKind() uint8 { return kindImport }

// ingestCommand stores versions of a restore or an import. Its deadlines are remaining TTLs.
type ingestCommand struct {
	ID       uint64
	Versions []wire.StoredVersion
	// IsChecked is false only in the entries of format version 2, which apply with fewer preconditions.
	IsChecked bool
	// HistoryFloor is the catalog's. A reset may delete no client's change above it.
	HistoryFloor wire.Revision
}

// Code implements wire.Coder.
func (m *ingestCommand) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.ID)
	wire.CodeList(c, &m.Versions, (*wire.StoredVersion).Code)
	if c.RequireVersion(wire.Version3, m.IsChecked) {
		c.CodeBool(&m.IsChecked)
		wire.CodeInt(c, &m.HistoryFloor)
	}
}

func (*ingestCommand) getKind() uint8 { return kindIngest }

// discardCommand is one bounded step of compaction. Logging the steps keeps the replicas' retained
// history identical, so any of them can continue a move or resolve a retry.
type discardCommand struct {
	CompactRevision wire.Revision
	Limit           int
}

// Code implements wire.Coder.
func (m *discardCommand) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.CompactRevision)
	wire.CodeInt(c, &m.Limit)
}

func (*discardCommand) getKind() uint8 { return kindDiscard }
