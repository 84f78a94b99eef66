package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestPreviousReleaseStartsAfterACatalogRecovery(t *testing.T) {
	current, directory := harness.BuildKshard(t), t.TempDir()
	f := startCluster(t, buildRelease(t, previousRelease))
	f.writeObjects("before the recovery")
	expected, _ := f.listObjects()
	nodes := slices.DeleteFunc(f.GetStatus(t).Nodes, func(node harness.Node) bool { return slices.Equal(node.Roles, []string{harness.RoleGateway}) })
	f.Crash(t)

	clusterFile, planPath := nodes[0].Command[slices.Index(nodes[0].Command, "--cluster-file")+1], filepath.Join(directory, "plan")
	runOnDisk := func(node harness.Node, step ...string) string {
		flags := []string{"--cluster-file", clusterFile, "--id", fmt.Sprint(node.ID), "--data-dir", node.DataDirectory}
		return harness.RequireCommand(t, current, slices.Concat([]string{"recover", "catalog"}, step, flags)...)
	}
	arguments := []string{"recover", "catalog", "plan", "--cluster-file", clusterFile, "--output", planPath}
	for _, node := range nodes {
		path := filepath.Join(directory, fmt.Sprint(node.ID))
		require.NoError(t, os.WriteFile(path, []byte(runOnDisk(node, "inspect")), 0o600))
		arguments = append(arguments, path)
	}
	_, err := harness.RunCommand(t.Context(), current, arguments...)
	require.ErrorContains(t, err, "--confirm")
	harness.RequireCommand(t, current, append(arguments, "--confirm", regexp.MustCompile(`--confirm ([0-9a-f]+)`).FindStringSubmatch(err.Error())[1])...)
	for _, node := range nodes {
		runOnDisk(node, "apply", planPath)
	}

	f.Start(t)
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)
	require.Equal(t, previousVersion, f.getStatus().FormatVersion)
	f.writeObjects("after the recovery")
}
