//go:build !race

package coverage

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internalPath = "github.com/rovana-cloud/kshard/internal/"

var (
	seedCount = flag.Int("seeds", 300, "the number of seeds")

	// The patterns match the lines of `go tool covdata percent` and `go tool covdata func`.
	packagePattern  = regexp.MustCompile(internalPath + `(\S+)\s+coverage: (\S+)`)
	functionPattern = regexp.MustCompile(`(\w+)/\w+\.go:\d+:\s+(?:\S+\.)?(\w+)\s+(\S+)%`)
)

// checkedPackages must reach minPercentage. Only operator commands run them, so the usual workload does not.
var checkedPackages = []string{"gateway/ingest", "tools/recovery"}

const minPercentage = 84.0

// requiredFunctions holds, for each mechanism, a function that runs only if the mechanism has acted.
var requiredFunctions = map[string]string{
	"sequencer relays":                  "sequencer.handleRelayRequest",
	"list segments":                     "gateway.consumeSegment",
	"prefetching of pages":              "gateway.findPageStart",
	"shortage of list memory":           "gateway.reclaimMemory",
	"admission queue of point requests": "shardclient.pushOperation",
	"backlog of point requests":         "flowcontrol.getNewestIndex",
	"feed shedding":                     "replica.selectFeedToShed",
	"balancing of spans":                "balancer.visitPieces",
	"replica moves":                     "controller.startReplicaMove",
	"evacuation of slow nodes":          "placement.PlanEvacuation",
	"updates in the disk reserve":       "replica.enqueueUnlessGrowing",
	"balancing of leaders":              "placement.PlanTransfers",
	"leaders load first":                "replica.handleLoadNotice",
}

func runCommand(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestSeedsReachMechanismsOfLargeClusters(t *testing.T) {
	program, counterDirectory := filepath.Join(t.TempDir(), "kshard-sim"), t.TempDir()
	runCommand(t, "go", "build", "-cover", "-o", program, "../../../cmd/kshard-sim")
	t.Setenv("GOCOVERDIR", counterDirectory)
	runCommand(t, program, "run", "--seeds", fmt.Sprint(*seedCount))
	// A recovery may lose writes, which the checks of kshard-sim forbid, so those scenarios are tests.
	// So are those of the continuous backup.
	const scenarios = "LostMajority|RestoredObjects|DecidedByACatalogRecovery|OperationsOfAPartialBackup|ChangesHave|ChangesMark|OfAStandby|OfABase"
	runCommand(t, "go", "test", "-count=1", "-coverpkg", internalPath+"...", "-run", scenarios, "..", "-args", "-test.gocoverdir", counterDirectory)

	for _, match := range packagePattern.FindAllStringSubmatch(runCommand(t, "go", "tool", "covdata", "percent", "-i", counterDirectory), -1) {
		if !strings.HasPrefix(match[1], "bench") && !strings.HasPrefix(match[1], "simulation") {
			t.Logf("%-22s %6s of statements", match[1], match[2])
		}
		if slices.Contains(checkedPackages, match[1]) {
			percentage, err := strconv.ParseFloat(strings.TrimSuffix(match[2], "%"), 64)
			require.NoError(t, err)
			assert.GreaterOrEqual(t, percentage, minPercentage, "statement coverage of package %s", match[1])
		}
	}
	isReached := map[string]bool{}
	for _, match := range functionPattern.FindAllStringSubmatch(runCommand(t, "go", "tool", "covdata", "func", "-i", counterDirectory), -1) {
		isReached[match[1]+"."+match[2]] = match[3] != "0.0"
	}
	for mechanism, function := range requiredFunctions {
		assert.True(t, isReached[function], "%s: function %s does not exist, or none of %d seeds runs it", mechanism, function, *seedCount)
	}
}
