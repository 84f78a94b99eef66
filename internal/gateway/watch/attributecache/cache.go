// Package attributecache holds the attributes of recently parsed versions, because the current version of an event is the
// previous one of a later event.
package attributecache

import (
	"bytes"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// Cache is direct-mapped by revision, and safe for concurrent use.
type Cache struct {
	mutex   sync.Mutex
	entries []attributeEntry
}

// attributeTag identifies an attribute of a version. The versions of an imported transaction, and those before and after a
// restore, may share a revision, so it includes the content.
type attributeTag struct {
	revision domain.Revision
	// hash covers the attribute's key, and the version's value.
	hash uint64
}

// attributeEntry fills a line of the CPU caches, and has no pointers. A longer value is not cached.
type attributeEntry struct {
	// tag is the result of addChecksum, so an altered entry is not found.
	tag      attributeTag
	presence kubeobject.Presence
	length   uint8
	value    [46]byte
}

func (t attributeTag) addChecksum(entry *attributeEntry) attributeTag {
	t.hash += xxhash.Sum64(entry.value[:]) + uint64(entry.presence)<<8 + uint64(entry.length)
	return t
}

// New returns a cache of about size bytes.
func New(size int64) *Cache {
	return &Cache{entries: make([]attributeEntry, max(size/int64(unsafe.Sizeof(attributeEntry{})), 1))}
}

// LoadValue returns attribute of version. Unless the cache has it, it calls parseValue and stores the result.
func (c *Cache) LoadValue(attribute etcdwire.AttributeKey, version *domain.KeyValue, parseValue func() etcdwire.AttributeValue) etcdwire.AttributeValue {
	tag, entry := c.locateEntry(attribute, version)
	value, isFound := c.getValue(tag, entry)
	if !isFound {
		value = parseValue()
		c.setValue(tag, entry, value)
	}
	return value
}

// locateEntry returns the tag of attribute in version, and the only entry that can have it.
func (c *Cache) locateEntry(attribute etcdwire.AttributeKey, version *domain.KeyValue) (attributeTag, *attributeEntry) {
	keyHash := xxhash.Sum64String(attribute.Attribute.Name) + 3*xxhash.Sum64String(attribute.APIVersion)
	if attribute.Attribute.IsLabel {
		keyHash = ^keyHash
	}
	tag := attributeTag{version.ModRevision, keyHash + 5*xxhash.Sum64(payload.GetFingerprint(version.Value))}
	return tag, &c.entries[(uint64(version.ModRevision)+keyHash)%uint64(len(c.entries))]
}

func (c *Cache) getValue(tag attributeTag, entry *attributeEntry) (value etcdwire.AttributeValue, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.tag != tag.addChecksum(entry) {
		return value, false
	}
	return etcdwire.AttributeValue{Value: bytes.Clone(entry.value[:entry.length]), Presence: entry.presence}, true
}

func (c *Cache) setValue(tag attributeTag, entry *attributeEntry, value etcdwire.AttributeValue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(value.Value) <= len(entry.value) {
		entry.presence, entry.length = value.Presence, uint8(copy(entry.value[:], value.Value))
		entry.tag = tag.addChecksum(entry)
	}
}
