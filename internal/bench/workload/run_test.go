package workload

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// setUpStore starts a loaded server that shows fault from the start of the load.
func setUpStore(t *testing.T, kind fault) (*testServer, Config) {
	t.Parallel()
	server, config := startTestServer(t), NewConfig(0)
	config.Endpoints, config.HistoryDirectory = []string{server.address, server.address}, t.TempDir()
	config.Dataset.ObjectCount, config.Dataset.ValueSize = 600, 100
	config.Types = []string{dataset.Pods, dataset.Events, dataset.Leases, "minions"}
	config.APIServerCount, config.WatchCount, config.PageSize = 2, 24, 7
	config.ReadRate, config.WriteRate, config.ListFraction, config.RaceFraction = 400, 400, 0.05, 0.1
	config.Warmup, config.Duration = 0, 600*time.Millisecond
	config.EventTTL, config.CountInterval = 900*time.Millisecond, 50*time.Millisecond
	// Without this limit, a machine that cannot serve those rates would collect a backlog in which no list ends.
	config.MaxInFlight, config.StrictRevisions = 32, true
	_, err := Load(t.Context(), config)
	require.NoError(t, err)
	config.OnStart = func() { server.runLocked(func() { server.fault = kind }) }
	return server, config
}

func runAndVerify(t *testing.T, config Config, isComplete func(*loadProgress) bool) *Report {
	report, err := runUntil(t.Context(), config, isComplete)
	require.NoError(t, err)
	require.NoError(t, report.Verify(), report.String())
	return report
}

func TestLoadIsIdempotent(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	config.Types = nil
	first, err := Load(t.Context(), config)
	require.NoError(t, err)
	assert.Positive(t, first.ExistingCount)
	assert.InDelta(t, 600, first.CreatedCount+first.ExistingCount, 30)
	second, err := Load(t.Context(), config)
	require.NoError(t, err)
	assert.Zero(t, second.CreatedCount)
	assert.Equal(t, first.CreatedCount+first.ExistingCount, second.ExistingCount)
}

func TestRunAcceptsAllScenariosOnACorrectStore(t *testing.T) {
	server, config := setUpStore(t, faultNone)
	server.runLocked(func() { server.expiresResumedWatches = true })
	config.Duration, config.CompactInterval, config.ProgressInterval = 2*time.Second, 100*time.Millisecond, time.Second
	config.HotKeyWriters, config.ChurnWorkers, config.FullListType, config.PageSize = 2, 1, dataset.Pods, 50
	config.RestartAt, config.RestartDowntime = 200*time.Millisecond, 500*time.Millisecond
	operations := []string{Read, Write, WriteToWatcher, List, Count, Compact, FullListPage}
	report := runAndVerify(t, config, func(p *loadProgress) bool {
		return p.hasCompleted(operations...) && p.conflictCount.Load() > 0 && p.expiredCount.Load() > 0
	})
	for _, name := range operations {
		assert.Positive(t, report.Operations[name].Count, name)
	}
	assert.Positive(t, report.ConflictCount)
	assert.Positive(t, report.Watches.ExpiredCount)
	assert.EqualValues(t, config.WatchCount, report.Watches.RestartCatchUp.Count)
	assert.NotEmpty(t, report.Timeline)
	successCounts := map[string]int64{}
	for _, entry := range report.Timeline {
		var histogramCount int64
		for _, count := range entry.LatencyCounts {
			histogramCount += count
		}
		assert.Equal(t, entry.SuccessCount, histogramCount, "%s in second %d", entry.Operation, entry.Second)
		successCounts[entry.Operation] += entry.SuccessCount
	}
	// On a slow machine, compactions expire every relist until the measured period has ended.
	assert.Positive(t, successCounts[Relist])
	for name, operation := range report.Operations {
		assert.GreaterOrEqual(t, successCounts[name], operation.Count, name)
	}

	config.RestartAt, config.StormAt, config.RangeStream, config.Duration = 0, time.Millisecond, true, 500*time.Millisecond
	server.runLocked(func() { server.expiresResumedWatches = false })
	report = runAndVerify(t, config, func(p *loadProgress) bool { return p.relistCount.Load() > 0 })
	assert.EqualValues(t, config.WatchCount, report.Watches.StormRecovery.Count)
}

