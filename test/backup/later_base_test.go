package backup

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func TestStandbyStaysPromotableWhileItLoadsALaterBase(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	changeKeys := func(suffix string) {
		log.putValue("created"+suffix, "")
		log.putValue("updated", suffix)
		log.deleteKey("deleted" + suffix)
	}
	for _, key := range []string{"deleted1", "deleted2", "unchanged", "updated"} {
		log.putValue(key, "")
	}
	follower := standby.startProxiedCommand(t, nil, "restore", log.location, "--follow")
	standby.waitForStandby(t, log.publishSegment())
	atStore := &interruption{isAfterCall: true, isSelected: func(request *ingest.Request) bool { return request.Operation == ingest.Store }}
	follower.planInterruption(atStore)
	changeKeys("1")
	log.startChain()
	follower.waitForInterruption(t)
	_, before := standby.openStandby(t)
	log.putValue("later", "")
	follower = standby.startProxiedCommand(t, nil, "restore", log.location, "--follow")
	standby.waitForStandby(t, log.publishSegment())
	_, after := standby.openStandby(t)
	require.Equal(t, before.IngestID, after.IngestID, "the second follower has deleted the data")

	// The follower is lost with the location, after it has stored the differences to the second base.
	expected := maps.Clone(log.state)
	follower.planInterruption(atStore)
	changeKeys("2")
	log.startChain()
	follower.waitForInterruption(t)
	standby.RequireSubcommand(t, "restore", "--promote")
	actual := standby.readState(t, 0)
	for _, key := range []string{"updated", "deleted2"} {
		reverted := expected[key]
		reverted.ModRevision = actual[key].ModRevision
		expected[key] = reverted
	}
	require.Equal(t, expected, actual)
}

func TestStandbyLoadsAllOfABaseThatFollowsARollback(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	follower := standby.startSubcommand(t, "restore", log.location, "--follow")
	log.putValue(secretKey, "before the copy")
	state, revision := log.state[secretKey], log.next.Through
	log.putValue(secretKey, "rolled back")
	standby.waitForStandby(t, log.publishSegment())
	log.state[secretKey], log.next.Through = state, revision
	log.putValue(secretKey, "another value at the same revision")
	standby.waitForStandby(t, log.startChain())
	require.Contains(t, follower.ReadLog(t), "replacing the standby's data")

	// The second rollback changes no key, but returns to revisions whose history the standby has discarded.
	revision = log.next.Through
	log.next.Through += 1000
	standby.waitForStandby(t, log.publishSegment())
	follower.Stop(t)
	log.next.Through = revision
	log.startChain()
	follower = standby.startSubcommand(t, "restore", log.location, "--follow")
	waitForOutput(t, follower, "ready for the promotion")
	log.putValue("later", "")
	log.publishSegment()
	standby.requirePromotion(t, log.location)
	require.Equal(t, log.state, standby.readState(t, 0))
}

func TestPromotionReadsALogWhoseLastSegmentsWereWrittenAgain(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	kept := log.last
	log.putValue(secretKey, "in both versions of the log")
	changes, follower := log.next.Changes, standby.startSubcommand(t, "restore", log.location, "--follow")
	log.publishSegment()
	standby.waitForStandby(t, log.publishSegment())
	follower.Stop(t)
	require.NoError(t, log.archive.Store.DeleteObjects(t.Context(), "log", []string{"0000000000000002", "0000000000000003"}))
	log.last, log.next.After, log.next.Changes = kept, kept.Through, changes
	log.putValue("later", "")
	log.publishSegment()
	standby.requirePromotion(t, log.location)
	require.Equal(t, log.state, standby.readState(t, 0))
}

func TestPromotionContinuesAfterAFollowerHasCrossedAGap(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	log.putValue(secretKey, "in the gap")
	checkPromotionAfterFollowerLoad(t, log, standby)
}

func TestPromotionContinuesAfterAFollowerHasLoadedEverything(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	log.next.Through -= 10 // A rollback of the source.
	log.putValue(secretKey, "after the rollback")
	checkPromotionAfterFollowerLoad(t, log, standby)
}

// checkPromotionAfterFollowerLoad pauses a promotion while a follower loads the base of a new chain.
func checkPromotionAfterFollowerLoad(t *testing.T, log *scriptedLog, standby testCluster) {
	end := log.startChain()
	promotion := standby.startProxiedCommand(t, &interruption{isPause: true, isSelected: func(request *ingest.Request) bool { return request.Operation == ingest.ReadClock }},
		"restore", log.location, "--promote")
	promotion.waitForInterruption(t)
	standby.startSubcommand(t, "restore", log.location, "--follow")
	standby.waitForStandby(t, end)
	promotion.resume()
	require.Zero(t, promotion.WaitForExit(t))
	require.Equal(t, log.state, standby.readState(t, 0))
}

func TestFollowerStoresNothingAboveTheLimitOfASegmentThatWasWrittenAgain(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	log.putValue(secretKey, "in both versions of the segment")
	unfinished, record := standby.openStandby(t)
	record.Limit.Sequence, record.Limit.Revision = record.Stored.Sequence+1, log.next.Through
	_, err := unfinished.AdvanceStandby(t.Context(), record)
	require.NoError(t, err)
	log.putValue("above the limit", "")
	end := log.publishSegment()
	standby.startSubcommand(t, "restore", log.location, "--follow")
	standby.waitForStandby(t, end)
	_, loaded := standby.openStandby(t)
	require.NotEqual(t, unfinished.ID, loaded.IngestID, "the follower has stored the segment under the former limit")
}
