package admin

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// MethodRecoverShard takes a RecoverShardRequest and returns a ShardRecovery.
const MethodRecoverShard = "shard.recover"

// ComputeConfirmation returns the code with which an operator accepts the plan that follows from inputs.
func ComputeConfirmation(inputs ...any) string {
	encoded, err := json.Marshal(inputs)
	if err != nil {
		panic(fmt.Sprintf("encode the inputs of a confirmation: %v", err))
	}
	return fmt.Sprintf("%.4x", sha256.Sum256(encoded))
}

// RecoverShardRequest plans or performs the replacement of a shard that has lost its majority.
type RecoverShardRequest struct {
	Shard domain.ShardID `json:"shard"`
	// IsEmpty takes no data from a surviving replica.
	IsEmpty bool `json:"is_empty,omitempty"`
	// IsRestoring keeps clients off the shard's keys until ingest.FinishFill.
	IsRestoring bool `json:"is_filling,omitempty"`
	// Confirmation is that of an earlier reply. Without it, nothing changes.
	Confirmation string `json:"confirmation,omitempty"`
}

// ShardRecovery describes the replacement of a shard.
type ShardRecovery struct {
	Spans []keyspace.Span `json:"spans"`
	// Successor is zero while the shard is not replaced. Afterward, the fields from Survivors to Nodes are not set.
	Successor domain.ShardID `json:"successor,omitempty"`
	// IsRestoring reports that gateways refuse clients in Spans, as of CatalogVersion.
	IsRestoring    bool   `json:"is_filling,omitempty"`
	CatalogVersion uint64 `json:"catalog_version,omitempty"`
	// UnfilledShard, unless zero, is a replaced shard whose unfinished fill covers keys of Successor.
	UnfilledShard domain.ShardID `json:"unfilled_shard,omitempty"`
	// UninformedGateways are not live, so they may not know of the replacement.
	UninformedGateways []domain.NodeID `json:"uninformed_gateways,omitempty"`
	// SourceNode has the replica whose data is kept, or is zero.
	SourceNode domain.NodeID `json:"source_node,omitempty"`
	// Survivors are sorted from the longest log to the shortest. LostNodes have no usable replica or do not answer.
	Survivors []Survivor      `json:"survivors,omitempty"`
	LostNodes []domain.NodeID `json:"lost_nodes,omitempty"`
	// EmptySpans are the parts of Spans that lose all their keys.
	EmptySpans []keyspace.Span `json:"empty_spans,omitempty"`
	// MovedSpans belong to other shards, although the replica of SourceNode stores them.
	MovedSpans []keyspace.Span `json:"moved_spans,omitempty"`
	// Nodes host the successor.
	Nodes []domain.NodeID `json:"nodes,omitempty"`
	// Confirmation changes whenever the data that would be kept does.
	Confirmation string `json:"confirmation,omitempty"`
}

// Survivor is a replica with data of a shard without a majority.
type Survivor struct {
	Node         domain.NodeID   `json:"node"`
	KeyCount     int64           `json:"key_count"`
	LastRevision domain.Revision `json:"last_revision"`
}
