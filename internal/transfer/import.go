package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/admin"
	"github.com/rovana-cloud/kshard/internal/ingest"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const cutoverPollInterval = 100 * time.Millisecond

// ImportOptions control the cut-over of an import.
type ImportOptions struct {
	// IsCutoverRequested is polled once the copy has caught up.
	IsCutoverRequested func() bool
	// QuietPeriod is how long the source must have had no change but lease expiries.
	QuietPeriod time.Duration
	// VerifiesKeysOnly compares keys, revisions and versions, but no values.
	VerifiesKeysOnly bool
}

// importer copies the changes that follow the snapshot.
type importer struct {
	ImportOptions
	source   *Etcd
	target   *Cluster
	reporter Reporter
	id       uint64
	changes  clientv3.WatchChan
	// revision is the source's revision through which every change is stored.
	revision wire.Revision
	followed Totals
	// lastWrite is the last stored change that a lease expiry cannot explain. It arrived at writeTime.
	lastWrite wire.KeyValue
	writeTime time.Time
}

// Import copies source into the empty cluster with its revisions, follows it until the cut-over,
// verifies the copy, and opens the cluster to clients. It only reads from source.
func (c *Cluster) Import(ctx context.Context, source *Etcd, options ImportOptions, reporter Reporter) (Result, error) {
	if source.clusterID == c.state.ClusterID {
		return Result{}, errors.New("--source-endpoints and --endpoints name the same cluster")
	}
	id, err := c.prepareIngest(ctx, source.readPages(ctx, source.revision, true), reporter)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	i := &importer{ImportOptions: options, source: source, target: c, reporter: reporter, id: id}
	result, err := i.run(ctx)
	return result, explainInterruption(err)
}

func (i *importer) run(ctx context.Context) (result Result, err error) {
	snapshot, err := i.copySnapshot(ctx)
	if err == nil {
		i.openWatch(ctx)
		err = i.catchUp(ctx)
	}
	if err != nil {
		return result, err
	}
	i.reporter.ReportMessage("ready for the cut-over: copied revision %d and caught up to revision %d", snapshot, i.revision)
	// A write during the verification shows that an API server still runs.
	for result.Revision == 0 || i.lastWrite.ModRevision > result.Revision {
		if err := i.waitForCutover(ctx); err != nil {
			return result, err
		}
		result.Revision = i.revision
		if result.Totals, err = i.verifyCopy(ctx); err != nil {
			return result, err
		}
		if err := i.catchUp(ctx); err != nil {
			return result, err
		}
	}
	_, err = i.target.callGateway(ctx, ingest.Request{Operation: ingest.Finish, ID: i.id, Revision: i.revision, HistoryFloor: snapshot})
	return result, err
}

