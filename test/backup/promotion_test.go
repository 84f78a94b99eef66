package backup

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/test/harness"
)

// waitForStandby returns once the standby has stored position.
func (c testCluster) waitForStandby(t *testing.T, position cluster.ArchivePosition) {
	t.Helper()
	unfinished, _ := c.openStandby(t)
	harness.WaitUntil(t, "the standby has the segment", func() error {
		if err := unfinished.Cluster.Refresh(t.Context()); err != nil {
			return err
		} else if record := unfinished.Cluster.State.GetStandby(); record == nil || record.Stored.Sequence < position.Sequence {
			return fmt.Errorf("its record is %+v", record)
		}
		return nil
	})
}

// requirePromotion returns standard output and standard error.
func (c testCluster) requirePromotion(t *testing.T, location string) string {
	t.Helper()
	promotion := c.startSubcommand(t, "restore", location, "--promote")
	require.Zero(t, promotion.WaitForExit(t))
	return promotion.ReadLog(t)
}

func TestPromotionRefusesASourceThatStillChanges(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	log.putValue("deleted", "")
	log.putValue(secretKey, "before the range delete")
	log.publishSegment()
	require.ErrorContains(t, log.promoteBesideBackup(standby, func() { log.deleteKey("deleted") }), "still receives writes or deletes")

	// The log has a put inside a range delete, and the backup still runs.
	expected := maps.Clone(log.state)
	log.next.Hidden = []archive.Interval{{After: log.next.After, End: log.next.After + 1000}}
	log.putValue(secretKey, "inside the range delete")
	log.publishSegment()
	require.ErrorContains(t, log.promoteBesideBackup(standby, func() {}), "still receives writes or deletes")

	// The backup is lost with its source.
	require.Contains(t, standby.requirePromotion(t, log.location), "inside a range delete")
	require.Equal(t, expected, standby.readState(t, 0))
}

func TestRepeatedPromotionStoresTheRemainingSegments(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	// This is the last step of a promotion before its interruption.
	unfinished, record := standby.openStandby(t)
	record.IsPromoting = true
	_, err := unfinished.AdvanceStandby(t.Context(), record)
	require.NoError(t, err)
	log.putValue(secretKey, "after the interruption")
	log.publishSegment()

	// The load that lifts the limit is interrupted too.
	standby.startProxiedCommand(t, &interruption{isAfterCall: true, isSelected: func(request *ingest.Request) bool { return request.Operation == ingest.Begin }},
		"restore", log.location, "--promote").waitForInterruption(t)
	follower := standby.startSubcommand(t, "restore", log.location, "--follow")
	require.Zero(t, follower.WaitForExit(t))
	require.Contains(t, follower.ReadLog(t), "a promotion has begun")
	require.Error(t, unfinished.FinishWithoutHistory(t.Context(), record.Limit.Ceiling), "the first command resumes")
	for range 2 {
		require.Contains(t, standby.requirePromotion(t, log.location), "does not end with a clean stop")
		require.Equal(t, log.state, standby.readState(t, 0))
	}
	log.putValue(secretKey, "after the promotion")
	log.publishSegment()
	standby.requireFailure(t, "the backup has later changes", "restore", log.location, "--promote")
}

