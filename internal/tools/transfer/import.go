package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

const (
	cutoverPollInterval = 100 * time.Millisecond
	// sectionDuration bounds how long one revision of the source is read, while its changes queue in memory.
	sectionDuration = 5 * time.Second
)

// ImportOptions control the cut-over of an import.
type ImportOptions struct {
	// IsCutoverRequested is polled once the copy has caught up.
	IsCutoverRequested func() bool
	// QuietPeriod is how long the source must have had no change but lease expiries.
	QuietPeriod time.Duration
	// VerifiesKeysOnly compares keys, revisions and versions, but no values.
	VerifiesKeysOnly bool
}

// importer copies the source in sections of the key space, and follows its changes between them.
// Between two sections, the target equals the source at revision for all keys that copyScan has
// passed, and holds no other key. No step needs an older revision, so etcd may compact as usual.
type importer struct {
	ImportOptions
	source   *Etcd
	target   *Cluster
	reporter Reporter
	id       uint64
	changes  clientv3.WatchChan
	copyScan *etcdScan
	revision domain.Revision
	followed Totals
	// addedKeyCount is the number of followed creations minus that of followed deletions.
	addedKeyCount int64
	// lastWrite is the last stored change that a lease expiry cannot explain. It arrived at writeTime.
	lastWrite domain.KeyValue
	writeTime time.Time
}

