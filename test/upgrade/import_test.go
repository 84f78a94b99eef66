package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestImportCorrectsATTLAfterALaterActivation(t *testing.T) {
	checkImportCorrectsATTL(t, true)
}

func TestCutoverWaitsForTheActivationIfAKeyWouldExpireEarly(t *testing.T) {
	checkImportCorrectsATTL(t, false)
}

func checkImportCorrectsATTL(t *testing.T, activatesBeforeCutover bool) {
	current, endpoint, ctx := harness.BuildKshard(t), harness.StartEtcd(t), harness.NewContext(t)
	f := startCluster(t, buildRelease(t, "v0.4.0"))
	f.installProgram(current)
	f.Restart(t)
	source := harness.NewClient(t, []string{endpoint})
	lease, err := source.Grant(ctx, 600)
	require.NoError(t, err)
	_, err = source.Put(ctx, "/registry/events/default/event", "event", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	cutoverFile := filepath.Join(t.TempDir(), "cutover")
	importer := harness.StartProcess(t, filepath.Join(t.TempDir(), "import.log"), current, "import", "--endpoints", strings.Join(f.Endpoints, ","),
		"--source-endpoints", endpoint, "--cutover-file", cutoverFile, "--quiet-period=1s")
	require.Eventually(t, func() bool { return strings.Contains(importer.ReadLog(t), "ready for the cut-over") }, time.Minute, 100*time.Millisecond)
	if activatesBeforeCutover {
		f.RequireSubcommand(t, "finish-upgrade")
	}
	time.Sleep(3 * time.Second) // The keep-alive must extend the lease by more than etcd's rounding.
	_, err = source.KeepAliveOnce(ctx, lease.ID)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cutoverFile, nil, 0o600))
	if !activatesBeforeCutover {
		require.Eventually(t, func() bool { return strings.Contains(importer.ReadLog(t), "kshard finish-upgrade") }, time.Minute, 100*time.Millisecond)
		f.RequireSubcommand(t, "finish-upgrade")
	}
	require.Zero(t, importer.WaitForExit(t), importer.ReadLog(t))
}

func TestImportIntoPreviousReleaseAcceptsNoEarlyDeadline(t *testing.T) {
	current, endpoint, ctx := harness.BuildKshard(t), harness.StartEtcd(t), t.Context()
	f := startCluster(t, buildRelease(t, "v0.4.0"))
	source := harness.NewClient(t, []string{endpoint})
	lease, err := source.Grant(ctx, 600)
	require.NoError(t, err)
	_, err = source.Put(ctx, "/registry/events/default/event", "event", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	cutoverFile := filepath.Join(t.TempDir(), "cutover")
	startImport := func() *harness.Process {
		return harness.StartProcess(t, filepath.Join(t.TempDir(), "import.log"), current, "import", "--endpoints", strings.Join(f.Endpoints, ","),
			"--source-endpoints", endpoint, "--cutover-file", cutoverFile, "--quiet-period=1s")
	}
	importer := startImport()
	waitForOutput := func(text string) {
		require.Eventually(t, func() bool { return strings.Contains(importer.ReadLog(t), text) }, time.Minute, 100*time.Millisecond, text)
	}
	waitForOutput("ready for the cut-over")
	time.Sleep(4 * time.Second) // The keep-alive must extend the lease by more than etcd's rounding and the import's tolerance.
	_, err = source.KeepAliveOnce(ctx, lease.ID)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cutoverFile, nil, 0o600))
	waitForOutput("would expire before its lease")
	require.Contains(t, importer.ReadLog(t), "kshard import --abort")

	importer.Kill()
	require.NoError(t, os.Remove(cutoverFile))
	importer = startImport()
	waitForOutput("ready for the cut-over")
	require.NoError(t, os.WriteFile(cutoverFile, nil, 0o600))
	require.Zero(t, importer.WaitForExit(t), importer.ReadLog(t))
}
