package transfer

import (
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

var digestSeed = maphash.MakeSeed()

// setDigest summarizes a set of objects, in any order. It is safe for concurrent use.
type setDigest struct{ count, hashSum atomic.Uint64 }

// addVersions adds the keys and revisions of page.
func (d *setDigest) addVersions(page []domain.KeyValue) {
	for _, object := range page {
		d.addElement(object.Key, [3]uint64{uint64(object.CreateRevision), uint64(object.ModRevision), uint64(object.Version)})
	}
}

// addPermanentValues adds the keys and values of the objects of page that have no TTL.
func (d *setDigest) addPermanentValues(page []domain.KeyValue) {
	for _, object := range page {
		if object.Lease == 0 && object.Deadline == 0 {
			d.addElement(object.Key, [3]uint64{maphash.Bytes(digestSeed, object.Value)})
		}
	}
}

func (d *setDigest) addElement(key string, fields [3]uint64) {
	type element struct {
		key    string
		fields [3]uint64
	}
	d.count.Add(1)
	d.hashSum.Add(maphash.Comparable(digestSeed, element{key, fields}))
}

func compareDigests(expected, actual *setDigest) error {
	if expected.count.Load() != actual.count.Load() || expected.hashSum.Load() != actual.hashSum.Load() {
		return fmt.Errorf("the %d stored objects differ from the backup's %d", actual.count.Load(), expected.count.Load())
	}
	return nil
}
