package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/history"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// runner is the state of one run.
type runner struct {
	*session
	report     *Report
	recorder   *history.Recorder
	collector  checker.Collector
	statistics *statistics

	readScopes, writeScopes distribution
	listableGroups          []dataset.Span
	// states (see learnState) and writing are indexed by slot.
	states      []atomic.Int64
	writing     []atomic.Bool
	lastWriteID atomic.Uint32
	inFlight    atomic.Int64
	isLoading   atomic.Bool
	drawCount   atomic.Uint64
	// dependentReadCount is the number of dependent reads that have not yet replaced an arrival.
	dependentReadCount atomic.Int64

	// stopLoad ends the drivers and the measured window.
	stopLoad         context.CancelFunc
	drivers, relists sync.WaitGroup
	watchSet         watchSet
	fullLists        []ListResult
}

// Run lists the selected objects, applies the load, reads everything back and checks the
// history. Canceling ctx during the load ends the load early; the remaining steps still
// happen. Violations are in the report, not in the error: call Report.Verify.
func Run(ctx context.Context, config Config) (*Report, error) {
	session, err := newSession(ctx, config, config.EventTTL)
	if err != nil {
		return nil, err
	}
	defer session.pool.Close()
	r, err := newRunner(session)
	if err != nil {
		return nil, err
	}
	return r.runAndCheck(ctx)
}

func (r *runner) runAndCheck(ctx context.Context) (report *Report, err error) {
	directory := r.config.HistoryDirectory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "kshard-bench-"); err != nil {
			return nil, err
		}
		defer func() {
			if report == nil || report.HistoryDirectory == "" {
				err = errors.Join(err, os.RemoveAll(directory))
			}
		}()
	}
	if r.recorder, err = history.NewRecorder(directory); err != nil {
		return nil, err
	}
	err = r.executePhases(ctx)
	r.pool.Close()
	if err = errors.Join(err, r.recorder.Close(r.getMetadata())); err != nil {
		return nil, err
	}
	r.statistics.fillReport(r.report)
	if err := r.checkHistory(directory); err != nil {
		return nil, err
	}
	return r.report, nil
}

