package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

func (i *importer) readSourceRevision(ctx context.Context) (domain.Revision, error) {
	response, err := i.source.client.GetRange(ctx, etcdclient.FirstKey)
	if err != nil {
		return 0, err
	}
	if response.Header.ClusterId != i.source.clusterID || domain.Revision(response.Header.Revision) < i.revision {
		return 0, errors.New("the source was restored or replaced during the import, or --source-endpoints names several clusters")
	}
	return domain.Revision(response.Header.Revision), nil
}

// catchUp stores the changes through the source's current revision. The watch covers all keys, so
// every revision has an event.
func (i *importer) catchUp(ctx context.Context) error {
	current, err := i.readSourceRevision(ctx)
	for progressTime := time.Now(); err == nil && i.revision < current; {
		previous := i.revision
		if err = i.storeChanges(ctx); i.revision > previous {
			progressTime = time.Now()
		} else if err == nil && time.Since(progressTime) > etcdclient.OutageTimeout {
			err = fmt.Errorf("etcd is at revision %d, but has sent no event above revision %d for %v", current, i.revision, etcdclient.OutageTimeout)
		}
	}
	return err
}

// storeChanges stores one batch of events, or returns after cutoverPollInterval without any.
func (i *importer) storeChanges(ctx context.Context) error {
	versions, err := i.receiveChanges(ctx)
	if err != nil || len(versions) == 0 {
		return err
	}
	revision, err := findLastRevision(i.revision, versions)
	if err != nil {
		return err
	}
	versions = slices.DeleteFunc(versions, func(version domain.KeyValue) bool { return !i.copyScan.hasPassedKey(version.Key) })
	stored, mergedRevision := mergeChangesOfRevision(versions)
	if err := i.prepareVersions(ctx, stored); err != nil {
		return err
	}
	if err := i.ingest.StoreChanges(ctx, stored, paging.DecodedValues); err != nil {
		return err
	}
	// A watch must expire rather than skip a merged event.
	i.historyFloor = max(i.historyFloor, mergedRevision)
	i.revision = revision
	i.followed.AddPage(versions)
	for _, version := range versions {
		delete(i.leasedKeys, version.Key)
		switch version.Version {
		case 0:
			i.addedKeyCount--
		case 1:
			i.addedKeyCount++
		}
	}
	return nil
}

// mergeChangesOfRevision keeps only the last change of a key within each revision, since a shard stores one version
// for them. It omits a key that the revision creates and deletes. mergedRevision is the last one affected, or zero.
func mergeChangesOfRevision(changes []domain.KeyValue) (merged []domain.KeyValue, mergedRevision domain.Revision) {
	type versionID struct {
		key      string
		revision domain.Revision
	}
	lastChanges := make(map[versionID]*domain.KeyValue, len(changes))
	for index, change := range changes {
		lastChanges[versionID{change.Key, change.ModRevision}] = &changes[index]
	}
	for _, change := range changes {
		id := versionID{change.Key, change.ModRevision}
		if last, isFirst := lastChanges[id]; !isFirst {
			mergedRevision = change.ModRevision
		} else if last.IsLive() || change.Version != 1 {
			merged = append(merged, *last)
		}
		delete(lastChanges, id)
	}
	return merged, mergedRevision
}

// findLastRevision fails unless changes has every revision that follows previous. That verifies the
// changes after the comparison, because etcd assigns consecutive revisions.
func findLastRevision(previous domain.Revision, changes []domain.KeyValue) (domain.Revision, error) {
	for _, change := range changes {
		if change.ModRevision != previous && change.ModRevision != previous+1 {
			return 0, fmt.Errorf("etcd's watch sent revision %d after revision %d, so changes may be missing", change.ModRevision, previous)
		}
		previous = change.ModRevision
	}
	return previous, nil
}

// receiveChanges returns whole revisions, since etcd never divides one between responses.
func (i *importer) receiveChanges(ctx context.Context) (versions []domain.KeyValue, err error) {
	// The client delivers one response at a time, so a backlog needs a short wait between them.
	const batchDelay = 2 * time.Millisecond
	timer, byteCount := time.NewTimer(cutoverPollInterval), 0
	defer timer.Stop()
	for deadline := time.Now().Add(cutoverPollInterval); byteCount < admin.MaxBatchBytes && time.Now().Before(deadline); {
		select {
		case <-timer.C:
			if len(versions) == 0 {
				i.replaceStalledWatch(ctx)
			}
			return versions, nil
		case response, isOpen := <-i.watch.changes:
			if errors.Is(response.Err(), rpctypes.ErrCompacted) {
				return nil, etcdclient.ErrSourceCompacted
			} else if !isOpen || response.Err() != nil {
				// The new watch delivers the events of this batch again.
				return nil, i.reopenWatch(ctx, response.Err())
			}
			for _, event := range response.Events {
				version := etcdclient.ConvertKeyValue(event.Kv)
				versions, byteCount = append(versions, version), byteCount+len(version.Key)+len(version.Value)
				if event.Type == mvccpb.PUT || event.PrevKv.GetLease() == 0 {
					i.lastWrite, i.writeTime = domain.KeyValue{Key: version.Key, ModRevision: version.ModRevision}, time.Now()
				}
			}
			i.watch.recordResponse()
			timer.Reset(batchDelay)
		}
	}
	return versions, nil
}
