package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestPromotionRefusesALocationWithoutItsBackup(t *testing.T) {
	t.Parallel()
	source, standby, location := startCluster(t, 1), startCluster(t, 1), filepath.Join(t.TempDir(), "archive")
	writer := source.startSubcommand(t, "backup", location, "--continuous")
	waitForOutput(t, writer, "saved a base")
	follower := standby.startSubcommand(t, "restore", location, "--follow")
	waitForOutput(t, follower, "ready for the promotion")
	follower.Stop(t)
	source.putValue(t, secretKey, "only in the archive")
	writer.Stop(t)

	output, err := standby.RunSubcommand(harness.NewContext(t), "restore", location+"-misspelled", "--promote")
	require.Error(t, err, output)
	standby.RequireSubcommand(t, "restore", location, "--promote")
	require.Equal(t, source.readState(t, 0), standby.readState(t, 0))
}
