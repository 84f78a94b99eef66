package backup

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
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
	log.publishSegment()
	waitForOutput(t, standby.startSubcommand(t, "restore", log.location, "--follow"), "the log needs 1 more segments")
	stored, err := unfinished.Cluster.CallGateway(t.Context(), ingest.Request{Operation: ingest.Advance, Revision: log.next.Through})
	require.NoError(t, err)
	for page, err := range unfinished.Cluster.ReadPages(t.Context(), ingest.Request{Operation: ingest.ReadStored, ID: unfinished.ID, Revision: stored.Revision}) {
		require.NoError(t, err)
		require.Empty(t, page, "the follower has stored the segment under the former limit")
	}
	standby.waitForStandby(t, log.publishSegment())
	standby.requirePromotionOfIngest(t, unfinished.ID)
	require.Equal(t, log.state, standby.readState(t, 0))
}

// requirePromotionOfIngest promotes without the location, and fails if a command has replaced the data of ingestID.
func (c testCluster) requirePromotionOfIngest(t *testing.T, ingestID uint64) {
	current, _ := c.openStandby(t)
	require.Equal(t, ingestID, current.ID, "the follower has deleted the data")
	c.RequireSubcommand(t, "restore", "--promote")
}

func interruptAt(operation ingest.Operation, planned interruption) *interruption {
	planned.isSelected = func(request *ingest.Request) bool { return request.Operation == operation }
	return &planned
}

func TestStandbyKeepsItsDataIfARecoveryReturnsAKey(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, _ := standby.openStandby(t)
	follower := standby.startSubcommand(t, "restore", log.location, "--follow")
	log.putValue("unchanged", "")
	log.putValue(secretKey, "recovered")
	state, object := log.state[secretKey], log.objects[secretKey]
	log.putValue(secretKey, "lost")
	log.putValue("lost", "")
	lost := log.publishSegment()
	standby.waitForStandby(t, lost)
	log.state[secretKey], log.objects[secretKey] = state, object
	delete(log.state, "lost")
	log.next.Through += 1000
	standby.waitForStandby(t, log.startChain())
	waitForOutput(t, follower, "1 objects get new resourceVersions")
	log.putValue("later", "")
	standby.waitForStandby(t, log.publishSegment())
	standby.requirePromotionOfIngest(t, first.ID)
	actual := standby.readState(t, 0)
	require.Greater(t, actual[secretKey].ModRevision, int64(lost.Revision))
	state.ModRevision = actual[secretKey].ModRevision
	log.state[secretKey] = state
	require.Equal(t, log.state, actual)
}

// The first follower is paused inside a batch that the location then loses. Its call arrives after the skip that replaces the batch.
func TestSkipReplacesAPartlyStoredBatch(t *testing.T) {
	t.Parallel()
	for _, isSkip := range []bool{false, true} {
		t.Run(fmt.Sprint("isSkip=", isSkip), func(t *testing.T) {
			t.Parallel()
			log, standby := startScriptedStandby(t)
			first, _ := standby.openStandby(t)
			paused := standby.startProxiedCommand(t, interruptAt(ingest.Store, interruption{isPause: true}), "restore", log.location, "--follow")
			log.putValue("kept", "")
			log.putValue("deleted in the gap", "")
			publish := log.publishSegment
			if isSkip {
				publish = log.startChain
			}
			lostSequence := publish().Sequence
			paused.waitForInterruption(t)
			require.NoError(t, log.archive.Store.DeleteObjects(t.Context(), "log", []string{fmt.Sprintf("%016d", lostSequence)}))
			log.deleteKey("deleted in the gap")
			end := log.startChain()
			standby.startSubcommand(t, "restore", log.location, "--follow")
			standby.waitForStandby(t, end)
			paused.resume()
			waitForOutput(t, paused.Process, "following after "+fmt.Sprint("revision ", end.Revision))
			standby.requirePromotionOfIngest(t, first.ID)
			require.Equal(t, log.state, standby.readState(t, 0))
		})
	}
}

func TestPromotionRevertsASkipAndTheSegmentThatItReplaces(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, _ := standby.openStandby(t)
	log.putValue("in the segment", "")
	lostSequence := log.publishSegment().Sequence
	standby.startProxiedCommand(t, interruptAt(ingest.Store, interruption{isAfterCall: true}), "restore", log.location, "--follow").waitForInterruption(t)
	require.NoError(t, log.archive.Store.DeleteObjects(t.Context(), "log", []string{fmt.Sprintf("%016d", lostSequence)}))
	log.putValue("in the gap", "")
	log.startChain()
	standby.startProxiedCommand(t, interruptAt(ingest.ReadStored, interruption{}), "restore", log.location, "--follow").waitForInterruption(t)
	standby.requirePromotionOfIngest(t, first.ID)
	require.Empty(t, standby.readState(t, 0))
}

