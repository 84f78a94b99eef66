package mvcc

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// eventReader builds the events of one reply. It takes from versions only what the cache lacks, and reads the
// separated values at the end, which bypasses the block cache.
type eventReader struct {
	store         *Store
	versions      *versionIterator
	omitsPrevious bool

	events []domain.Event
	// The item index of loader is twice the index in events, plus one for the previous version.
	loader        valueLoader
	deferredBytes int
	// meter gets only the events that share their revision.
	meter revisionMeter
}

// addChange appends the event of c, and returns its size.
func (r *eventReader) addChange(c *versioncache.Change) (size int, err error) {
	r.events, r.deferredBytes = append(r.events, c.Event), 0
	event := &r.events[len(r.events)-1]
	if r.omitsPrevious {
		event.Previous = domain.KeyValue{}
	}
	err = r.readVersions(event, c.HasCurrent, c.HasPrevious || r.omitsPrevious)
	return GetItemSize(&event.Current) + GetItemSize(&event.Previous) + r.deferredBytes, err
}

// addEvent is addChange for a stored change, which may share its revision with others.
func (r *eventReader) addEvent(c change) (size int, err error) {
	current := domain.KeyValue{Key: c.key, ModRevision: c.revision}
	size, err = r.addChange(&versioncache.Change{Event: domain.Event{Current: current}, HasCurrent: c.isTombstone, HasPrevious: c.isCreation})
	last := len(r.events) - 1
	event := &r.events[last]
	if err != nil || last == 0 || r.events[last-1].Current.ModRevision != c.revision {
		return size, err
	}
	if err = r.loadValues(); err == nil && r.meter.revision != c.revision {
		err = r.meter.addEvent(&r.events[last-1])
	}
	if err == nil {
		err = r.meter.addEvent(event)
	}
	return size, err
}

// readVersions completes event, which is the last one.
func (r *eventReader) readVersions(event *domain.Event, hasCurrent, hasPrevious bool) (err error) {
	if hasCurrent && hasPrevious {
		return nil
	}
	c := change{key: event.Current.Key, revision: event.Current.ModRevision}
	// The cache may report a key as absent whose versions have been discarded since versions was opened.
	cached := r.store.cache.NewKey(c.key)
	if !hasCurrent {
		event.Current, _ = cached.GetVersion(c.revision, false)
		hasCurrent = event.Current.IsLive()
	}
	if !hasPrevious {
		event.Previous, _ = cached.GetVersion(c.revision-1, false)
		hasPrevious = event.Previous.IsLive()
	}
	if hasCurrent && hasPrevious {
		return nil
	}
	itemIndex := 2 * (len(r.events) - 1)
	if err = r.versions.seekChange(c); err == nil && !hasCurrent {
		event.Current, err = r.readVersion(c.key, itemIndex)
	}
	if err != nil || hasPrevious {
		return err
	}
	if !r.versions.Next() || !r.versions.isLive() {
		event.Previous = domain.KeyValue{}
		return r.versions.Error()
	}
	event.Previous, err = r.readVersion(c.key, itemIndex+1)
	return err
}

// readVersion returns the current version of r.versions, whose value may be left for loadValues.
func (r *eventReader) readVersion(key string, itemIndex int) (domain.KeyValue, error) {
	version, err := r.versions.readMetadata(key)
	if err == nil {
		version.Value, _, err = r.loader.addValue(r.versions, itemIndex)
		r.deferredBytes += r.versions.getValueSize() - len(version.Value)
	}
	return version, err
}

func (r *eventReader) loadValues() error {
	return r.loader.loadValues(func(itemIndex int, value []byte, _ domain.RequestID) {
		if event := &r.events[itemIndex/2]; itemIndex%2 == 0 {
			event.Current.Value = value
		} else {
			event.Previous.Value = value
		}
	})
}
