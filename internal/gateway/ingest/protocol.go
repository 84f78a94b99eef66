// Package ingest is the gateway's side of backup, restore and import: it reads pages of a snapshot,
// and stores versions with their original revisions.
//
// A call is one unary gRPC request to admin.DataMethod. The gateway keeps nothing between calls and
// every operation is idempotent, so a client may repeat any call on any gateway.
//
// An ingest is Begin, any number of Store calls, and Finish. Its ID fences it: once a later ingest
// has begun, the catalog and the shards refuse the calls of earlier ones.
//
// Each call runs as a task on the gateway's event loop.
package ingest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const protocolVersion = 1

// NewID returns the ID of an ingest that follows previousID. The upper half orders the ingests, and
// the lower half, nonce, distinguishes concurrent commands.
func NewID(previousID uint64, nonce uint32) uint64 { return (previousID>>32+1)<<32 | uint64(nonce) }

// Operation selects what a Request does.
type Operation uint8

// The operations, with the fields that they use.
const (
	// Describe returns State, and a Revision that the sequencer has reached.
	Describe Operation = iota + 1
	// ReadPage returns the first KeyValues of Span at Revision, and NextKey.
	ReadPage
	// CheckEmpty fails if the cluster holds a key.
	CheckEmpty
	// MoveSpan moves Span to Shard. It is unavailable until the move has finished.
	MoveSpan
	// Begin starts the ingest ID on an empty cluster, or replaces an unfinished ingest and deletes
	// its data. PreviousID is the State.IngestID that the client has seen.
	Begin
	// Store adds KeyValues to the ingest ID. The versions of each key must ascend across calls.
	Store
	// Advance moves the sequencer above Revision, and returns a Revision at which ReadStored sees
	// the effect of every finished Store call.
	Advance
	// ReadStored is ReadPage during the ingest ID.
	ReadStored
	// Finish ends the ingest ID, and is unavailable until every shard with keys has logged that.
	// All later writes get revisions above Revision. Watches can replay
	// the changes above HistoryFloor; a negative value keeps no history. Zero states that nothing was stored.
	Finish
	// Fill writes KeyValues with new revisions, or deletes those that are not live, while the recovery of Shard has IsRestoring.
	Fill
	// FinishFill performs SealFill, and then opens the keys of that recovery to clients.
	FinishFill
	// SealFill makes the shards refuse the writes of all Fill calls of that recovery, however late they arrive.
	SealFill
	// ReadFilled is ReadPage at the current revision, also for keys that clients cannot read yet.
	ReadFilled
	// SetDeadlines replaces the TTLs of the versions in the ingest ID that have the Key and ModRevision of KeyValues.
	// Their Version orders the calls: an update does not replace one with the same or a higher value.
	SetDeadlines
	// DiscardHistory states that the ingest ID has stored all its versions through Revision, and needs no history below it.
	DiscardHistory
	// FindReadable returns the highest Revision through that of the request which is inside no range deletion of Span.
	FindReadable
	// CheckLeader is unavailable until the leader of Shard answers.
	CheckLeader
	// ReadClock returns the gateway's wall clock in Revision, as microseconds since 1970; see Reply.GetClockReading.
	ReadClock
	// ReadRevision returns the current Revision, and State if that is newer than CatalogVersion.
	ReadRevision
	// ReadChanges returns as KeyValues the changes above After of the first part of Span, which ends at NextKey. They are
	// complete through the reply's Revision, which is above After and at most that of the request. It sets Hidden, or only HasGap.
	ReadChanges
	// ReportBackup stores Backup in the catalog.
	ReportBackup
	// AdvanceStandby merges Standby into that of the catalog, and returns the result.
	AdvanceStandby
	// FindSplit returns as NextKey the key of Span that follows KeyCount others at Revision, or else the end of the first shard's part.
	FindSplit
	// Fence makes the shards skip all later copies of the versions through Revision in the ingest ID. It returns what Advance does.
	Fence
	// ReadStoredHistory is ReadStored of the state at After, which must not be below a Revision of DiscardHistory.
	ReadStoredHistory
)

// NoHistory is the HistoryFloor that makes all earlier watches expire.
const NoHistory domain.Revision = -1

// hasClusterID reports whether Request.ID, unless zero, must be the cluster's, so that no command mixes two clusters.
func (o Operation) hasClusterID() bool {
	return slices.Contains([]Operation{ReadPage, Fill, FinishFill, SealFill, ReadFilled, FindReadable, CheckLeader, ReadRevision, ReadChanges, ReportBackup, FindSplit}, o)
}

// isAllowedForReaders reports whether a backup needs the operation. None of those changes a key.
func (o Operation) isAllowedForReaders() bool {
	return slices.Contains([]Operation{Describe, ReadPage, FindReadable, CheckLeader, ReadClock, ReadRevision, ReadChanges, ReportBackup, FindSplit}, o)
}