// A follower has read a segment, and is paused before it raises the limit.
func TestSkippedSegmentIsNeverStored(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, record := standby.openStandby(t)
	paused := standby.startProxiedCommand(t, &interruption{isPause: true, isSelected: func(request *ingest.Request) bool {
		return request.Standby != nil && request.Standby.Limit.Sequence > record.Limit.Sequence
	}}, "restore", log.location, "--follow")
	log.putValue("deleted in the gap", "")
	skippedChanges, lostSequence := log.next.Changes, log.publishSegment().Sequence
	paused.waitForInterruption(t)
	require.NoError(t, log.archive.Store.DeleteObjects(t.Context(), "log", []string{fmt.Sprintf("%016d", lostSequence)}))
	log.deleteKey("deleted in the gap")
	end := log.startChain()
	// The second follower ends with its skip, before it discards any history.
	standby.startProxiedCommand(t, &interruption{isAfterCall: true, isSelected: func(request *ingest.Request) bool {
		return request.Standby != nil && request.Standby.Stored.Sequence == end.Sequence
	}}, "restore", log.location, "--follow").waitForInterruption(t)
	// The follower of v0.6.0 stores the segment although the catalog's reply is ahead of it.
	require.NoError(t, first.StoreChanges(t.Context(), skippedChanges, paging.StoredValues))
	paused.resume()
	waitForOutput(t, paused.Process, fmt.Sprint("following after revision ", end.Revision))
	standby.requirePromotionOfIngest(t, first.ID)
	require.Empty(t, standby.readState(t, 0))
}

func TestFollowerKeepsItsDataAfterAFailedSkip(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, _ := standby.openStandby(t)
	log.putValue("in the gap", "")
	log.startChain()
	standby.startProxiedCommand(t, interruptAt(ingest.Store, interruption{isAfterCall: true}), "restore", log.location, "--follow").waitForInterruption(t)
	bases, err := log.archive.ListBases(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(log.location, fmt.Sprint(bases[len(bases)-1])), 1))
	waitForOutput(t, standby.startSubcommand(t, "restore", log.location, "--follow"), "retrying in")
	log.putValue("later", "")
	standby.waitForStandby(t, log.startChain())
	standby.requirePromotionOfIngest(t, first.ID)
	require.Equal(t, log.state, standby.readState(t, 0))
}

// One follower is paused while another stores two segments. The location loses those, and the backup saves a later write under their numbers.
func TestLaggingFollowerOmitsNoSegmentThatWasWrittenAgain(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, record := standby.openStandby(t)
	kept := log.last
	paused := standby.startProxiedCommand(t, interruptAt(ingest.AdvanceStandby, interruption{isPause: true}), "restore", log.location, "--follow")
	paused.waitForInterruption(t)
	log.publishSegment()
	record.Stored = log.publishSegment()
	record.Limit = record.Stored
	_, err := first.AdvanceStandby(t.Context(), record)
	require.NoError(t, err)
	require.NoError(t, log.archive.Store.DeleteObjects(t.Context(), "log", []string{"0000000000000002", "0000000000000003"}))
	log.last = kept
	log.putValue("acknowledged", "")
	log.publishSegment()
	log.publishSegment()
	end := log.publishSegment()
	paused.resume()
	standby.waitForStandby(t, end)
	standby.requirePromotionOfIngest(t, first.ID)
	require.Equal(t, log.state, standby.readState(t, 0))
}

// A gateway answers from its view, in which another command may have replaced the skip already. That command then ends.
func TestSkipIsNotRecordedAtTheLimitOfItsReplacement(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, record := standby.openStandby(t)
	replacements := make(chan cluster.Standby, 1)
	paused := standby.startProxiedCommand(t, &interruption{
		isAfterCall: true, isPause: true,
		isSelected: func(request *ingest.Request) bool { return request.Standby != nil && request.Standby.IsSkipping },
		editReply:  func(reply *ingest.Reply) { reply.Standby = new(<-replacements) },
	}, "restore", log.location, "--follow")
	log.putValue("in the gap", "")
	log.startChain()
	paused.waitForInterruption(t)
	log.putValue("after the gap", "")
	record.Limit, record.IsSkipping = log.publishSegment(), true
	replacement, err := first.AdvanceStandby(t.Context(), record)
	replacements <- replacement
	require.NoError(t, err)
	paused.resume()
	standby.waitForStandby(t, record.Limit)
	standby.requirePromotionOfIngest(t, first.ID)
	require.Equal(t, log.state, standby.readState(t, 0))
}