func TestStormOfStreamsEndsTheLoad(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	config.StormAt, config.StreamsRelists, config.EndsAfterStorm, config.Duration = 100*time.Millisecond, true, true, loadTimeout
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, report.Verify(), report.String())
	assert.EqualValues(t, config.WatchCount, report.Watches.StormRecovery.Count)
	assert.Less(t, report.MeasuredSeconds, config.Duration.Seconds())
}

func TestDependentReadsReplaceOtherReads(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	config.UseReferenceClients()
	config.Duration, config.ReadRate, config.Clientv3Fraction, config.EventReadFraction = 2*time.Second, 100, 0.5, 1
	config.RaceFraction, config.Types = 0, []string{dataset.Pods}
	report := runAndVerify(t, config, func(p *loadProgress) bool {
		return p.hasCompleted(Clientv3Read, Clientv3Write) &&
			p.getCount(Read) > p.getCount(Clientv3Read)+1 && p.getCount(Write) > p.getCount(Clientv3Write)+1
	})
	// Every write and delivery asks for a read, and those may be one second of the read rate ahead.
	assert.Less(t, float64(report.Operations[Read].Count-report.ConflictCount), (report.MeasuredSeconds+2)*config.ReadRate)
	for name, total := range map[string]string{Clientv3Read: Read, Clientv3Write: Write} {
		assert.Positive(t, report.Operations[name].Count, name)
		assert.Less(t, report.Operations[name].Count, report.Operations[total].Count, name)
	}
}

func TestRunAcceptsUnknownOutcomes(t *testing.T) {
	for _, watchCount := range []int{0, 24} {
		for _, keysOnly := range []bool{false, true} {
			t.Run(fmt.Sprintf("watches=%d,keysOnly=%t", watchCount, keysOnly), func(t *testing.T) {
				_, config := setUpStore(t, faultUnknownOutcomes)
				config.WatchCount, config.KeysOnlySnapshots, config.Duration = watchCount, keysOnly, 2*time.Second
				config.Dataset.Prefix, config.Dataset.ObjectCount = "/sparse", 6000
				report := runAndVerify(t, config, func(p *loadProgress) bool { return p.unknownCount.Load() > 0 })
				assert.Positive(t, report.UnknownWriteCount)
				assert.False(t, report.SLOMet)
			})
		}
	}
}

func TestRunDetectsFaultyStores(t *testing.T) {
	for kind, rule := range map[fault]string{
		faultLoseWrite: checker.RuleLostWrite, faultIgnoreCompare: checker.RuleStaleWrite,
		faultStaleRead: checker.RuleWrongRead, faultWrongCount: checker.RuleWrongCount,
		faultUnpinnedPage: checker.RuleWrongList, faultDropEvent: checker.RuleWatchEvents,
		faultRepeatEvent: checker.RuleWatchOrder, faultEarlyExpiry: checker.RuleEarlyExpiry,
		faultCorruptValue: checker.RuleCorruptValue, faultFalseExpiry: checker.RuleFalseExpiry,
	} {
		t.Run(rule, func(t *testing.T) {
			server, config := setUpStore(t, kind)
			config.FullListType, config.EventTTL, config.WatchCount = dataset.Pods, time.Minute, 100
			config.RestartAt, config.RestartDowntime = 100*time.Millisecond, 0
			config.Duration = time.Second
			report, err := runUntil(t.Context(), config, func(*loadProgress) bool {
				return server.evaluateLocked(func() bool { return server.faultyTxnCount >= int(config.WriteRate) })
			})
			require.NoError(t, err)
			require.ErrorIs(t, report.Verify(), ErrViolation)
			assert.Contains(t, report.Check.ViolationCounts, rule)
		})
	}
}