func TestPromotionWithoutTheLocationRevertsAPartOfASegment(t *testing.T) {
	t.Parallel()
	const keyCount = 900
	log, standby := startScriptedStandby(t)
	getKey := func(index int) string { return fmt.Sprintf("%sns/object-%03d", loadPrefixes[index%3], index) }
	for index := range keyCount {
		log.putValue(getKey(index), "complete")
	}
	follower := standby.startSubcommand(t, "restore", log.location, "--follow")
	standby.waitForStandby(t, log.publishSegment())
	follower.Stop(t)

	// A follower stores the first half of these changes, and is lost with the location.
	expected := maps.Clone(log.state)
	for index := range keyCount {
		switch index % 5 {
		case 0, 1:
			log.putValue(getKey(index), "partial")
		case 2:
			log.deleteKey(getKey(index))
		case 3:
			log.putValue(getKey(index)+"-new", "partial")
		}
	}
	changes := log.next.Changes
	stored := changes[:len(changes)/2]
	unfinished, record := standby.openStandby(t)
	record.Limit = log.publishSegment()
	_, err := unfinished.AdvanceStandby(t.Context(), record)
	require.NoError(t, err)
	require.NoError(t, unfinished.StoreChanges(t.Context(), stored, paging.StoredValues))

	output := standby.RequireSubcommand(t, "restore", "--promote")
	require.EqualValues(t, record.Stored.Revision, parseRevision(t, output), output)
	actual, revisions := standby.readState(t, 0), map[int64]bool{}
	for _, change := range stored {
		if former, exists := expected[change.Key]; exists {
			require.Greater(t, actual[change.Key].ModRevision, int64(record.Limit.Ceiling))
			require.False(t, revisions[actual[change.Key].ModRevision], "two keys have one revision")
			former.ModRevision = actual[change.Key].ModRevision
			expected[change.Key], revisions[former.ModRevision] = former, true
		}
	}
	require.Equal(t, expected, actual)
	counted, err := standby.client.Get(harness.NewContext(t), "/registry/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, keyCount, counted.Count)
	require.Greater(t, standby.putValue(t, getKey(0), "new"), slices.Max(slices.Collect(maps.Keys(revisions))))
}

func TestFollowerDiscardsHistoryWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	// Only the stored size counts, so the values must not compress.
	var positions []cluster.ArchivePosition
	for _, count := range []int{40, 1, 1, 1} {
		for _, value := range createRandomValues(count, 1<<20) {
			log.putValue(secretKey, value)
		}
		positions = append(positions, log.publishSegment())
	}
	// The follower never reaches the end of this log.
	require.NoError(t, os.Remove(filepath.Join(log.location, "log", fmt.Sprintf("%016d", positions[2].Sequence))))
	standby.requireFailure(t, "is missing", "restore", log.location, "--follow")
	unfinished, record := standby.openStandby(t)
	require.Equal(t, positions[1].Revision, record.Stored.Revision)
	require.GreaterOrEqual(t, unfinished.Cluster.State.CompactRevision, positions[0].Revision)
}

func TestFollowerAdoptsKeysAndIndexesAndChecksSizes(t *testing.T) {
	t.Parallel()
	keyFlag := createKeyFlag(t)
	log, standby := startScriptedStandby(t, keyFlag)
	log.next.Indexes.Added = []domain.Index{{Prefix: "/registry/pods/", Name: "app", IsLabel: true}}
	follower := standby.startSubcommand(t, "restore", log.location, "--follow", keyFlag)
	standby.waitForStandby(t, log.publishSegment())
	require.Contains(t, standby.RequireSubcommand(t, "index", "list"), "label app")

	// The backup's machine gets the new key first.
	newKeyFlag := createKeyFlag(t)
	log.archive = openArchive(t, log.location, newKeyFlag)
	position := log.publishSegment()
	waitForOutput(t, follower, "encrypted with another key")
	_, keyPath, _ := strings.Cut(keyFlag, "=")
	_, newKeyPath, _ := strings.Cut(newKeyFlag, "=")
	prependKeyFile(t, keyPath, newKeyPath)
	standby.waitForStandby(t, position)
	follower.Stop(t)

	log.next.Indexes = cluster.IndexSettings{}
	log.putValue(secretKey, strings.Repeat("x", 1_900_000))
	log.publishSegment()
	for _, mode := range []string{"--follow", "--promote"} {
		standby.requireFailure(t, secretKey, "restore", log.location, mode, keyFlag)
	}
	standby.RequireSubcommand(t, "restore", log.location, "--promote", keyFlag, "--accept-unverified=sizes")
	require.Equal(t, log.state, standby.readState(t, 0))
	require.NotContains(t, standby.RequireSubcommand(t, "index", "list"), "label app")
}

func TestResumedFollowerKeepsAStandbyThatAnotherHasAdvanced(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	paused := standby.startProxiedCommand(t, &interruption{isPause: true, isSelected: func(request *ingest.Request) bool { return request.Operation == ingest.DiscardHistory }},
		"restore", log.location, "--follow")
	paused.waitForInterruption(t)
	follower := standby.startSubcommand(t, "restore", log.location, "--follow")
	first := log.publishSegment()
	end := log.publishSegment()
	standby.waitForStandby(t, end)
	follower.Stop(t)
	log.writeBase(end)
	require.NoError(t, os.Remove(filepath.Join(log.location, "log", fmt.Sprintf("%016d", first.Sequence))))
	_, before := standby.openStandby(t)
	paused.resume()
	standby.waitForStandby(t, log.publishSegment())
	_, after := standby.openStandby(t)
	require.Equal(t, before.IngestID, after.IngestID)
	require.NotContains(t, paused.ReadLog(t), "loading a later base")
}
