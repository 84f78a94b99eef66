package conformance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage/etcd3"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
	utilfeature "k8s.io/apiserver/pkg/util/feature"
)

// The tests in this file run every function of k8s.io/apiserver/pkg/storage/testing.

// TestStorage runs the functions that need no special cluster.
func TestStorage(t *testing.T) {
	runSuites(t, defaultKeyPrefix, slices.Concat(objectCases, watchCases, varyRangeStream(rangeCases)))
}

// TestStorageCorruptObjects runs the functions that expect unprefixed keys in error messages.
func TestStorageCorruptObjects(t *testing.T) {
	runSuites(t, emptyKeyPrefix, corruptObjectCases)
}

// TestStorageWatchSemantics starts a cluster for each case, because each watches from revision 1
// and expects no history but its own.
func TestStorageWatchSemantics(t *testing.T) {
	for _, testCase := range varyRangeStream(watchSemanticsCases) {
		t.Run("NewCluster", func(t *testing.T) { runSuites(t, defaultKeyPrefix, []storageCase{testCase}) })
	}
}

// TestStorageCompaction runs the functions that expect a compaction to take effect at once.
func TestStorageCompaction(t *testing.T) {
	for name, keyPrefix := range map[string]string{"DefaultKeyPrefix": defaultKeyPrefix, "EmptyKeyPrefix": emptyKeyPrefix} {
		t.Run(name, func(t *testing.T) {
			runSuites(t, keyPrefix, varyRangeStream(compactionCases), "--min-retention=0")
		})
	}
}

// newCase adapts an upstream function that takes no hook. Store is an interface of fixture.
func newCase[Store any](name string, run func(context.Context, *testing.T, Store)) storageCase {
	return storageCase{name: name, run: func(ctx context.Context, t *testing.T, f *fixture) {
		run(ctx, t, any(f).(Store))
	}}
}

// varyRangeStream returns each case twice: reading with Range, and reading with RangeStream.
func varyRangeStream(cases []storageCase) []storageCase {
	var variants []storageCase
	for _, isEnabled := range []bool{false, true} {
		for _, variant := range cases {
			gates := featureGates{features.EtcdRangeStream: isEnabled}
			maps.Copy(gates, variant.gates)
			variant.name, variant.gates = fmt.Sprintf("%s,RangeStream=%t", variant.name, isEnabled), gates
			variants = append(variants, variant)
		}
	}
	return variants
}

var objectCases = []storageCase{
	newCase("CreateWithTTL", storagetesting.RunTestCreateWithTTL),
	newCase("CreateWithKeyExist", storagetesting.RunTestCreateWithKeyExist),
	newCase("Get", storagetesting.RunTestGet),
	newCase("UnconditionalDelete", storagetesting.RunTestUnconditionalDelete),
	newCase("ConditionalDelete", storagetesting.RunTestConditionalDelete),
	newCase("DeleteWithSuggestion", storagetesting.RunTestDeleteWithSuggestion),
	newCase("DeleteWithSuggestionAndConflict", storagetesting.RunTestDeleteWithSuggestionAndConflict),
	newCase("DeleteWithConflict", storagetesting.RunTestDeleteWithConflict),
	newCase("DeleteWithSuggestionOfDeletedObject", storagetesting.RunTestDeleteWithSuggestionOfDeletedObject),
	newCase("ValidateDeletionWithSuggestion", storagetesting.RunTestValidateDeletionWithSuggestion),
	newCase("ValidateDeletionWithOnlySuggestionValid", storagetesting.RunTestValidateDeletionWithOnlySuggestionValid),
	newCase("PreconditionalDeleteWithSuggestion", storagetesting.RunTestPreconditionalDeleteWithSuggestion),
	newCase("PreconditionalDeleteWithOnlySuggestionPass", storagetesting.RunTestPreconditionalDeleteWithOnlySuggestionPass),
	newCase("GuaranteedUpdateWithTTL", storagetesting.RunTestGuaranteedUpdateWithTTL),
	newCase("GuaranteedUpdateChecksStoredData", storagetesting.RunTestGuaranteedUpdateChecksStoredData),
	newCase("GuaranteedUpdateWithConflict", storagetesting.RunTestGuaranteedUpdateWithConflict),
	newCase("GuaranteedUpdateWithSuggestionAndConflict", storagetesting.RunTestGuaranteedUpdateWithSuggestionAndConflict),
	newCase("TransformationFailure", storagetesting.RunTestTransformationFailure),
	newCase("KeySchema", storagetesting.RunTestKeySchema),
	{name: "Create", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestCreate(ctx, t, f, f.checkStoredPod)
	}},
	{name: "GuaranteedUpdate", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestGuaranteedUpdate(ctx, t, f, f.checkStoredPod)
	}},
	{name: "Stats", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestStats(ctx, t, f, f.codec, f.transformer, false)
	}},
	{name: "StatsWithSizes", run: func(ctx context.Context, t *testing.T, f *fixture) {
		require.NoError(t, f.EnableResourceSizeEstimation(f.listPodKeys))
		storagetesting.RunTestStats(ctx, t, f, f.codec, f.transformer, true)
	}},
}

var unsafeDeletion = featureGates{features.AllowUnsafeMalformedObjectDeletion: true}

