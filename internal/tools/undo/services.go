package undo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
)

// bitmapKeys follow key_prefix in the keys at which the API servers record the allocated node ports and cluster IPs.
var bitmapKeys = []string{"/ranges/servicenodeports", "/ranges/serviceips", "/ranges/secondaryserviceips"}

// unknownAllocation stands for the allocations of the Services that cannot be read. One of them is its holder.
const unknownAllocation = "unknown"

func parseServiceAllocations(value []byte) ([]string, error) {
	return kubecheck.ParseField(value, (*kubeobject.Object).ParseServiceAllocations)
}

// readServiceAllocations returns the keys of the Services that hold each node port and cluster IP.
func readServiceAllocations(ctx context.Context, c *clusterclient.Cluster) (map[string][]string, error) {
	holders := map[string][]string{}
	for page, err := range c.ReadCurrentObjects(ctx, keyspace.NewPrefixSpan(c.State.KeyPrefix+kubecheck.ServiceType)) {
		if err != nil {
			return nil, fmt.Errorf("list the Services: %w", err)
		}
		for _, service := range page {
			allocations, err := parseServiceAllocations(service.Value)
			if err != nil {
				holders[unknownAllocation] = []string{strings.Clone(service.Key)}
			}
			for _, allocation := range allocations {
				holders[allocation] = append(holders[allocation], strings.Clone(service.Key))
			}
		}
	}
	return holders, nil
}

// hasAllocationConflict reports whether object is a Service whose node port or cluster IP another one holds.
func (m *merger) hasAllocationConflict(object *domain.KeyValue) (hasConflict bool) {
	if !strings.HasPrefix(object.Key, m.cluster.State.KeyPrefix+kubecheck.ServiceType) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	allocations, err := parseServiceAllocations(object.Value)
	if err != nil {
		m.addOpaque(checklist.Allocations, object.Key)
	}
	for _, allocation := range allocations {
		if holders := m.serviceHolders[allocation]; len(holders) > 0 && !slices.Contains(holders, object.Key) {
			m.messages, hasConflict = append(m.messages, fmt.Sprintf("%q needs %q, which now belongs to %q", object.Key, allocation, holders[0])), true
		}
	}
	return hasConflict
}

// isHeldIPAddress reports whether key may be that of the IPAddress of a live Service. The backup's version may name
// another Service as its parent, and the API servers would then release the address.
func (m *merger) isHeldIPAddress(key string) bool {
	address, isIPAddress := strings.CutPrefix(key, m.cluster.State.KeyPrefix+kubecheck.IPAddressType)
	return isIPAddress && len(m.serviceHolders[kubeobject.FormatIPAllocation(address)])+len(m.serviceHolders[unknownAllocation]) > 0
}

// parseAllocations returns nil unless object is a readable Service. hasAllocationConflict records an opaque one.
func (m *merger) parseAllocations(object *domain.KeyValue) (allocations []string) {
	if strings.HasPrefix(object.Key, m.cluster.State.KeyPrefix+kubecheck.ServiceType) {
		allocations, _ = parseServiceAllocations(object.Value)
	}
	return allocations
}

// recordAllocations needs m.mutex.
func (m *merger) recordAllocations(restored *domain.KeyValue) {
	if slices.Contains(bitmapKeys, strings.TrimPrefix(restored.Key, m.cluster.State.KeyPrefix)) {
		m.hasRestoredBitmap = true
		m.addToBitmap(restored, nil)
	}
	m.restoredAllocations = append(m.restoredAllocations, m.parseAllocations(restored)...)
}

// addToBitmap returns the value of bitmap with allocations, or nil if it needs no write. It records an opaque bitmap.
func (m *merger) addToBitmap(bitmap *domain.KeyValue, allocations []string) []byte {
	value, err := kubecheck.ParseField(bitmap.Value, func(object *kubeobject.Object) ([]byte, error) { return object.AddAllocations(allocations) })
	if err != nil && bitmap.IsLive() {
		m.addOpaque(checklist.Allocations, bitmap.Key)
	}
	return value
}

func (m *merger) changesAllocations() bool {
	return len(m.restoredAllocations) > 0 || m.hasRestoredBitmap
}

// checkAllocationSources records the opaque Services and bitmaps that verifyAllocations and reserveAllocations would meet.
func (m *merger) checkAllocationSources(ctx context.Context) error {
	if !m.changesAllocations() {
		return nil
	}
	for _, key := range m.serviceHolders[unknownAllocation] {
		m.addOpaque(checklist.Allocations, key)
	}
	for _, key := range bitmapKeys {
		bitmap, err := m.cluster.Etcd.GetObject(ctx, m.cluster.State.KeyPrefix+key)
		if err != nil {
			return err
		}
		m.addToBitmap(&bitmap, nil)
	}
	return nil
}

// reserveAllocations marks allocations in the bitmaps, as an API server does before it writes a Service.
func (m *merger) reserveAllocations(ctx context.Context, allocations []string) error {
	if len(allocations) == 0 {
		return nil
	}
	m.allocationMutex.Lock()
	defer m.allocationMutex.Unlock()
	if !m.hasFencedBitmaps {
		for _, key := range bitmapKeys {
			if _, err := m.fence.fenceKey(ctx, m.cluster, m.cluster.State.KeyPrefix+key, 0); err != nil {
				return err
			}
		}
		m.hasFencedBitmaps = true
	}
	for keys := bitmapKeys; len(keys) > 0; {
		bitmap, readRevision, err := m.cluster.Etcd.GetObjectAndRevision(ctx, m.cluster.State.KeyPrefix+keys[0])
		if err != nil {
			return err
		}
		if bitmap.Value = m.addToBitmap(&bitmap, allocations); bitmap.Value == nil {
			keys = keys[1:]
		} else if _, err := putIfUnchanged(ctx, m.cluster, &bitmap, clientv3.NoLease, readRevision); err != nil {
			return fmt.Errorf("update key %q: %w", bitmap.Key, err)
		}
	}
	return nil
}

// verifyAllocations fails if another Service got a restored node port or cluster IP before its reservation.
func (m *merger) verifyAllocations(ctx context.Context) error {
	if !m.changesAllocations() {
		return nil
	}
	holders, err := readServiceAllocations(ctx, m.cluster)
	if err == nil && m.hasRestoredBitmap {
		// The backup's bitmap lacks the Services that were created later.
		err = m.reserveAllocations(ctx, slices.Collect(maps.Keys(holders)))
	}
	for _, key := range holders[unknownAllocation] {
		m.addOpaque(checklist.Allocations, key)
	}
	for _, allocation := range m.restoredAllocations {
		if keys := holders[allocation]; len(keys) > 1 {
			err = errors.Join(err, fmt.Errorf("the Services %q all have %q; change or delete all but one", keys, allocation))
		}
	}
	return err
}
