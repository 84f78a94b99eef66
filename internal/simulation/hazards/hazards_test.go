//go:build !race

package hazards

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation"
)

const hazardVariable = "KSHARD_PLANTED_HAZARD"

var (
	maxSeedCount  = flag.Int("seeds", 5000, "the number of seeds within which each hazard must be caught")
	failureCount  = flag.Int("failures", 1, "the number of failed seeds to find for each hazard; more measure its rate")
	usesAllFaults = flag.Bool("all-faults", false, "use the usual mix of faults for every hazard")

	violationPattern = regexp.MustCompile(`(?m)^seed \d+: (\S+): .*`)
	summaryPattern   = regexp.MustCompile(`(\d+) of \d+ seeds, (\d+) failed.*\n(Error: .*\n)?$`)
)

// applySubstitutions returns the contents of the changed and the added files, by absolute path.
func applySubstitutions(t *testing.T, internalDirectory string) map[string]string {
	contents := map[string]string{}
	for _, planted := range hazards {
		for _, change := range planted.substitutions {
			path := filepath.Join(internalDirectory, change.path)
			if _, isLoaded := contents[path]; !isLoaded {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				contents[path] = string(data)
			}
			require.Equal(t, 1, strings.Count(contents[path], change.old),
				"hazard %s: %s must contain %q once; adapt the substitution to the changed source", planted.name, change.path, change.old)
			replacer := strings.NewReplacer("OLD", change.old, "PLANTED", fmt.Sprintf("(plantedHazard == %q)", planted.name))
			contents[path] = strings.Replace(contents[path], change.old, replacer.Replace(change.replacement), 1)
			contents[filepath.Join(filepath.Dir(path), "planted.go")] = fmt.Sprintf(
				"package %s\n\nimport \"os\"\n\nvar plantedHazard = os.Getenv(%q)\n", filepath.Base(filepath.Dir(path)), hazardVariable)
		}
	}
	return contents
}

// buildSimulator returns the path of a kshard-sim that contains every hazard.
func buildSimulator(t *testing.T) string {
	internalDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	directory, replacements := t.TempDir(), map[string]string{}
	for path, content := range applySubstitutions(t, internalDirectory) {
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, program := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "kshard-sim")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", program, "../../../cmd/kshard-sim").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func runSimulator(t *testing.T, program, hazardName string, seedCount int) (string, error) {
	command := exec.CommandContext(t.Context(), program, "run", "--seeds", fmt.Sprint(seedCount), "--max-failures", fmt.Sprint(*failureCount))
	if !*usesAllFaults {
		command.Args = append(command.Args, "--fault", revealingFaults[hazardName])
	}
	command.Env = append(os.Environ(), hazardVariable+"="+hazardName)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestSimulationCatchesHazards(t *testing.T) {
	program := buildSimulator(t)
	output, err := runSimulator(t, program, "", 20)
	require.NoError(t, err, "the simulation fails without a hazard:\n%s", output)
	for _, planted := range hazards {
		t.Run(planted.name, func(t *testing.T) {
			output, _ := runSimulator(t, program, planted.name, *maxSeedCount)
			violation, summary := violationPattern.FindStringSubmatch(output), summaryPattern.FindStringSubmatch(output)
			require.NotNil(t, violation, "not caught:\n%s", output)
			require.NotNil(t, summary, output)
			// A substitution that merely breaks the program proves nothing about the checks.
			require.NotContains(t, []string{simulation.RulePanic, simulation.RuleTraffic}, violation[1], output)
			t.Logf("%s of %s seeds failed; %.200s", summary[2], summary[1], violation[0])
		})
	}
}
