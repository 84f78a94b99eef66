package etcdwire

import (
	"fmt"
	"math"
	"unsafe"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

// Header is etcd's ResponseHeader. The zero value is omitted from a response.
type Header struct {
	ClusterID uint64
	MemberID  uint64
	Revision  domain.Revision
}

func (h Header) getBodySize() int {
	return getIntSize(h.ClusterID) + getIntSize(h.MemberID) + getIntSize(h.Revision)
}

func (h Header) getSize() int {
	if h == (Header{}) {
		return 0
	}
	return getFieldSize(h.getBodySize())
}

// appendTo appends the header as field 1, its number in every response.
func (h Header) appendTo(buffer []byte) []byte {
	if h == (Header{}) {
		return buffer
	}
	buffer = appendFieldStart(buffer, 1, h.getBodySize())
	buffer = appendInt(buffer, 1, h.ClusterID)
	buffer = appendInt(buffer, 2, h.MemberID)
	return appendInt(buffer, 3, h.Revision)
}

// AppendFixedSize appends the header as the last part of a response. Its size does not depend on Revision, whose varint is
// padded, so the length of the message is known before the revision.
func (h Header) AppendFixedSize(buffer []byte) []byte {
	const revisionSize = 9 // 63 bits
	buffer = appendFieldStart(buffer, 1, getIntSize(h.ClusterID)+getIntSize(h.MemberID)+1+revisionSize)
	buffer = append(appendInt(appendInt(buffer, 1, h.ClusterID), 2, h.MemberID), 3<<3)
	for index := range revisionSize - 1 {
		buffer = append(buffer, byte(h.Revision>>(7*index))|0x80)
	}
	return append(buffer, byte(h.Revision>>(7*(revisionSize-1))))
}

// GetKeyValueSize returns the bytes that kv adds to a response, without decompressing it.
func GetKeyValueSize(kv *domain.KeyValue) int { return payload.GetResponseSize(kv) }

func appendKeyValue(buffer []byte, fieldNumber byte, kv *domain.KeyValue) ([]byte, error) {
	valueLength, _ := payload.GetDecodedLength(kv.Value) // AppendVerified reports a corrupt value.
	buffer = appendFieldStart(buffer, fieldNumber, payload.GetMessageSize(kv, valueLength))
	buffer = appendString(buffer, 1, kv.Key)
	buffer = appendInt(buffer, 2, kv.CreateRevision)
	buffer = appendInt(buffer, 3, kv.ModRevision)
	buffer = appendInt(buffer, 4, kv.Version)
	if valueLength > 0 {
		buffer = appendFieldStart(buffer, 5, valueLength)
	}
	buffer, err := payload.AppendVerified(buffer, kv.Key, kv.Value)
	if err != nil {
		return buffer, fmt.Errorf("key %q at revision %d: %w", kv.Key, kv.ModRevision, err)
	}
	return appendInt(buffer, 6, kv.Lease), nil
}

// RangeResponse is etcd's message of that name.
type RangeResponse struct {
	Header    Header
	KeyValues []domain.KeyValue
	HasMore   bool
	Count     int64

	// encodedCount is the position of AppendChunk in KeyValues.
	encodedCount int
}

// GetSize returns the encoded size.
func (r *RangeResponse) GetSize() int {
	size := r.Header.getSize() + getIntSize(r.Count)
	if r.HasMore {
		size += 2
	}
	for index := range r.KeyValues {
		// The length of a value is in its first bytes, which are rarely in the processor's cache.
		const prefetchDistance = 12
		next := r.KeyValues[min(index+prefetchDistance, len(r.KeyValues)-1)].Value
		cpucache.PrefetchSlice(next[:min(len(next), 1)])
		size += GetKeyValueSize(&r.KeyValues[index])
	}
	return size
}

// AppendTo appends the encoding to buffer.
func (r *RangeResponse) AppendTo(buffer []byte) ([]byte, error) {
	r.encodedCount = 0
	return r.AppendChunk(buffer, math.MaxInt)
}

// AppendChunk appends the next minSize or more bytes of the encoding, or its rest. minSize must be
// positive.
func (r *RangeResponse) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	if r.encodedCount == 0 {
		buffer = r.Header.appendTo(buffer)
	}
	for start := len(buffer); r.encodedCount < len(r.KeyValues); r.encodedCount++ {
		if len(buffer)-start >= minSize {
			return buffer, nil
		}
		// The next value arrives in the processor's cache while this one is decompressed.
		cpucache.PrefetchSlice(r.KeyValues[min(r.encodedCount+1, len(r.KeyValues)-1)].Value)
		var err error
		if buffer, err = appendKeyValue(buffer, 2, &r.KeyValues[r.encodedCount]); err != nil {
			return buffer, err
		}
	}
	return appendInt(appendBool(buffer, 3, r.HasMore), 4, r.Count), nil
}

