package backup

import (
	"errors"
	"path/filepath"
	"testing"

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
