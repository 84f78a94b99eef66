package frontend

import (
	"bytes"
	"sync"
	"weak"

	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// sharedVersion is one version of a key with a large value. The first worker that sends it verifies and
// decompresses the value for all its readers.
type sharedVersion struct {
	// fields has only the key-value of the responses.
	fields  etcdwire.OperationResponse
	once    sync.Once
	encoded []byte
	err     error
}

func (v *sharedVersion) encodeFields() {
	v.encoded, v.err = v.fields.AppendTo(make([]byte, 0, v.fields.GetSize()))
}

// recentVersions is indexed by the remainder of the mod revision. Only unsent responses keep a version in
// memory. It belongs to the loop.
type recentVersions [13]weak.Pointer[sharedVersion]

// shareResponse returns the message for a response with a large value. The first response with a version is
// sent as it is, through a pooled buffer, because most have no second.
func (r *recentVersions) shareResponse(response *etcdwire.OperationResponse) grpcserver.Message {
	kv := &response.KeyValue
	slot := &r[uint64(kv.ModRevision)%uint64(len(r))]
	version := slot.Value()
	if version == nil || version.fields.KeyValue.ModRevision != kv.ModRevision || version.fields.KeyValue.Key != kv.Key ||
		!bytes.Equal(version.fields.KeyValue.Value, kv.Value) { // An altered value must fail only its own readers.
		*slot = weak.Make(&sharedVersion{fields: etcdwire.OperationResponse{Kind: response.Kind, KeyValue: *kv}})
		return response
	}
	ownFields := etcdwire.OperationResponse{Kind: response.Kind, Header: response.Header, Count: response.Count}
	encoded, _ := ownFields.AppendTo(nil) // Only a value can fail.
	return &sharedMessage{version: version, ownFields: encoded, size: response.GetSize()}
}

// sharedMessage is a response that ends with a sharedVersion.
type sharedMessage struct {
	version *sharedVersion
	size    int
	// ownFields and version.encoded[offset:] are unsent.
	ownFields []byte
	offset    int
}

// GetSize implements grpcserver.Message.
func (m *sharedMessage) GetSize() int { return m.size }

// GetSharedMemory implements grpcserver.SharedMessage.
func (m *sharedMessage) GetSharedMemory() any { return m.version }

// AppendTo implements grpcserver.Message.
func (m *sharedMessage) AppendTo(buffer []byte) ([]byte, error) { return m.AppendNext(buffer, m.size) }

// AppendNext implements grpcserver.SplittableMessage.
func (m *sharedMessage) AppendNext(buffer []byte, size int) ([]byte, error) {
	if m.version.once.Do(m.version.encodeFields); m.version.err != nil {
		return buffer, m.version.err
	}
	own := m.ownFields[:min(size, len(m.ownFields))]
	shared := m.version.encoded[m.offset:][:size-len(own)]
	m.ownFields, m.offset = m.ownFields[len(own):], m.offset+len(shared)
	return append(append(buffer, own...), shared...), nil
}
