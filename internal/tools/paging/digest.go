package paging

import (
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

var digestSeed = maphash.MakeSeed()

// SetDigest summarizes a set of objects, in any order. It is safe for concurrent use.
type SetDigest struct{ count, hashSum atomic.Uint64 }

// AddVersions adds the keys and revisions of page.
func (d *SetDigest) AddVersions(page []domain.KeyValue) {
	for _, object := range page {
		d.addElement(object.Key, getVersionFields(object))
	}
}

// ReplaceVersion replaces former, which AddVersions has added or will add.
func (d *SetDigest) ReplaceVersion(former, current domain.KeyValue) {
	d.hashSum.Add(hashElement(current.Key, getVersionFields(current)) - hashElement(former.Key, getVersionFields(former)))
}

func getVersionFields(object domain.KeyValue) [3]uint64 {
	return [3]uint64{uint64(object.CreateRevision), uint64(object.ModRevision), uint64(object.Version)}
}

// AddPermanentValues adds the keys and values of the objects of page that have no TTL.
func (d *SetDigest) AddPermanentValues(page []domain.KeyValue) {
	for _, object := range page {
		if object.Lease == 0 && object.Deadline == 0 {
			d.addElement(object.Key, [3]uint64{maphash.Bytes(digestSeed, object.Value)})
		}
	}
}

func (d *SetDigest) addElement(key string, fields [3]uint64) {
	d.count.Add(1)
	d.hashSum.Add(hashElement(key, fields))
}

func hashElement(key string, fields [3]uint64) uint64 {
	type element struct {
		key    string
		fields [3]uint64
	}
	return maphash.Comparable(digestSeed, element{key, fields})
}

// CompareDigests returns an error unless the sets are equal.
func CompareDigests(expected, actual *SetDigest) error {
	if expected.count.Load() != actual.count.Load() || expected.hashSum.Load() != actual.hashSum.Load() {
		return fmt.Errorf("the %d stored objects differ from the backup's %d", actual.count.Load(), expected.count.Load())
	}
	return nil
}
