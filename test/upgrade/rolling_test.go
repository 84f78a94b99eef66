package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/underload"
)

func TestRollingUpgradeUnderLoad(t *testing.T) {
	runForCompatibleReleases(t, checkRollingUpgrade)
}

func checkRollingUpgrade(t *testing.T, previous string, version codec.Version) {
	current := harness.BuildKshard(t)
	f := startCluster(t, previous)
	config := workload.NewConfig(0.005)
	config.Endpoints, config.Dataset.ObjectCount, config.Dataset.NamespaceCount = f.Endpoints, 10_000, 100
	config.APIServerCount, config.ClientsPerServer, config.WatchCount = 4, 2, 300
	config.Warmup, config.Duration, config.EventTTL = 0, 10*time.Minute, 3*time.Second
	_, err := workload.Load(t.Context(), config)
	require.NoError(t, err)

	nodes := f.GetStatus(t).Nodes
	report := underload.RunAction(t, config, func() {
		for index := range nodes {
			f.restartNode(index, current)
			if slices.Contains(nodes[index].Roles, harness.RoleStorage) {
				f.MovePrefix(t, "/registry/leases/", uint64(1+index%3))
			}
		}
		// Even after the last node, one node of each role can go back.
		for _, role := range []string{harness.RoleCoordinator, harness.RoleStorage, harness.RoleGateway} {
			index := slices.IndexFunc(nodes, func(node harness.Node) bool { return slices.Contains(node.Roles, role) })
			f.restartNode(index, previous)
			f.installProgram(current)
			status := f.getStatus()
			require.Equal(t, version, status.FormatVersion)
			require.Equal(t, version, status.Nodes[index].MaxFormatVersion)
			_, err := f.RunSubcommand(t.Context(), "finish-upgrade")
			require.ErrorContains(t, err, fmt.Sprintf("accepts format version %d at most", version))
			f.restartNode(index, current)
		}
		require.Contains(t, f.RequireSubcommand(t, "status"), "all nodes accept the next one")
		if version < codec.Version6 {
			_, err := f.RunSubcommand(t.Context(), "index", "add", "pods", "--label", "app")
			require.ErrorContains(t, err, "indexes need format version 6")
		}
		f.RequireSubcommand(t, "finish-upgrade")
		require.Equal(t, codec.MaxVersion, f.getStatus().FormatVersion)
		f.MovePrefix(t, "/registry/leases/", 1)
		f.RequireSubcommand(t, "index", "add", "pods", "--field", "spec.nodeName") // This awaits the default index.
	})
	// The watches of a gateway that stops resume on the other one.
	delete(report.Errors, "watch stream: Unavailable: the server is shutting down: reconnect to another endpoint")
	require.Empty(t, report.Errors)
	require.Zero(t, report.UnknownWriteCount)
	require.Positive(t, report.Operations[workload.Write].Rate)
	require.Positive(t, report.Watches.DeliveryRate)
	require.Zero(t, report.Watches.CanceledCount+report.Watches.ExpiredCount+report.Watches.RelistCount, "%+v", report.Watches)
}

func TestPreviousReleaseIsRefusedOnceTheNewVersionIsActive(t *testing.T) {
	runForCompatibleReleases(t, checkRefusalAfterActivation)
}

func checkRefusalAfterActivation(t *testing.T, previous string, _ codec.Version) {
	current := harness.BuildKshard(t)
	f := startCluster(t, current)
	f.writeObjects("value")
	expected, _ := f.listObjects()
	// Its commands keep working.
	harness.RequireCommand(t, previous, "backup", filepath.Join(t.TempDir(), "backup"), "--endpoints", f.Endpoints[0])
	nodes := f.GetStatus(t).Nodes
	f.Stop(t)

	f.installProgram(previous)
	for _, node := range nodes {
		if !slices.Contains(node.Roles, harness.RoleGateway) {
			require.ErrorContains(t, f.runNodeUntilExit(node), "run the kshard version that wrote it", "node %d", node.ID)
		}
	}
	f.installProgram(current)
	f.Start(t)
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)
}

func TestMaxFormatVersionPreventsTheActivation(t *testing.T) {
	previous := buildRelease(t, previousRelease)
	f := startCluster(t, previous)
	f.installProgram(harness.BuildKshard(t))
	f.Restart(t)
	node := f.GetStatus(t).Nodes[0]
	f.StopNode(t, node.ID)
	require.ErrorContains(t, f.runNodeUntilExit(node, "--max-format-version", "9"), "use 5 to 7")
	harness.StartProcess(t, filepath.Join(t.TempDir(), "node.log"), slices.Concat(node.Command, []string{"--max-format-version", fmt.Sprint(previousVersion)})...)
	f.waitForRestart(0, node.PID)
	_, err := f.RunSubcommand(t.Context(), "finish-upgrade")
	require.ErrorContains(t, err, fmt.Sprintf("accepts format version %d at most", previousVersion))
	require.Contains(t, f.RequireSubcommand(t, "status"), "the next one waits for nodes 1\n")
}

// The operator has skipped v0.3.0, or has installed it but not activated its format version.
func TestNodeRefusesAClusterInFormatVersion2AndCanGoBack(t *testing.T) {
	current := harness.BuildKshard(t)
	f := startCluster(t, buildRelease(t, "v0.2.0"))
	f.writeObjects("value")
	expected, _ := f.listObjects()
	for _, release := range []string{"v0.2.0", "v0.3.0"} {
		program := buildRelease(t, release)
		f.installProgram(program)
		f.Restart(t)
		nodes := f.GetStatus(t).Nodes
		for _, role := range []string{harness.RoleCoordinator, harness.RoleStorage, harness.RoleGateway} {
			index := slices.IndexFunc(nodes, func(node harness.Node) bool { return slices.Contains(node.Roles, role) })
			node := nodes[index]
			f.StopNode(t, node.ID)
			process := harness.LaunchProcess(t, filepath.Join(t.TempDir(), "node.log"), slices.Concat([]string{current}, node.Command[1:]))
			process.WaitUntil(t, "the node names the remedy", func() error {
				if log := process.ReadLog(t); !strings.Contains(log, "run `kshard finish-upgrade` first") {
					return fmt.Errorf("the log is %q", log)
				}
				return nil
			})
			process.SendSignal(t, syscall.SIGTERM)
			require.Zero(t, process.WaitForExit(t))
			f.StartNode(t, node.ID)
			f.waitForRestart(index, node.PID)
		}
	}
	// No disk has learned of a later version.
	f.installProgram(buildRelease(t, "v0.2.0"))
	f.Restart(t)
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)
}

func TestMixedClusterSurvivesTheKillOfAnyNode(t *testing.T) {
	runForCompatibleReleases(t, checkKillsInMixedCluster)
}

func checkKillsInMixedCluster(t *testing.T, previous string, version codec.Version) {
	programs := []string{previous, harness.BuildKshard(t)}
	f := startCluster(t, programs[0])
	for index := 1; index < len(f.GetStatus(t).Nodes); index += 2 {
		f.restartNode(index, programs[1])
	}
	for index, node := range f.GetStatus(t).Nodes {
		if !slices.Contains(node.Roles, harness.RoleGateway) {
			f.KillNode(t, node.ID)
			f.writeObjects(fmt.Sprint("without node ", node.ID))
			expected, _ := f.listObjects()
			f.installProgram(programs[index%2])
			f.StartNode(t, node.ID)
			f.waitForRestart(index, node.PID)
			actual, _ := f.listObjects()
			require.Equal(t, expected, actual)
		}
	}
	require.Equal(t, version, f.getStatus().FormatVersion)
}
