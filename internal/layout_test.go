package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/rovana-cloud/kshard/internal/"

const pebblePath = "github.com/cockroachdb/pebble/v2"

// allowedImports lists, for each directory, the directories and packages that it may import besides itself.
var allowedImports = map[string][]string{
	"base":        {},
	"net":         {"base"},
	"storage":     {"base"},
	"sequencer":   {"base", "net"},
	"witness":     {"base"},
	"raftgroup":   {"base", "net", "storage", "witness"},
	"gateway":     {"base", "net", "sequencer", "coordinator/catalog", "coordinator/catalog/catalogstate"},
	"replica":     {"base", "net", "sequencer", "storage", "witness", "raftgroup"},
	"coordinator": {"base", "net", "sequencer", "storage", "witness", "raftgroup"},
	"server":      {"base", "net", "sequencer", "storage", "witness", "raftgroup", "gateway", "replica", "coordinator"},
	"tools":       {"base", "storage", "witness", "raftgroup", "gateway/ingest", "replica", "coordinator", "server"},
	"simulation":  {"base", "net", "sequencer", "storage", "witness", "raftgroup", "gateway", "replica", "coordinator", "server", "tools", "bench/checker"},
	// The history checker shares no code with the system that it checks. Its client shares only system calls.
	"bench": {"net/poller"},
}

func getDirectory(packagePath string) string {
	directory, _, _ := strings.Cut(packagePath, "/")
	return directory
}

func TestDirectoriesImportOnlyWhatTheirRoleAllows(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	require.NoError(t, err)
	checkedCount := 0
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer := strings.TrimPrefix(paths[0], internalPrefix)
		for _, path := range paths[1:] {
			// Pebble's interface of a file system is also that of the node and the simulation.
			if strings.HasPrefix(path, pebblePath) && !strings.HasPrefix(path, pebblePath+"/vfs") {
				assert.Contains(t, []string{"storage", "simulation"}, getDirectory(importer), "%s imports %s", importer, path)
			}
			imported, isInternal := strings.CutPrefix(path, internalPrefix)
			if !isInternal || strings.HasSuffix(importer, "test") || getDirectory(imported) == getDirectory(importer) {
				continue
			}
			allowed := allowedImports[getDirectory(importer)]
			assert.True(t, slices.Contains(allowed, imported) || slices.Contains(allowed, getDirectory(imported)), "%s imports %s", importer, imported)
			checkedCount++
		}
	}
	require.NotZero(t, checkedCount)
}

func TestRaftPackagesImportOnlyLowerLayers(t *testing.T) {
	layers := []string{"raftgroup/raftstore", "raftgroup/snapshot", "raftgroup/integrity", "raftgroup/membership", "raftgroup/rollback", "raftgroup", "raftgroup/rafthost"}
	for index, layer := range layers {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./"+layer).Output()
		require.NoError(t, err)
		for _, higher := range layers[index+1:] {
			assert.NotContains(t, strings.Fields(string(output)), internalPrefix+higher, "dependencies of %s", layer)
		}
	}
}