// RangeStreamResponse is one chunk of a RangeStream. Only the last chunk has Header, HasMore and
// Count.
type RangeStreamResponse struct {
	Chunk RangeResponse
}

// GetSize returns the encoded size.
func (r *RangeStreamResponse) GetSize() int { return getFieldSize(r.Chunk.GetSize()) }

// AppendTo appends the encoding to buffer.
func (r *RangeStreamResponse) AppendTo(buffer []byte) ([]byte, error) {
	return r.Chunk.AppendTo(appendFieldStart(buffer, 1, r.Chunk.GetSize()))
}

// AppendChunk is like RangeResponse.AppendChunk.
func (r *RangeStreamResponse) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	if r.Chunk.encodedCount == 0 {
		buffer = appendFieldStart(buffer, 1, r.Chunk.GetSize())
	}
	return r.Chunk.AppendChunk(buffer, minSize)
}

// OperationKind is the kind of an operation in a transaction. The values are the field numbers
// in RequestOp and ResponseOp.
type OperationKind uint8

// The kinds of operation.
const (
	OperationRange OperationKind = 1 + iota
	OperationPut
	OperationDelete
	OperationTxn
)

// OperationResponse is a RangeResponse, PutResponse or DeleteRangeResponse for a single key.
type OperationResponse struct {
	Kind   OperationKind
	Header Header
	// KeyValue is the key read, or the previous version for a put or a delete. It is omitted
	// unless it is live.
	KeyValue domain.KeyValue
	// Count is the number of keys found or deleted. It is zero for a put.
	Count int64
}

// GetSize returns the encoded size.
func (r *OperationResponse) GetSize() int {
	size := r.Header.getSize() + getIntSize(r.Count)
	if r.KeyValue.IsLive() {
		size += GetKeyValueSize(&r.KeyValue)
	}
	return size
}

// AppendTo appends the encoding to buffer.
func (r *OperationResponse) AppendTo(buffer []byte) ([]byte, error) {
	buffer = r.Header.appendTo(buffer)
	keyValueField, countField := byte(2), byte(4)
	if r.Kind == OperationDelete {
		keyValueField, countField = 3, 2
	}
	var err error
	if r.KeyValue.IsLive() {
		buffer, err = appendKeyValue(buffer, keyValueField, &r.KeyValue)
	}
	return appendInt(buffer, countField, r.Count), err
}

// TxnResponse is etcd's message of that name.
type TxnResponse struct {
	Header    Header
	Succeeded bool
	Responses []OperationResponse

	// encodedCount is the position of AppendChunk in Responses.
	encodedCount int
}

// GetSize returns the encoded size.
func (r *TxnResponse) GetSize() int {
	size := r.Header.getSize()
	if r.Succeeded {
		size += 2
	}
	for index := range r.Responses {
		size += getFieldSize(getFieldSize(r.Responses[index].GetSize()))
	}
	return size
}

// AppendTo appends the encoding to buffer.
func (r *TxnResponse) AppendTo(buffer []byte) ([]byte, error) {
	r.encodedCount = 0
	return r.AppendChunk(buffer, math.MaxInt)
}

// GetMemorySize returns the size of the largest operation twice. All of them refer to the key's previous or its new value.
func (r *TxnResponse) GetMemorySize() (size int) {
	for index := range r.Responses {
		size = max(size, 2*r.Responses[index].GetSize())
	}
	return size + len(r.Responses)*int(unsafe.Sizeof(OperationResponse{}))
}

// AppendChunk is like RangeResponse.AppendChunk.
func (r *TxnResponse) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	if r.encodedCount == 0 {
		buffer = appendBool(r.Header.appendTo(buffer), 2, r.Succeeded)
	}
	for start := len(buffer); r.encodedCount < len(r.Responses) && len(buffer)-start < minSize; r.encodedCount++ {
		response := &r.Responses[r.encodedCount]
		size := response.GetSize()
		buffer = appendFieldStart(appendFieldStart(buffer, 3, getFieldSize(size)), byte(response.Kind), size)
		var err error
		if buffer, err = response.AppendTo(buffer); err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}
