package mvcc

import "github.com/rovana-cloud/kshard/internal/base/domain"

// requestIndex holds the requests of a key's stored versions above after. A request ID is stored with its value, so
// without the index, each retried write of a batch would read all values that the key has had during an outage.
type requestIndex struct {
	after     domain.Revision
	revisions map[domain.RequestID]domain.Revision
}

// seekRequest moves versions to the newest version of key above since that request id made, if there is one.
func (x *requestIndex) seekRequest(versions *versionIterator, key string, id domain.RequestID, since domain.Revision) (isFound bool, err error) {
	for isValid := versions.seekVersion(key, x.after); isValid && x.revisions[id] == 0 && versions.getRevision() > since; isValid = versions.Next() {
		version, err := versions.readVersion(key)
		if err != nil {
			return false, err
		}
		x.after, x.revisions[version.Request] = version.ModRevision-1, max(x.revisions[version.Request], version.ModRevision)
	}
	if err := versions.Error(); err != nil || x.revisions[id] <= since {
		return false, err
	}
	return versions.seekVersion(key, x.revisions[id]), versions.Error()
}

func (w *Writer) getRequestIndex(key string) *requestIndex {
	if w.requestIndexes == nil {
		w.requestIndexes = map[string]*requestIndex{}
	}
	if w.requestIndexes[key] == nil {
		w.requestIndexes[key] = &requestIndex{after: maxRevision, revisions: map[domain.RequestID]domain.Revision{}}
	}
	return w.requestIndexes[key]
}

// FindRequest returns the change that request id made to key above since, this Writer's included.
// A miss is conclusive only if since is at or above the compaction revision minus one.
// needsPrevious selects the value of the version that the change replaced.
func (w *Writer) FindRequest(key string, id domain.RequestID, since domain.Revision, needsPrevious ValueSelector) (event domain.Event, found bool, err error) {
	if w.err != nil || id == (domain.RequestID{}) {
		return event, false, w.err
	}
	// visit takes the versions newest first, and reports whether it needs the next one.
	visit := func(version domain.StoredVersion) bool {
		if found = version.ModRevision > since && version.Request == id; found {
			version.Value = new(arena).copyBytes(version.Value)
			event.Current = version.KeyValue
		}
		return version.ModRevision > since
	}
	if index, isPending := w.latest[key]; isPending {
		for ; index >= 0; index = w.pending[index].previous {
			version := w.pending[index].StoredVersion
			if found {
				event.Previous, err = selectValue(&latestVersion{version.KeyValue, len(version.Value)}, nil, needsPrevious)
				return event, true, err
			}
			if !visit(version) {
				return event, false, nil
			}
		}
	}
	// After a failover, all writes of the outage are retries, and most keys have no stored version above since.
	if !found {
		if cached, _ := w.store.cache.NewKey(key).GetVersion(maxRevision, false); cached.IsLive() && cached.ModRevision <= since {
			return event, false, nil
		}
	}
	versions, err := w.view.seekLatest(key)
	if versions != nil && !found {
		if isFound, err := w.getRequestIndex(key).seekRequest(versions, key, id, since); !isFound {
			return event, false, w.finishCall(err)
		}
	}
	for ; versions != nil && versions.Valid(); versions.Next() {
		if found {
			metadata, err := versions.readMetadata(key)
			if err == nil {
				event.Previous, err = selectValue(&latestVersion{metadata, versions.getValueSize()}, versions, needsPrevious)
			}
			return event, true, w.finishCall(err)
		}
		if version, err := versions.readVersion(key); err != nil || !visit(version) {
			return event, false, w.finishCall(err)
		}
	}
	if versions != nil {
		err = versions.Error()
	}
	return event, found, w.finishCall(err)
}
