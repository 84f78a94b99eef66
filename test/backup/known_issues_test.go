package backup

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// The API servers that start after the restore have retired the key of the backup's Secret.
func TestKnownIssueRestoreDoesNotCheckReadability(t *testing.T) {
	t.Parallel()
	source, path := startSingleNode(t, 1), filepath.Join(t.TempDir(), "test.backup")
	source.putValue(t, secretKey, "k8s:enc:aescbc:v1:retired:ciphertext")
	source.RequireSubcommand(t, "backup", path)
	var violation error
	if _, err := startSingleNode(t, 1).RunSubcommand(harness.NewContext(t), "restore", path); err == nil {
		violation = errors.New("the restore of an unreadable Secret has succeeded")
	}
	knownissue.ExpectFailure(t, violation, "unreadable Secret")
}

// A rollback of the source makes the follower replace the standby's data. It is lost with the location meanwhile.
func TestKnownIssueStandbyNeedsItsLocationDuringAWholeLoad(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	log.next.Through--
	log.startChain()
	standby.startProxiedCommand(t, &interruption{isAfterCall: true, isSelected: func(request *ingest.Request) bool { return request.Operation == ingest.Begin }},
		"restore", log.location, "--follow").waitForInterruption(t)
	_, violation := standby.RunSubcommand(harness.NewContext(t), "restore", "--promote")
	knownissue.ExpectFailure(t, violation, "a load of the standby is unfinished")
}

// The log loses a partly stored segment, and continues at that segment's revision.
func TestKnownIssueStandbyOfAnIdleSourceLoadsEverything(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, _ := standby.openStandby(t)
	log.putValue(secretKey, "")
	follower := standby.startSubcommand(t, "restore", log.location, "--follow")
	standby.waitForStandby(t, log.publishSegment())
	follower.Stop(t)
	interrupted := standby.startProxiedCommand(t, interruptAt(ingest.Store, interruption{}), "restore", log.location, "--follow")
	log.deleteKey(secretKey)
	lostSequence := log.publishSegment().Sequence
	interrupted.waitForInterruption(t)
	require.NoError(t, log.archive.Store.DeleteObjects(t.Context(), "log", []string{fmt.Sprintf("%016d", lostSequence)}))
	log.startChain()
	waitForOutput(t, standby.startSubcommand(t, "restore", log.location, "--follow"), "ready for the promotion")
	var violation error
	if second, _ := standby.openStandby(t); second.ID != first.ID {
		violation = errors.New("the follower has replaced the standby's data")
	}
	knownissue.ExpectFailure(t, violation, "has replaced")
}

// A recovery returns one key to an earlier version, and another key has the only revision of the gap.
func TestKnownIssueSkipGivesTwoObjectsOneRevision(t *testing.T) {
	t.Parallel()
	log, standby := startScriptedStandby(t)
	first, _ := standby.openStandby(t)
	standby.startSubcommand(t, "restore", log.location, "--follow")
	log.putValue(secretKey, "recovered")
	state, object := log.state[secretKey], log.objects[secretKey]
	log.putValue(secretKey, "lost")
	standby.waitForStandby(t, log.publishSegment())
	log.state[secretKey], log.objects[secretKey] = state, object
	log.putValue("later", "")
	standby.waitForStandby(t, log.startChain())
	standby.requirePromotionOfIngest(t, first.ID)
	var violation error
	if actual := standby.readState(t, 0); actual[secretKey].ModRevision == actual["later"].ModRevision {
		violation = fmt.Errorf("two objects have the revision %d", actual["later"].ModRevision)
	}
	knownissue.ExpectFailure(t, violation, "two objects")
}