// Import copies source into the empty cluster with its revisions, follows it until the cut-over,
// verifies the copy, and opens the cluster to clients. It only reads from source.
func (c *Cluster) Import(ctx context.Context, source *Etcd, options ImportOptions, reporter Reporter) (Result, error) {
	if source.clusterID == c.state.ClusterID {
		return Result{}, errors.New("--source-endpoints and --endpoints name the same cluster")
	}
	hasNamespaces, namespacePrefix := false, c.state.KeyPrefix+namespaceType
	checkScan := newEtcdScan(source.getRange, c.state.KeyPrefix, true)
	keys := observePages(checkScan.readLatestPages(ctx), func(page []domain.KeyValue) {
		hasNamespaces = hasNamespaces || slices.ContainsFunc(page, func(object domain.KeyValue) bool { return strings.HasPrefix(object.Key, namespacePrefix) })
	})
	id, err := c.prepareIngest(ctx, keys, reporter)
	if err != nil {
		return Result{}, err
	}
	if !hasNamespaces {
		reporter.ReportMessage("warning: etcd has no key under %q, as every Kubernetes cluster does; check --source-endpoints and the cluster's key_prefix before the cut-over", namespacePrefix)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	i := &importer{ImportOptions: options, source: source, target: c, reporter: reporter, id: id, copyScan: checkScan.newFollowingScan(false)}
	result, err := i.run(ctx)
	if err != nil {
		return result, explainInterruption(err)
	}
	if err := i.checkSourceUnchanged(ctx); err != nil {
		return result, fmt.Errorf("the cluster serves etcd's state at revision %d, but: %w", i.revision, err)
	}
	return result, nil
}

// checkSourceUnchanged fails if a client wrote to the source while the import was opening the cluster.
func (i *importer) checkSourceUnchanged(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	current, err := i.readSourceRevision(ctx)
	for received := i.revision; err == nil && received < current; err = cmp.Or(err, ctx.Err()) {
		var versions []domain.KeyValue
		if versions, err = i.receiveChanges(ctx); len(versions) > 0 {
			received = versions[len(versions)-1].ModRevision
		}
	}
	if i.lastWrite.ModRevision > i.revision {
		return fmt.Errorf("key %q was then written to etcd at revision %d; stop every API server, and import into a new cluster", i.lastWrite.Key, i.lastWrite.ModRevision)
	}
	return err
}

func (i *importer) run(ctx context.Context) (result Result, err error) {
	// The cluster now refuses clients, so none holds a revision of the empty cluster above this one.
	described, err := i.target.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
	if err == nil {
		i.revision, err = i.readSourceRevision(ctx)
	}
	if err != nil {
		return result, err
	}
	i.writeTime = time.Now()
	i.openWatch(ctx)
	copied, err := i.runScan(ctx, i.copyScan, i.copySection)
	if err != nil {
		return result, err
	}
	snapshot := i.revision
	result.Totals, err = i.runScan(ctx, i.copyScan.newFollowingScan(i.VerifiesKeysOnly), i.verifySection)
	if err == nil {
		err = i.catchUp(ctx)
	}
	if err != nil {
		return result, err
	}
	// A watch from a revision that both clusters have issued could belong to a list of the empty one.
	historyFloor := max(snapshot, described.Revision+1)
	if historyFloor > snapshot {
		i.reporter.ReportMessage("the empty cluster has issued revisions up to %d, so watches from those will expire and their clients will relist", described.Revision)
	}
	i.reporter.ReportMessage("ready for the cut-over: copied revision %d, verified the copy and caught up to revision %d", snapshot, i.revision)
	if err := i.waitForCutover(ctx); err != nil {
		return result, err
	}
	i.reporter.ReportMessage("etcd is quiet at revision %d; opening the cluster", i.revision)
	if historyFloor > i.revision {
		historyFloor = -1
	}
	result.Revision, result.ObjectCount = i.revision, copied.ObjectCount+i.addedKeyCount
	_, err = i.target.callGateway(ctx, ingest.Request{Operation: ingest.Finish, ID: i.id, Revision: i.revision, HistoryFloor: historyFloor})
	return result, err
}

// runScan alternates between catching up with the source and processing one section of scan at i.revision.
func (i *importer) runScan(ctx context.Context, scan *etcdScan, processSection func(context.Context, *etcdScan, Reporter) (Totals, error)) (Totals, error) {
	reporter := sectionReporter{Reporter: i.reporter}
	for !scan.isFinished() {
		if err := i.catchUp(ctx); err != nil {
			return Totals{}, err
		}
		section, err := processSection(ctx, scan, reporter)
		if err != nil {
			return Totals{}, err
		}
		reporter.earlier = reporter.addEarlierSections(section)
	}
	return reporter.earlier, nil
}

// sectionReporter reports the progress within one section as that of the whole scan.
type sectionReporter struct {
	Reporter
	earlier Totals
}

func (r sectionReporter) addEarlierSections(section Totals) Totals {
	return Totals{ObjectCount: r.earlier.ObjectCount + section.ObjectCount, ByteCount: r.earlier.ByteCount + section.ByteCount}
}

func (r sectionReporter) ReportProgress(step string, section Totals) {
	r.Reporter.ReportProgress(step, r.addEarlierSections(section))
}

func (i *importer) copySection(ctx context.Context, scan *etcdScan, reporter Reporter) (Totals, error) {
	return i.target.storeSnapshot(ctx, i.id, func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range scan.readSection(ctx, i.revision, sectionDuration) {
			if err == nil {
				err = i.source.addDeadlines(ctx, page)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}, reporter)
}

func (i *importer) readSourceRevision(ctx context.Context) (domain.Revision, error) {
	response, err := i.source.getRange(ctx, firstKey)
	if err != nil {
		return 0, err
	}
	if response.Header.ClusterId != i.source.clusterID || domain.Revision(response.Header.Revision) < i.revision {
		return 0, errors.New("the source was restored or replaced during the import, or --source-endpoints names several clusters")
	}
	return domain.Revision(response.Header.Revision), nil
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
		previous := i.revision
		if err := i.storeChanges(ctx); err != nil {
			return err
		}
		if i.revision > previous {
			i.reporter.ReportProgress(fmt.Sprintf("following, at revision %d", i.revision), i.followed)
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
	revision, err := findLastRevision(i.revision, versions)
	if err != nil {
		return err
	}
	versions = slices.DeleteFunc(versions, func(version domain.KeyValue) bool { return !i.copyScan.hasPassedKey(version.Key) })
	if err := i.source.addDeadlines(ctx, versions); err != nil {
		return err
	}
	if err := i.target.storeVersions(ctx, i.id, versions); err != nil {
		return err
	}
	i.revision = revision
	i.followed.addPage(versions)
	for _, version := range versions {
		switch version.Version {
		case 0:
			i.addedKeyCount--
		case 1:
			i.addedKeyCount++
		}
	}
	return nil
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
					i.lastWrite, i.writeTime = domain.KeyValue{Key: version.Key, ModRevision: version.ModRevision}, time.Now()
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
