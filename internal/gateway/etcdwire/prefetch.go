package etcdwire

import "github.com/rovana-cloud/kshard/internal/base/cpucache"

// PrefetchFields implements grpcserver.PrefetchingMessage.
func (r *OperationResponse) PrefetchFields() { cpucache.PrefetchObject(r) }

// PrefetchContent implements grpcserver.PrefetchingMessage.
func (r *OperationResponse) PrefetchContent() {
	cpucache.PrefetchString(r.KeyValue.Key)
	cpucache.PrefetchSlice(r.KeyValue.Value)
}

// PrefetchFields implements grpcserver.PrefetchingMessage.
func (r *WatchResponse) PrefetchFields() { cpucache.PrefetchObject(r) }

// PrefetchContent implements grpcserver.PrefetchingMessage.
func (r *WatchResponse) PrefetchContent() { cpucache.PrefetchSlice(r.Events) }
