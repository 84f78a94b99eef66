package payload

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// GetMessageSize returns the size of kv as etcd's mvccpb.KeyValue, if its decoded value has valueLength bytes.
func GetMessageSize(kv *domain.KeyValue, valueLength int) (size int) {
	for _, number := range [...]int64{int64(kv.CreateRevision), int64(kv.ModRevision), kv.Version, kv.Lease} {
		if number != 0 {
			size += 1 + protowire.SizeVarint(uint64(number))
		}
	}
	for _, length := range [...]int{len(kv.Key), valueLength} {
		if length > 0 {
			size += 1 + protowire.SizeBytes(length)
		}
	}
	return size
}

// GetResponseSize returns the bytes that kv adds to a response of the etcd API, without decompressing it. A corrupt value
// counts as empty, and its encoder reports it.
func GetResponseSize(kv *domain.KeyValue) int {
	valueLength, _ := GetDecodedLength(kv.Value)
	return 1 + protowire.SizeBytes(GetMessageSize(kv, valueLength))
}