func (i *importer) copySnapshot(ctx context.Context) (revision wire.Revision, err error) {
	if i.revision, err = i.readSourceRevision(ctx); err != nil {
		return 0, err
	}
	i.writeTime = time.Now()
	_, err = i.target.storeSnapshot(ctx, i.id, func(yield func([]wire.KeyValue, error) bool) {
		for page, err := range i.source.readPages(ctx, i.revision, false) {
			if err == nil {
				err = i.source.addDeadlines(ctx, page)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}, i.reporter)
	return i.revision, err
}

func (i *importer) readSourceRevision(ctx context.Context) (wire.Revision, error) {
	response, err := i.source.getRange(ctx, firstKey)
	if err != nil {
		return 0, err
	}
	if response.Header.ClusterId != i.source.clusterID || wire.Revision(response.Header.Revision) < i.revision {
		return 0, errors.New("the source was restored or replaced during the import, or --source-endpoints names several clusters")
	}
	return wire.Revision(response.Header.Revision), nil
}

func (i *importer) openWatch(ctx context.Context) {
	i.changes = i.source.client.Watch(clientv3.WithRequireLeader(ctx), firstKey, clientv3.WithFromKey(), clientv3.WithRev(int64(i.revision)+1), clientv3.WithPrevKV())
}

// catchUp stores the changes through the source's current revision. The watch covers all keys, so
// every revision has an event.
func (i *importer) catchUp(ctx context.Context) error {
	current, err := i.readSourceRevision(ctx)
	for progressTime := time.Now(); err == nil && i.revision < current; {
		previous := i.revision
		if err = i.storeChanges(ctx); i.revision > previous {
			progressTime = time.Now()
		} else if err == nil && time.Since(progressTime) > outageTimeout {
			err = fmt.Errorf("etcd is at revision %d, but has sent no event above revision %d for %v", current, i.revision, outageTimeout)
		}
	}
	return err
}

func (i *importer) waitForCutover(ctx context.Context) error {
	for noticeTime := (time.Time{}); ; {
		if err := i.storeChanges(ctx); err != nil {
			return err
		}
		if !i.IsCutoverRequested() {
			continue
		}
		if time.Since(i.writeTime) >= i.QuietPeriod {
			// Silence may also mean that the watch lags.
			lastWrite := i.lastWrite.ModRevision
			if err := i.catchUp(ctx); err != nil || i.lastWrite.ModRevision == lastWrite {
				return err
			}
		}
		if time.Since(noticeTime) >= max(i.QuietPeriod, time.Second) && i.lastWrite.Key != "" {
			noticeTime = time.Now()
			i.reporter.ReportMessage("waiting until etcd has had no write for %v; stop every API server (last write: key %q, revision %d)",
				i.QuietPeriod, i.lastWrite.Key, i.lastWrite.ModRevision)
		}
	}
}

// storeChanges stores one batch of events, or returns after cutoverPollInterval without any.
func (i *importer) storeChanges(ctx context.Context) error {
	versions, err := i.receiveChanges(ctx)
	if err != nil || len(versions) == 0 {
		return err
	}
	if err := i.source.addDeadlines(ctx, versions); err != nil {
		return err
	}
	if err := i.target.storeVersions(ctx, i.id, versions); err != nil {
		return err
	}
	i.revision = versions[len(versions)-1].ModRevision
	i.followed.addPage(versions)
	i.reporter.ReportProgress(fmt.Sprintf("following, at revision %d", i.revision), i.followed)
	return nil
}

// receiveChanges returns whole revisions, since etcd never divides one between responses.
func (i *importer) receiveChanges(ctx context.Context) (versions []wire.KeyValue, err error) {
	// The client hands over one response at a time, so a backlog needs a short wait between them.
	const batchDelay = 2 * time.Millisecond
	timer, byteCount := time.NewTimer(cutoverPollInterval), 0
	defer timer.Stop()
	for deadline := time.Now().Add(cutoverPollInterval); byteCount < admin.MaxBatchBytes && time.Now().Before(deadline); {
		select {
		case <-timer.C:
			return versions, nil
		case response, isOpen := <-i.changes:
			if errors.Is(response.Err(), rpctypes.ErrCompacted) {
				return nil, errSourceCompacted
			} else if !isOpen || response.Err() != nil {
				// The new watch delivers the events of this batch again.
				return nil, i.reopenWatch(ctx, response.Err())
			}
			for _, event := range response.Events {
				version := convertKeyValue(event.Kv)
				versions, byteCount = append(versions, version), byteCount+len(version.Key)+len(version.Value)
				if event.Type == mvccpb.PUT || event.PrevKv.GetLease() == 0 {
					i.lastWrite, i.writeTime = wire.KeyValue{Key: version.Key, ModRevision: version.ModRevision}, time.Now()
				}
			}
			timer.Reset(batchDelay)
		}
	}
	return versions, nil
}

func (i *importer) reopenWatch(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	i.reporter.ReportMessage("etcd ended the watch (%v); resuming after revision %d", cause, i.revision)
	time.Sleep(time.Second)
	_, err := i.readSourceRevision(ctx)
	i.openWatch(ctx)
	return err
}