// getFormatVersion returns the version that must be active for m, and that its sender can decode.
func (m *Request) getFormatVersion() codec.Version {
	switch {
	case m.Operation >= Fence || codec.FindJSONVersion(m.Standby) >= codec.Version7:
		return codec.Version7
	case m.Operation >= ReadRevision:
		return codec.Version6
	}
	return codec.MinActiveVersion
}

// Request is the payload of a call. Values are in their stored form (package payload), and each
// Deadline is a remaining TTL.
type Request struct {
	Operation              Operation
	ID, PreviousID         uint64
	Span                   keyspace.Span
	Shard                  domain.ShardID
	Revision, HistoryFloor domain.Revision
	IsKeysOnly             bool
	KeyValues              []domain.KeyValue
	// AcceptsChecksums is ignored. The program of v0.5.0 sends it.
	AcceptsChecksums bool
	// AcceptsNegativeTTLs makes ReadPage report how long a version has been overdue, as ReadChanges always does.
	AcceptsNegativeTTLs bool
	After               domain.Revision
	MaxBytes, KeyCount  int64
	CatalogVersion      uint64
	Backup              *cluster.ContinuousBackup
	Standby             *cluster.Standby
}

// Code implements codec.Coder.
func (m *Request) Code(c *codec.Codec) {
	version := protocolVersion
	if codec.CodeInt(c, &version); version != protocolVersion {
		c.SetError(fmt.Errorf("the request has version %d, but the cluster supports version %d: use the kshard binary that the cluster runs", version, protocolVersion))
	}
	codec.CodeInt(c, &m.Operation)
	codec.CodeInt(c, &m.ID)
	codec.CodeInt(c, &m.PreviousID)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Revision)
	codec.CodeInt(c, &m.HistoryFloor)
	c.CodeBool(&m.IsKeysOnly)
	codec.CodeList(c, &m.KeyValues, (*domain.KeyValue).Code)
	if c.RequireVersion(codec.Version4, m.AcceptsChecksums) {
		c.CodeBool(&m.AcceptsChecksums)
	}
	if c.RequireVersion(codec.Version6, m.AcceptsNegativeTTLs || m.After != 0 || m.MaxBytes != 0 || m.KeyCount != 0 || m.CatalogVersion != 0 || m.Backup != nil || m.Standby != nil) {
		c.CodeBool(&m.AcceptsNegativeTTLs)
		codec.CodeInt(c, &m.After)
		codec.CodeInt(c, &m.MaxBytes)
		codec.CodeInt(c, &m.KeyCount)
		codec.CodeInt(c, &m.CatalogVersion)
		c.CodeJSON(&m.Backup)
		c.CodeJSON(&m.Standby)
	}
}

// Reply is the result of a call. KeyValues are as in Request.
type Reply struct {
	State     *cluster.State
	Revision  domain.Revision
	KeyValues []domain.KeyValue
	// NextKey starts the next page. It is empty after the last page.
	NextKey string
	// Hidden has the revisions at which a range deletion is partly applied; see wire.ChangesReply.
	Hidden []wire.HiddenInterval
	// HasGap means that a compaction, a recovery or an ingest has removed requested changes.
	HasGap  bool
	Standby *cluster.Standby
}

// GetClockReading decodes the reply to a ReadClock call that took callDuration.
func (m *Reply) GetClockReading(callDuration time.Duration) cluster.ClockReading {
	return cluster.ClockReading{Source: "the gateway's clock", Time: time.UnixMicro(int64(m.Revision)), MaxAge: callDuration + time.Microsecond}
}

// Code implements codec.Coder.
func (m *Reply) Code(c *codec.Codec) {
	c.CodeExtensibleJSON(&m.State) // A scheduled backup may still run the previous release.
	codec.CodeInt(c, &m.Revision)
	codec.CodeList(c, &m.KeyValues, (*domain.KeyValue).Code)
	c.CodeString(&m.NextKey)
	if c.RequireVersion(codec.Version6, len(m.Hidden) > 0 || m.HasGap || m.Standby != nil) {
		codec.CodeList(c, &m.Hidden, (*wire.HiddenInterval).Code)
		c.CodeBool(&m.HasGap)
		c.CodeExtensibleJSON(&m.Standby) // A reader that ignores the later fields waits for Stored to reach Limit.
	}
}

// GetEncodedSize returns an upper bound of the bytes that version adds to a Request or a Reply.
func GetEncodedSize(version *domain.KeyValue) int {
	const maxMetadataBytes = 7 * binary.MaxVarintLen64
	return len(version.Key) + len(version.Value) + maxMetadataBytes
}

// NewBuffer returns an empty buffer with the capacity for a message that consists mostly of versions.
func NewBuffer(versions []domain.KeyValue) []byte {
	byteCount := 0
	for index := range versions {
		byteCount += GetEncodedSize(&versions[index])
	}
	return make([]byte, 0, byteCount)
}
