//go:build !race

package hazards

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/simulation"
)

// Most hazards fail one of their first seeds, so the cores run different hazards, with initialWorkerCount
// workers each. A hazard that passes initialSeedCount seeds gets all cores.
const initialWorkerCount, initialSeedCount = 2, 40

var (
	maxSeedCount  = flag.Int("seeds", 5000, "the number of seeds within which each hazard must be caught")
	failureCount  = flag.Int("failures", 1, "the number of failed seeds to find for each hazard; more measure its rate")
	usesAllFaults = flag.Bool("all-faults", false, "use the usual mix of faults for every hazard")

	violationPattern = regexp.MustCompile(`(?m)^seed \d+: (\S+): .*`)
	summaryPattern   = regexp.MustCompile(`(\d+) of \d+ seeds, (\d+) failed.*\n(Error: .*\n)?$`)
)

func (h hazard) formatEnvironmentEntry() string {
	return failpoint.EnvironmentVariable + "=" + h.name + "," + h.prerequisite
}

// buildProgram returns the path of a binary of packagePath that contains every failpoint.
func buildProgram(t *testing.T, packagePath string, goArguments ...string) string {
	program := filepath.Join(t.TempDir(), "kshard-sim")
	output, err := exec.CommandContext(t.Context(), "go", append(goArguments, "-tags", "failpoints", "-o", program, packagePath)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func runSimulator(t *testing.T, program string, planted hazard, seedCount, workerCount int) (string, error) {
	command := exec.CommandContext(t.Context(), program, "run", "--seeds", fmt.Sprint(seedCount), "--max-failures", fmt.Sprint(*failureCount))
	if !*usesAllFaults {
		command.Args = append(command.Args, "--fault", planted.fault)
	}
	command.Env = append(os.Environ(), planted.formatEnvironmentEntry(), fmt.Sprint("GOMAXPROCS=", workerCount))
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestSimulationCatchesHazards(t *testing.T) {
	program := buildProgram(t, "../../../cmd/kshard-sim", "build")
	output, err := runSimulator(t, program, hazard{}, 20, runtime.GOMAXPROCS(0))
	require.NoError(t, err, "the simulation fails without a hazard:\n%s", output)
	for _, planted := range hazards {
		if planted.test != "" {
			continue
		}
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			output, _ := runSimulator(t, program, planted, min(initialSeedCount, *maxSeedCount), initialWorkerCount)
			if *failureCount > 1 || !violationPattern.MatchString(output) {
				output, _ = runSimulator(t, program, planted, *maxSeedCount, runtime.GOMAXPROCS(0))
			}
			violation, summary := violationPattern.FindStringSubmatch(output), summaryPattern.FindStringSubmatch(output)
			require.NotNil(t, violation, "not caught:\n%s", output)
			require.NotNil(t, summary, output)
			// A failpoint that merely breaks the program proves nothing about the checks.
			require.NotContains(t, []string{simulation.RulePanic, simulation.RuleTraffic}, violation[1], output)
			t.Logf("%s of %s seeds failed; %.200s", summary[2], summary[1], violation[0])
		})
	}
}

func TestScenariosCatchHazards(t *testing.T) {
	program := buildProgram(t, "..", "test", "-c", "-vet=off")
	for _, planted := range hazards {
		if planted.test == "" {
			continue
		}
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= initialSeedCount; seed += 2 {
				command := exec.CommandContext(t.Context(), program, "-test.run", fmt.Sprintf("^%s$/^%d$", planted.test, seed))
				command.Env = append(os.Environ(), planted.formatEnvironmentEntry())
				output, err := command.CombinedOutput()
				// A hazard can stall a seed before its check. That is no catch, so a later seed must show the violation.
				if err != nil && !strings.Contains(string(output), fmt.Sprintf("seed %d: liveness: ", seed)) {
					require.Regexp(t, "(recovery|"+simulation.RuleHarmfulMove+"): ", string(output))
					t.Logf("seed %d failed", seed)
					return
				}
			}
			t.Fatal("not caught")
		})
	}
}
