package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestSingleBackupReachesEveryKindOfLocation(t *testing.T) {
	t.Parallel()
	server, source, target, keyFlag := harness.StartS3Server(t), startCluster(t, 2), startCluster(t, 1), createKeyFlag(t)
	source.putRandomValues(t, "/registry/secrets/default/", 40, 1<<20) // More than one part of an upload.

	content := source.RequireSubcommand(t, "backup", "-")
	require.NoFileExists(t, "-")
	verification := exec.CommandContext(t.Context(), harness.BuildKshard(t), "restore", "-", "--verify-only")
	verification.Stdin = strings.NewReader(content)
	output, err := verification.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "verified 40 objects")

	path := filepath.Join(t.TempDir(), "backup")
	source.RequireSubcommand(t, "backup", "file://"+path, keyFlag)
	require.Contains(t, source.RequireSubcommand(t, "restore", path, "--verify-only", keyFlag), "verified 40 objects")
	encrypted, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(encrypted), "age-encryption.org/v1"))

	url := server.GetURL("daily/kshard.backup")
	target.requireFailure(t, "does not exist", "restore", url)
	source.RequireSubcommand(t, "backup", url, keyFlag)
	source.putValue(t, "/registry/pods/default/later", "value")
	source.RequireSubcommand(t, "backup", url, keyFlag)
	source.requireFailure(t, "refusing to replace", "backup", url)
	target.requireFailure(t, "backup of another cluster", "backup", url, keyFlag)
	target.requireFailure(t, "the content is encrypted, and the flag is not set", "restore", url)
	target.requireFailure(t, "encrypted with another key", "restore", url, createKeyFlag(t))
	target.RequireSubcommand(t, "restore", url, keyFlag)
	require.Equal(t, source.readState(t, 0), target.readState(t, 0))
}
