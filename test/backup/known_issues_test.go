package backup

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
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