var corruptObjectCases = []storageCase{
	{name: "DeleteWithConflictAndMissingExpectedTransformOrDecodeError", gates: unsafeDeletion, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, f, f.codec.isFailing.Store)
	}},
	{name: "DeleteExpectedTransformError", gates: unsafeDeletion, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, f, f.setTransformerFailing)
	}},
	{name: "DeleteExpectedDecodeError", gates: unsafeDeletion, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, f, f.codec.isFailing.Store)
	}},
	{name: "DeleteWithSuggestionAndMissingExpectedTransformOrDecodeError", gates: unsafeDeletion, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError(ctx, t, f)
	}},
	{name: "WatchWithUnsafeDelete", gates: unsafeDeletion, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestWatchWithUnsafeDelete(ctx, t, f, newCorruptObjectError(t))
	}},
	{name: "GetListWithErrorAggregation", gates: unsafeDeletion, run: func(ctx context.Context, t *testing.T, f *fixture) {
		f.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(f.Interface, podResource)
		storagetesting.RunTestGetListWithErrorAggregation(ctx, t, f, newCorruptObjectError(t))
	}},
	{name: "GetListWithoutErrorAggregation", gates: featureGates{features.AllowUnsafeMalformedObjectDeletion: false}, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestGetListWithoutErrorAggregation(ctx, t, f, newCorruptObjectError(t))
	}},
}

var watchCases = []storageCase{
	newCase("Watch", storagetesting.RunTestWatch),
	newCase("ClusterScopedWatch", storagetesting.RunTestClusterScopedWatch),
	newCase("NamespaceScopedWatch", storagetesting.RunTestNamespaceScopedWatch),
	newCase("DeleteTriggerWatch", storagetesting.RunTestDeleteTriggerWatch),
	newCase("WatchFromNonZero", storagetesting.RunTestWatchFromNonZero),
	newCase("DelayedWatchDelivery", storagetesting.RunTestDelayedWatchDelivery),
	newCase("WatchError", storagetesting.RunTestWatchError),
	newCase("WatchContextCancel", storagetesting.RunTestWatchContextCancel),
	newCase("WatcherTimeout", storagetesting.RunTestWatcherTimeout),
	newCase("WatchDeleteEventObjectHaveLatestRV", storagetesting.RunTestWatchDeleteEventObjectHaveLatestRV),
	newCase("WatchInitializationSignal", storagetesting.RunTestWatchInitializationSignal),
	newCase("SendInitialEventsBackwardCompatibility", storagetesting.RunSendInitialEventsBackwardCompatibility),
	newCase("WatchErrorIsBlockingFurtherEvents", storagetesting.RunWatchErrorIsBlockingFurtherEvents),
	{name: "ProgressNotify", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunOptionalTestProgressNotify(ctx, t, f, f.increaseRevision)
	}},
	{name: "WatchDispatchBookmarkEvents", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestWatchDispatchBookmarkEvents(ctx, t, f, f.hasShim)
		if f.hasShim { // Upstream's etcd3 store sends no periodic bookmarks.
			storagetesting.RunTestOptionalWatchBookmarksWithCorrectResourceVersion(ctx, t, f)
		}
	}},
}

// rangeCases read ranges of keys, for a list or for the initial state of a watch.
var rangeCases = []storageCase{
	newCase("GetListRecursivePrefix", storagetesting.RunTestGetListRecursivePrefix),
	newCase("ListPaging", storagetesting.RunTestListPaging),
	newCase("NamespaceScopedList", storagetesting.RunTestNamespaceScopedList),
	newCase("ListResourceVersionMatch", storagetesting.RunTestListResourceVersionMatch),
	newCase("WatchSemanticInitialEventsExtended", storagetesting.RunWatchSemanticInitialEventsExtended),
	newCase("WatchListMatchSingle", storagetesting.RunWatchListMatchSingle),
	{name: "GetListNonRecursive", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestGetListNonRecursive(ctx, t, f.increaseRevision, f)
	}},
	{name: "ListContinuation", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestListContinuation(ctx, t, f, f.checkReadCounts)
	}},
	{name: "ListContinuationWithFilter", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestListContinuationWithFilter(ctx, t, f, f.checkReadCounts)
	}},
	{name: "ListPaginationRareObject", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestListPaginationRareObject(ctx, t, f, f.checkReadCounts)
	}},
	{name: "ConsistentList", usesOrdinals: true, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestConsistentList(ctx, t, f, f.increaseRevision, false, true, false)
	}},
}

var compactionCases = []storageCase{
	{name: "ListInconsistentContinuation", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestListInconsistentContinuation(ctx, t, f, f.compactHistory)
	}},
	{name: "WatchFromZero", run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestWatchFromZero(ctx, t, f, f.compactHistory)
	}},
	{name: "CompactRevision", usesOrdinals: true, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestCompactRevision(ctx, t, f, f.increaseRevision, f.compactHistory)
	}},
	{name: "List", usesOrdinals: true, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunTestList(ctx, t, f, f.compactHistory, false, f.listRecorder)
		assert.Equal(t, utilfeature.DefaultFeatureGate.Enabled(features.EtcdRangeStream), f.readRecorder.GetStreamReadsAndReset() > 0, "RangeStream was used")
	}},
}

var watchSemanticsCases = []storageCase{
	{name: "WatchSemantics", gates: featureGates{features.ConcurrentWatchObjectDecode: false}, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunWatchSemantics(ctx, t, f)
	}},
	{name: "WatchSemanticsWithConcurrentDecode", gates: featureGates{features.ConcurrentWatchObjectDecode: true}, run: func(ctx context.Context, t *testing.T, f *fixture) {
		storagetesting.RunWatchSemantics(ctx, t, f)
	}},
}
