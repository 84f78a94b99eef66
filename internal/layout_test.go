package internal

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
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

// listedPackage holds the fields of `go list -json` that the tests need.
type listedPackage struct {
	ImportPath, Dir, Doc                   string
	Imports, Deps, GoFiles, IgnoredGoFiles []string
}

// listPackages returns the packages by their paths under internal/.
func listPackages(t *testing.T) map[string]listedPackage {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-json=ImportPath,Dir,Doc,Imports,Deps,GoFiles,IgnoredGoFiles", "./...").Output()
	require.NoError(t, err)
	packages := map[string]listedPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		require.NoError(t, decoder.Decode(&listed))
		// The cache of test results notices only the files that the test itself reads.
		_, err := os.ReadDir(listed.Dir)
		require.NoError(t, err)
		packages[strings.TrimPrefix(listed.ImportPath, internalPrefix)] = listed
	}
	return packages
}

func TestDirectoriesImportOnlyWhatTheirRoleAllows(t *testing.T) {
	checkedCount := 0
	for importer, listed := range listPackages(t) {
		for _, path := range listed.Imports {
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

// layers lists packages of one directory, each of which may depend only on those before it.
var layers = [][]string{
	{"raftgroup/raftstore", "raftgroup/snapshot", "raftgroup/integrity", "raftgroup/catchup", "raftgroup/latency", "raftgroup/membership", "raftgroup/rollback", "raftgroup", "raftgroup/rafthost"},
	{
		"coordinator/catalog/catalogstate", "coordinator/catalog", "coordinator/controller/balancer", "coordinator/controller/placement",
		"coordinator/controller/monitor", "coordinator/controller/clusterstatus", "coordinator/controller",
	},
	{"storage/mvcc/versioncache", "storage/mvcc"},
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	packages := listPackages(t)
	for _, ordered := range layers {
		for index, layer := range ordered {
			require.Contains(t, packages, layer)
			for _, higher := range ordered[index+1:] {
				assert.NotContains(t, packages[layer].Deps, internalPrefix+higher, "dependencies of %s", layer)
			}
		}
	}
}

// maxPackageLineCount bounds the source of a package, without its tests.
const maxPackageLineCount = 4000

// singleJobLimits holds the limits of the larger packages. The comment of each says which one job it has.
var singleJobLimits = map[string]int{"gateway/watch": 5500, "replica": 7500, "simulation": 7000, "storage/mvcc": 5500}

func TestOnlyPackagesWithOneJobAreLarge(t *testing.T) {
	for path, listed := range listPackages(t) {
		lineCount := 0
		for _, name := range slices.Concat(listed.GoFiles, listed.IgnoredGoFiles) {
			source, err := os.ReadFile(filepath.Join(listed.Dir, name))
			require.NoError(t, err)
			if !strings.HasSuffix(name, "_test.go") {
				lineCount += bytes.Count(source, []byte("\n"))
			}
		}
		if limit, hasOneJob := singleJobLimits[path]; hasOneJob {
			assert.LessOrEqual(t, lineCount, limit, "lines of source in %s", path)
			assert.Greater(t, lineCount, maxPackageLineCount, "%s needs no entry in singleJobLimits", path)
			assert.Contains(t, listed.Doc, "has one job", "the first sentence of the comment of %s", path)
		} else {
			assert.LessOrEqual(t, lineCount, maxPackageLineCount, "lines of source in %s; split it by its jobs", path)
		}
	}
}
