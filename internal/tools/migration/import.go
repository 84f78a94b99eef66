package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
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
	source *Etcd
	target *clusterclient.Cluster
	clock  restore.FloorClock
	// targetState is the result of the last refreshTargetState. The operator may change the settings.
	targetState *cluster.State
	reporter    paging.Reporter
	ingest      restore.Ingest
	watch       sourceWatch
	copyScan    *etcdScan
	revision    domain.Revision
	followed    paging.Totals
	// addedKeyCount is the number of followed creations minus that of followed deletions.
	addedKeyCount int64
	// lastWrite is the last stored change that a lease expiry cannot explain. It arrived at writeTime.
	lastWrite domain.KeyValue
	writeTime time.Time
	monitor   *etcdMonitor
	sizes     clusterclient.SizeCheck
	fence     fenceState
	// fenceAttemptCount is the number of requests that activateFence has sent.
	fenceAttemptCount int
	// compared is the source's version at the start of the last complete comparison.
	compared sourceVersion
	// lastScan is the last complete scan, whose samples bound the pages of the next one.
	lastScan *etcdScan
	// leasedKeys has the keys with a lease that the last comparison read, unless they have changed since.
	leasedKeys      map[string]leasedKey
	correctionCount int64
	// The last correction finished reading etcd's TTLs at expiryReadTime, in expiryReadTerm or a later term.
	expiryReadTime      time.Time
	expiryReadTerm      uint64
	slowCorrectionCount int
	// The target has every change above historyFloor. samples are in ascending order.
	historyFloor, discardedRevision domain.Revision
	samples                         []revisionSample
}

// ImportEtcd copies source into the empty cluster with its revisions, follows it until the cut-over,
// verifies the copy, and opens the cluster to clients. After a success, source refuses all writes.
func ImportEtcd(ctx context.Context, c *clusterclient.Cluster, source *Etcd, options ImportOptions, reporter paging.Reporter) (paging.Result, error) {
	if source.clusterID == c.State.ClusterID {
		return paging.Result{}, errors.New("--source-endpoints and --endpoints name the same cluster")
	}
	clock, err := restore.StartImportClock(ctx, c)
	if err != nil {
		return paging.Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The monitor outlasts an interruption, so that releaseSource avoids failing members.
	monitorContext, stopMonitor := context.WithCancel(context.WithoutCancel(ctx))
	defer stopMonitor()
	monitor := source.startUncheckedMonitor(monitorContext)
	if response, err := source.listAlarms(ctx); err != nil {
		return paging.Result{}, err
	} else if slices.ContainsFunc(response.Alarms, isFence) {
		reporter.ReportMessage("%v", errEarlierFence)
	} else if options.QuietPeriod > 0 && slices.ContainsFunc(response.Alarms, isQuotaAlarm) {
		reporter.ReportMessage("warning: the cut-over will wait, because %s", quotaAdvice)
	}
	hasNamespaces, namespacePrefix := false, c.State.KeyPrefix+kubecheck.NamespaceType
	checkScan := newEtcdScan(source.client.GetRange, c.State.KeyPrefix, true)
	keys := paging.ObservePages(checkScan.readLatestPages(ctx), func(page []domain.KeyValue) {
		hasNamespaces = hasNamespaces || slices.ContainsFunc(page, func(object domain.KeyValue) bool { return strings.HasPrefix(object.Key, namespacePrefix) })
	})
	begun, err := restore.PrepareIngest(ctx, c, keys, reporter)
	if err != nil {
		return paging.Result{}, err
	}
	if !hasNamespaces {
		reporter.ReportMessage("warning: etcd has no key under %q, as every Kubernetes cluster does; check --source-endpoints and the cluster's key_prefix before the cut-over", namespacePrefix)
	}
	i := &importer{clock: clock, sizes: clusterclient.SizeCheck{Cluster: c}, monitor: monitor, ImportOptions: options, source: source, target: c, targetState: c.State, reporter: reporter, ingest: begun, copyScan: checkScan.newFollowingScan(false)}
	result, err := i.run(ctx)
	if err != nil {
		return result, fmt.Errorf("%w\n%s", restore.ExplainInterruption(err), i.releaseSource(ctx))
	}
	if err := i.verifyFence(ctx); err != nil {
		return result, fmt.Errorf("the cluster serves etcd's state at revision %d, but: %w", i.revision, err)
	}
	return result, nil
}

func (i *importer) run(ctx context.Context) (result paging.Result, err error) {
	// No ingest has this ID. The call shows before the outage whether etcd permits it to change alarms.
	err = i.source.removeFence(ctx, i.ingest.ID+1)
	if err == nil && i.target.State.IsIngesting {
		err = i.source.removeFence(ctx, i.target.State.IngestID)
	}
	if err != nil {
		return result, err
	}
	// The cluster now refuses clients, so none holds a revision of the empty cluster above this one.
	described, err := i.target.Describe(ctx)
	if err == nil {
		i.revision, err = i.readSourceRevision(ctx)
	}
	if err != nil {
		return result, err
	}
	i.writeTime = time.Now()
	i.openWatch(ctx)
	i.compared = i.getSourceVersion()
	copied, err := i.runScan(ctx, i.copyScan, i.copySection)
	if err != nil {
		return result, err
	}
	snapshot := i.revision
	i.historyFloor, i.lastScan = snapshot, i.copyScan
	result.Totals, err = i.compareWithSource(ctx, i.VerifiesKeysOnly, func() bool { return false })
	if err == nil {
		err = i.catchUp(ctx)
	}
	if err != nil {
		return result, err
	}
	reportedRevision := snapshot - 1
	reportIssuedRevision := func() {
		if issued := findIssuedRevision(&described, i.revision); issued > reportedRevision {
			reportedRevision = issued
			i.reporter.ReportMessage("the empty cluster has issued revisions up to %d, so watches from those will expire and their clients will relist", issued)
		}
	}
	reportIssuedRevision()
	i.reporter.ReportMessage("ready for the cut-over: copied revision %d, verified the copy and caught up to revision %d", snapshot, i.revision)
	if err := i.waitForCutover(ctx); err != nil {
		return result, err
	}
	i.reporter.ReportMessage("etcd is read-only at revision %d; opening the cluster", i.revision)
	reportIssuedRevision()
	// A watch from a revision that both clusters have issued could belong to a list of the empty one.
	historyFloor := max(i.historyFloor, findIssuedRevision(&described, i.revision)+1)
	if historyFloor > i.revision {
		historyFloor = ingest.NoHistory
	}
	result.Revision, result.ObjectCount = i.revision, copied.ObjectCount+i.addedKeyCount
	// An earlier cluster may have continued from the same source.
	if _, err := i.target.CallGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: i.clock.GetRevision()}); err != nil {
		return result, err
	}
	i.fence = fencePermanent
	return result, i.ingest.Finish(ctx, i.revision, historyFloor)
}

