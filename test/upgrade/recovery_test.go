package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/test/harness"
)

// recoverCatalog runs the offline steps on the stopped nodes with the current program.
func recoverCatalog(t *testing.T, nodes []harness.Node, planFlags ...string) {
	recoverCatalogWithProgram(t, harness.BuildKshard(t), nodes, planFlags...)
}

func recoverCatalogWithProgram(t *testing.T, program string, nodes []harness.Node, planFlags ...string) {
	directory := t.TempDir()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node harness.Node) bool { return slices.Equal(node.Roles, []string{harness.RoleGateway}) })
	clusterFile, planPath := nodes[0].Command[slices.Index(nodes[0].Command, "--cluster-file")+1], filepath.Join(directory, "plan")
	runOnDisk := func(node harness.Node, step ...string) string {
		flags := []string{"--cluster-file", clusterFile, "--id", fmt.Sprint(node.ID), "--data-dir", node.DataDirectory}
		return harness.RequireCommand(t, program, slices.Concat([]string{"recover", "catalog"}, step, flags)...)
	}
	arguments := append([]string{"recover", "catalog", "plan", "--cluster-file", clusterFile, "--output", planPath}, planFlags...)
	for _, node := range nodes {
		path := filepath.Join(directory, fmt.Sprint(node.ID))
		require.NoError(t, os.WriteFile(path, []byte(runOnDisk(node, "inspect")), 0o600))
		arguments = append(arguments, path)
	}
	_, err := harness.RunCommand(t.Context(), program, arguments...)
	require.ErrorContains(t, err, "--confirm")
	harness.RequireCommand(t, program, append(arguments, "--confirm", regexp.MustCompile(`--confirm ([0-9a-f]+)`).FindStringSubmatch(err.Error())[1])...)
	for _, node := range nodes {
		runOnDisk(node, "apply", planPath)
	}
}

// v0.5.0 would open the first epoch without the floor that a plan without --min-revision needs, and its catalog would diverge.
func TestPreviousReleaseStartsAfterACatalogRecoveryOnlyWithAMinimumRevision(t *testing.T) {
	f := startCluster(t, buildRelease(t, previousRelease))
	f.writeObjects("before the recovery")
	expected, revision := f.listObjects()
	status := f.GetStatus(t)
	f.Crash(t)

	recoverCatalog(t, status.Nodes)
	for _, node := range status.GetNodesWithRole(harness.RoleCoordinator) {
		require.ErrorContains(t, f.runNodeUntilExit(node), "format version is 6")
	}

	recoverCatalog(t, status.Nodes, "--min-revision", fmt.Sprint(revision))
	f.Start(t)
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)
	require.Equal(t, previousVersion, f.getStatus().FormatVersion)
	f.writeObjects("after the recovery")
}

// v0.6.0 leaves no record that v0.5.0 would refuse.
func TestKnownIssueRecoveryByV060LetsV050OpenTheFirstEpoch(t *testing.T) {
	f := startCluster(t, buildRelease(t, previousRelease))
	f.writeObjects("before the recovery")
	status := f.GetStatus(t)
	f.Crash(t)
	recoverCatalogWithProgram(t, buildRelease(t, "v0.6.0"), status.Nodes)
	f.Start(t)
	var violation error
	if _, revision := f.listObjects(); revision > 0 {
		violation = errors.New("v0.5.0 serves the recovered cluster without the rule for its floor")
	}
	knownissue.ExpectFailure(t, violation, "without the rule")
}