func TestFullListsHonorStartTimeAndCount(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	config.Warmup, config.Duration = 0, 3*time.Second
	config.FullListType, config.FullListAt, config.FullListCount = dataset.Pods, 1500*time.Millisecond, 1
	// The load lasts three times as long as the first list, in which a second one would end.
	report := runAndVerify(t, config, func(p *loadProgress) bool {
		return p.hasCompleted(FullList) && time.Since(p.startTime) > config.FullListAt+3*p.getLatencies(FullList)[0]
	})
	assert.Len(t, report.FullLists, 1)
	index := slices.IndexFunc(report.Timeline, func(entry TimelineEntry) bool { return entry.Operation == FullListPage })
	require.GreaterOrEqual(t, index, 0)
	assert.Positive(t, report.Timeline[index].Second)
}

func TestProcessesAreCheckedTogether(t *testing.T) {
	for kind, isValid := range map[fault]bool{faultUnknownOutcomes: true, faultWrongCount: false} {
		t.Run(fmt.Sprint("valid=", isValid), func(t *testing.T) {
			server, config := setUpStore(t, kind)
			isComplete := func(p *loadProgress) bool {
				return p.hasCompleted(Write) && server.evaluateLocked(func() bool { return server.injectionCount >= 5 })
			}
			config.ProcessCount, config.Duration = 3, 1500*time.Millisecond
			summaries := make([]*checker.Summary, config.ProcessCount)
			var group errgroup.Group
			for index := range summaries {
				process := config
				process.ProcessIndex, process.HistoryDirectory, process.SummaryPath = index, t.TempDir(), filepath.Join(t.TempDir(), "summary")
				process.StartDelay = time.Duration(index) * 200 * time.Millisecond
				group.Go(func() (err error) {
					if _, err = runUntil(t.Context(), process, isComplete); err == nil {
						summaries[index], err = checker.ReadSummary(process.SummaryPath)
					}
					return err
				})
			}
			require.NoError(t, group.Wait())
			result, err := checker.CheckSummaries(summaries...)
			require.NoError(t, err)
			assert.Equal(t, isValid, result.ViolationCount == 0, FormatResult(result))
			assert.Positive(t, result.ClaimCount)
		})
	}
}

func TestRoutesHaveIndependentRevisions(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	second := startTestServer(t)
	config.Routes = []Route{{Types: []string{dataset.Events}, Endpoints: []string{second.address}}}
	runAndVerify(t, config, func(*loadProgress) bool { return second.evaluateLocked(func() bool { return len(second.keys) > 0 }) })
	second.runLocked(func() {
		require.NotEmpty(t, second.keys)
		for _, key := range second.keys {
			assert.Contains(t, key, "/registry/events/")
		}
	})
}

func TestRunStaysInItsNamespacesAndStopsOnCancel(t *testing.T) {
	server, config := setUpStore(t, faultNone)
	data, err := dataset.New(config.Dataset)
	require.NoError(t, err)
	config.Namespaces, config.Duration = data.Namespaces[:1], 300*time.Millisecond
	var loadedCount int
	server.runLocked(func() { loadedCount = len(server.log) })
	// runUntil cancels the context, and fails if the load outlasts that.
	runAndVerify(t, config, func(*loadProgress) bool {
		return server.evaluateLocked(func() bool { return len(server.log) > loadedCount })
	})
	server.runLocked(func() {
		require.Greater(t, len(server.log), loadedCount)
		for _, event := range server.log[loadedCount:] {
			assert.Contains(t, string(event.Kv.Key), "/"+data.Namespaces[0]+"/")
		}
	})
}

func TestRunRefusesAnotherDataset(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	config.Dataset.SequentialNamespaces = true
	_, err := Run(t.Context(), config)
	require.ErrorContains(t, err, "does not match the dataset")
}

func TestRunEndsAfterItsDuration(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	ctx, cancel := context.WithTimeout(t.Context(), loadTimeout)
	defer cancel()
	_, err := Run(ctx, config)
	require.NoError(t, err)
	require.NoError(t, ctx.Err(), "only the timeout has ended the load")
}