func newRunner(session *session) (*runner, error) {
	config, data := &session.config, session.data
	r := &runner{
		session: session, watchSet: watchSet{session: session}, report: &Report{}, statistics: newStatistics(config, data),
		readScopes: newDistribution(data, session.scopes, readShares), writeScopes: newDistribution(data, session.scopes, writeShares),
		states: make([]atomic.Int64, data.SlotCount), writing: make([]atomic.Bool, data.SlotCount),
	}
	// Unseeded, so that runs with one seed never write equal values.
	r.lastWriteID.Store(preloadWriteID + rand.Uint32()>>2)
	for _, scope := range r.scopes {
		for _, group := range getGroups(scope) {
			if group.Namespace != "" && int(group.CountSlots()) <= config.MaxListSize {
				r.listableGroups = append(r.listableGroups, group)
			}
		}
	}
	if resource, _ := r.findFirstOwnedSlot(); resource == nil {
		return nil, fmt.Errorf("process %d of %d owns no selected key", config.ProcessIndex, config.ProcessCount)
	}
	if config.FullListType != "" && r.findFullListScope() < 0 {
		return nil, fmt.Errorf("list type %q is not among the selected types", config.FullListType)
	}
	for _, name := range config.TimelineTypes {
		if _, err := r.findType(name); err != nil {
			return nil, err
		}
	}
	for _, pid := range config.ServerPIDs {
		if _, err := metrics.ReadCPUSeconds(pid); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *runner) executePhases(ctx context.Context) error {
	if err := r.readBaseline(ctx); err != nil {
		return err
	}
	relistCtx, stopRelists := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRelists()
	if err := r.connectClientv3(relistCtx); err != nil {
		return err
	}
	r.startWatches(ctx, relistCtx)
	if r.config.StormAwaitsExpiry {
		if err := r.expireWatches(ctx); err != nil {
			return fmt.Errorf("expire the watches: %w", err)
		}
	}
	etcdconn.WaitForDelay(ctx, r.config.StartDelay-r.getTime())
	r.applyLoad(ctx)

	r.logf("reading back")
	ctx = context.WithoutCancel(ctx)
	if _, err := r.readSnapshot(ctx, history.Readback); err != nil {
		r.report.Incomplete = append(r.report.Incomplete, "the read-back failed: "+err.Error())
	}
	if count := r.watchSet.drainWatches(ctx); count > 0 {
		r.report.Incomplete = append(r.report.Incomplete, fmt.Sprintf("%d watches did not reach the final revision", count))
	}
	r.watchSet.visitStreams(func(s *watchStream) {
		s.suspendLocked()
		r.report.Watches.Count += len(s.watches)
	})
	stopRelists()
	r.relists.Wait()
	r.watchSet.recordWatchClaims()
	if err := r.verifyRollingRestart(); err != nil {
		r.report.Incomplete = append(r.report.Incomplete, err.Error())
	}
	return nil
}

func (r *runner) readBaseline(ctx context.Context) (err error) {
	r.logf("listing the objects")
	if r.report.ObjectCount, err = r.readSnapshot(ctx, history.Baseline); err != nil {
		if findings := r.collector.GetFindings(); len(findings.Violations) > 0 {
			return fmt.Errorf("the store does not match the dataset; use the dataset flags of its load, or another prefix: %s", findings.Violations[0].Message)
		}
		return err
	}
	for _, cluster := range r.clusters {
		if cluster.resource == nil {
			continue
		}
		// kube-apiserver's probe of the current revision reads the type's name without a slash.
		prefix, sendTime := cluster.resource.Prefix, r.getTime()
		err := retryTransient(ctx, r.config.DrainTimeout, func() error {
			response, err := r.invokeRange(r.getStore(cluster.resource, 0), etcdconn.RangeRequest{Key: []byte(prefix[:len(prefix)-1]), Limit: 1})
			cluster.baselineRevision = response.Revision
			return err
		})
		if err != nil {
			return fmt.Errorf("read the current revision: %w", err)
		}
		if floor := cluster.floor.Load(); cluster.baselineRevision < floor {
			r.collector.Report(checker.RuleRealTimeOrder, "a revision probe sent after revision %d returned %d", floor, cluster.baselineRevision)
		}
		cluster.observeHeader(sendTime, cluster.baselineRevision)
	}
	return nil
}

// applyLoad runs the drivers through the warmup and the measured window, then waits for
// the requests in flight, each of which has a deadline.
func (r *runner) applyLoad(ctx context.Context) {
	config := &r.config
	r.report.ConnectionCount, _ = r.pool.CountConnections()
	r.logf("starting the load on %d objects over %d connections", r.report.ObjectCount, r.report.ConnectionCount)
	// This memory is never touched. It raises the heap goal, so that collections are rare at any rate.
	const ballastBytesPerRate, maxBallastBytes = 4 << 10, 1 << 30
	defer runtime.KeepAlive(make([]byte, int(min((config.ReadRate+config.WriteRate)*max(config.getRateFactor(config.SurgeAt), 1)/float64(config.ProcessCount)*ballastBytesPerRate, maxBallastBytes))))
	runtime.GC()
	ctx, r.stopLoad = context.WithCancel(ctx)
	r.report.StartTime = time.Now()
	r.statistics.startWindow(config, r.getTime())
	r.isLoading.Store(true)
	r.startDrivers(ctx)
	if config.OnStart != nil {
		config.OnStart()
	}
	etcdconn.WaitForDelay(ctx, config.Warmup)
	r.socketLag.Store(&r.statistics.socketLag)
	cpu := newCPUMeter(config.ServerPIDs)
	end := time.Duration(r.statistics.windowEnd.Load())
	for lastLog := r.getTime(); r.getTime() < end && etcdconn.WaitForDelay(ctx, min(time.Second, end-r.getTime())); {
		cpu.takeSample()
		if r.getTime()-lastLog > 2*progressInterval {
			lastLog = r.getTime()
			r.logf("%.0f s left, %d requests in flight", (end - lastLog).Seconds(), r.inFlight.Load())
		}
	}
	r.stopLoad()
	r.isLoading.Store(false)
	r.socketLag.Store(nil)
	r.statistics.windowEnd.Store(int64(min(end, r.getTime())))
	cpu.fillReport(r.report)
	r.drivers.Wait()
	r.report.FullLists = r.fullLists
	for r.inFlight.Load() > 0 {
		time.Sleep(5 * time.Millisecond)
	}
}

func (r *runner) getMetadata() history.Metadata {
	config := &r.config
	metadata := history.Metadata{
		Dataset: config.Dataset, ProcessIndex: config.ProcessIndex, ProcessCount: config.ProcessCount,
		TypeClusters: r.typeClusters, EventTTL: config.EventTTL, Findings: r.collector.GetFindings(),
		StrictRevisions: config.StrictRevisions, ExternalCompaction: config.ExternalCompaction, MaxHistoryAge: config.MaxHistoryAge,
	}
	for _, cluster := range r.clusters {
		metadata.Clusters = append(metadata.Clusters,
			history.Cluster{BaselineRevision: cluster.baselineRevision, CompactRevision: cluster.compactRevision.Load()})
	}
	return metadata
}

func (r *runner) checkHistory(directory string) error {
	r.logf("checking the history")
	start := time.Now()
	summary, err := checker.Summarize(directory)
	if err != nil {
		return err
	}
	if r.config.SummaryPath != "" {
		if err := summary.WriteFile(r.config.SummaryPath); err != nil {
			return err
		}
	}
	if r.report.Check, err = checker.CheckSummaries(summary); err != nil {
		return err
	}
	r.report.CheckSeconds = time.Since(start).Seconds()
	if r.config.HistoryDirectory != "" || r.report.Check.ViolationCount > 0 {
		r.report.HistoryDirectory = directory
	}
	return nil
}