func (i *importer) refreshTargetState(ctx context.Context) error {
	reply, err := i.target.Describe(ctx)
	i.targetState = cmp.Or(reply.State, i.targetState)
	return err
}

// findIssuedRevision returns an upper bound of the revisions through sourceRevision that the described cluster has issued.
func findIssuedRevision(described *ingest.Reply, sourceRevision domain.Revision) domain.Revision {
	if gap := described.State.Sequencer.Gap; sourceRevision < gap.End {
		return min(described.Revision, gap.Start)
	}
	if gap := described.State.Sequencer.FindRestartGap(sourceRevision); gap.End > 0 {
		return min(described.Revision, gap.Start)
	}
	return described.Revision
}

// runScan alternates between catching up with the source and processing one section of scan at i.revision.
func (i *importer) runScan(ctx context.Context, scan *etcdScan, processSection func(context.Context, *etcdScan, paging.Reporter) (paging.Totals, error)) (paging.Totals, error) {
	reporter := sectionReporter{Reporter: i.reporter}
	for !scan.isFinished() {
		if err := i.catchUp(ctx); err != nil {
			return paging.Totals{}, err
		}
		section, err := processSection(ctx, scan, reporter)
		if err != nil {
			return paging.Totals{}, err
		}
		reporter.earlier = reporter.addEarlierSections(section)
	}
	return reporter.earlier, nil
}

// sectionReporter reports the progress within one section as that of the whole scan.
type sectionReporter struct {
	paging.Reporter
	earlier paging.Totals
}

func (r sectionReporter) addEarlierSections(section paging.Totals) paging.Totals {
	return paging.Totals{ObjectCount: r.earlier.ObjectCount + section.ObjectCount, ByteCount: r.earlier.ByteCount + section.ByteCount}
}

func (r sectionReporter) ReportProgress(step string, section paging.Totals) {
	r.Reporter.ReportProgress(step, r.addEarlierSections(section))
}

// prepareVersions checks the sizes of versions, and adds their deadlines.
func (i *importer) prepareVersions(ctx context.Context, versions []domain.KeyValue) error {
	if err := i.sizes.CheckPage(ctx, versions, paging.DecodedValues); err != nil {
		return err
	}
	if err := i.target.Checklist.CheckVerified(i.reporter); err != nil {
		return err
	}
	return i.source.addDeadlines(ctx, versions)
}

func (i *importer) copySection(ctx context.Context, scan *etcdScan, reporter paging.Reporter) (paging.Totals, error) {
	return i.ingest.StoreSnapshot(ctx, func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range scan.readSection(ctx, i.revision, sectionDuration) {
			if err == nil {
				err = i.prepareVersions(ctx, page)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}, paging.DecodedValues, reporter)
}
