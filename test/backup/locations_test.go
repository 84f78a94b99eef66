package backup

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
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

func TestBucketKeepsOnlyTheRetentionAndNamesDamage(t *testing.T) {
	t.Parallel()
	server, source, ctx := harness.StartS3Server(t), startCluster(t, 1), harness.NewContext(t)
	url, client := server.GetURL("pruned"), minio.Core{Client: server.Client}
	archived := openArchive(t, url, "")
	_, err := client.NewMultipartUpload(ctx, harness.S3Bucket, "pruned/base/interrupted", minio.PutObjectOptions{})
	require.NoError(t, err)
	writer := source.startSubcommand(t, "backup", url, "--continuous", "--retention=1s", "--base-interval=2s")
	writer.WaitUntil(t, "the first segments are deleted", func() error {
		sequences, err := archived.ListSegments(ctx, 0)
		if err == nil && (len(sequences) == 0 || sequences[0] == 1) {
			return fmt.Errorf("the segments are %v", sequences)
		}
		return err
	})
	writer.Stop(t)
	require.NotContains(t, writer.ReadLog(t), "warning")
	uploads, err := client.ListMultipartUploads(ctx, harness.S3Bucket, "pruned/base/interrupted", "", "", "", 10)
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)

	_, intact, err := archived.FindHead(ctx)
	require.NoError(t, err)
	writer = source.startSubcommand(t, "backup", url, "--continuous")
	waitForArchive(t, archived, source.putValue(t, secretKey, "after the damage"))
	writer.Stop(t)
	name := fmt.Sprintf("log/%016d", intact.Sequence+1)
	require.NoError(t, client.RemoveObject(ctx, harness.S3Bucket, "pruned/"+name, minio.RemoveObjectOptions{}))
	source.requireFailure(t, name+" is missing", "restore", url, "--verify-only")
	source.requireFailure(t, fmt.Sprintf("pass --revision %d", intact.Through), "restore", url, "--verify-only")
	writer = source.startSubcommand(t, "backup", url, "--continuous")
	waitForOutput(t, writer, "are missing; taking a new base")
	waitForOutput(t, writer, "saved a base")
	revision := source.putValue(t, secretKey, "after the new base")
	waitForArchive(t, archived, revision)
	require.Contains(t, source.RequireSubcommand(t, "restore", url, "--verify-only", fmt.Sprint("--revision=", revision)), "verified 1 objects")
	// The states before the new base are still within the retention.
	source.requireFailure(t, "the last state is intact", "restore", url, "--verify-only")
	source.requireFailure(t, name+" is missing", "restore", url, "--verify-only")
}
