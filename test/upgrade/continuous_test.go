package upgrade

import (
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// startCommand runs a subcommand of program against the cluster, until its output contains readyText.
func (f *fixture) startCommand(program, readyText string, arguments ...string) *harness.Process {
	command := append([]string{program, "--endpoints", strings.Join(f.Endpoints, ",")}, arguments...)
	process := harness.LaunchProcess(f.t, filepath.Join(f.t.TempDir(), "command.log"), command)
	process.WaitUntil(f.t, "the command prints "+readyText, func() error {
		if log := process.ReadLog(f.t); !strings.Contains(log, readyText) {
			return errors.New(log)
		}
		return nil
	})
	return process
}

// waitUntilRestorable waits until the continuous backup at location has all acknowledged writes.
func (f *fixture) waitUntilRestorable(location string) {
	marker, err := harness.NewClient(f.t, f.Endpoints).Put(harness.NewContext(f.t), "/registry/markers/last", "")
	require.NoError(f.t, err)
	harness.WaitUntil(f.t, "the last write is restorable", func() error {
		_, err := f.RunSubcommand(f.t.Context(), "restore", location, "--verify-only", "--revision", strconv.FormatInt(marker.Header.Revision, 10))
		return err
	})
}

func TestContinuousBackupAndStandbyOfTheLastReleaseContinue(t *testing.T) {
	previous, current := buildRelease(t, "v0.6.0"), harness.BuildKshard(t)
	source, standby, location := startCluster(t, previous), startCluster(t, previous), filepath.Join(t.TempDir(), "archive")
	source.writeObjects("base")
	writer := source.startCommand(previous, "saved a base", "backup", location, "--continuous")
	follower := standby.startCommand(previous, "ready for the promotion", "restore", location, "--follow")
	source.writeObjects("segment")
	source.waitUntilRestorable(location)
	expectedBefore, revisionBefore := source.listObjects()
	writer.Kill()
	follower.Kill()
	for _, f := range []*fixture{source, standby} {
		f.Crash(t)
		f.installProgram(current)
		f.Start(t)
	}
	requireRestore := func(expected string, flags ...string) {
		restored := startCluster(t, current)
		restored.RequireSubcommand(t, append([]string{"restore", location}, flags...)...)
		actual, _ := restored.listObjects()
		require.Equal(t, expected, actual)
		restored.Stop(t)
	}
	requireRestore(expectedBefore)

	source.writeObjects("without a backup")
	writer = source.startCommand(current, "", "backup", location, "--continuous")
	source.waitUntilRestorable(location)
	source.RequireSubcommand(t, "finish-upgrade")
	source.writeObjects("upgraded")
	expected, _ := source.listObjects()
	writer.Stop(t)
	require.NotContains(t, writer.ReadLog(t), "saved a base", "the log must continue without a gap")
	requireRestore(expected)
	requireRestore(expectedBefore, "--revision", strconv.FormatInt(revisionBefore, 10))
	standby.RequireSubcommand(t, "restore", location, "--promote")
	actual, _ := standby.listObjects()
	require.Equal(t, expected, actual)
}
