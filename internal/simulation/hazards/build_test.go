package hazards

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation"
)

const hazardVariable = "KSHARD_PLANTED_HAZARD"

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
func buildSimulator(t *testing.T) string { return buildProgram(t, "../../../cmd/kshard-sim", "build") }

func buildProgram(t *testing.T, packagePath string, goArguments ...string) string {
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
	output, err := exec.CommandContext(t.Context(), "go", append(goArguments, "-overlay", overlayPath, "-o", program, packagePath)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func TestSubstitutionsCompile(t *testing.T) {
	var names []string
	for _, planted := range hazards {
		require.NotContains(t, names, planted.name)
		require.Contains(t, append(simulation.ListFaults(), ""), planted.fault, "the fault of hazard %s", planted.name)
		names = append(names, planted.name)
	}
	buildSimulator(t)
}
