package etcdconn

import "google.golang.org/protobuf/encoding/protowire"

// The field numbers in this file are those of etcdserverpb's rpc.proto.

// RangeRequest is the subset of etcd's RangeRequest that the generator sends.
type RangeRequest struct {
	Key, End            []byte
	Limit, Revision     int64
	KeysOnly, CountOnly bool
}

// Append appends the encoded request to buffer.
func (r RangeRequest) Append(buffer []byte) []byte {
	buffer = appendBytes(appendBytes(buffer, 1, r.Key), 2, r.End)
	buffer = appendInteger(appendInteger(buffer, 3, r.Limit), 4, r.Revision)
	return appendBool(appendBool(buffer, 8, r.KeysOnly), 9, r.CountOnly)
}

// TxnRequest is a conditional put or delete of one key.
type TxnRequest struct {
	Key, Value []byte
	// Expected is compared with the key's mod_revision, or its version if CompareVersion is set.
	Expected       int64
	CompareVersion bool
	Lease          int64
	Delete         bool
	// GetOnFailure adds a Range of Key as the failure branch.
	GetOnFailure bool
}

// Append appends the encoded request to buffer.
func (r TxnRequest) Append(buffer []byte) []byte {
	var storage [256]byte
	compare, operand := storage[:0], protowire.Number(4)
	if !r.CompareVersion {
		compare, operand = appendInteger(compare, 2, 2), 6
	}
	compare = protowire.AppendTag(appendBytes(compare, 3, r.Key), operand, protowire.VarintType)
	buffer = appendBytes(buffer, 1, protowire.AppendVarint(compare, uint64(r.Expected)))

	if r.Delete {
		buffer = appendKeyOperation(buffer, 2, 3, r.Key, 0)
	} else {
		lease := appendInteger(storage[:0], 3, r.Lease)
		buffer = appendKeyOperation(buffer, 2, 2, r.Key, getFieldSize(len(r.Value))+len(lease))
		buffer = append(append(appendLength(buffer, 2, len(r.Value)), r.Value...), lease...)
	}
	if r.GetOnFailure {
		buffer = appendKeyOperation(buffer, 3, 1, r.Key, 0)
	}
	return buffer
}

// appendKeyOperation starts a RequestOp whose request holds key and trailingSize more bytes.
func appendKeyOperation(buffer []byte, branch, operation protowire.Number, key []byte, trailingSize int) []byte {
	size := getFieldSize(len(key)) + trailingSize
	buffer = appendLength(appendLength(buffer, branch, getFieldSize(size)), operation, size)
	return appendBytes(buffer, 1, key)
}

// EncodeWatchCreate encodes a request for a watch with prev_kv. An empty end watches one key.
func EncodeWatchCreate(key, end []byte, startRevision int64) []byte {
	create := appendInteger(appendBytes(appendBytes(nil, 1, key), 2, end), 3, startRevision)
	return appendBytes(nil, 1, appendBool(create, 6, true))
}

// EncodeWatchCancel encodes a request that cancels a watch.
func EncodeWatchCancel(watchID int64) []byte {
	cancel := appendInteger(nil, 1, watchID)
	return append(appendLength(nil, 2, len(cancel)), cancel...)
}

// EncodeWatchProgress encodes a request for a progress notification.
func EncodeWatchProgress() []byte { return appendLength(nil, 3, 0) }

// EncodeLeaseGrant encodes a request for a lease.
func EncodeLeaseGrant(ttlSeconds int64) []byte { return appendInteger(nil, 1, ttlSeconds) }

// EncodeCompact encodes a request for a non-physical compaction.
func EncodeCompact(revision int64) []byte { return appendInteger(nil, 1, revision) }

func getFieldSize(length int) int { return 1 + protowire.SizeBytes(length) }

func appendLength(buffer []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(length))
}

func appendBytes(buffer []byte, field protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(appendLength(buffer, field, len(value)), value...)
}

func appendInteger(buffer []byte, field protowire.Number, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), uint64(value))
}

func appendBool(buffer []byte, field protowire.Number, value bool) []byte {
	return appendInteger(buffer, field, int64(protowire.EncodeBool(value)))
}
