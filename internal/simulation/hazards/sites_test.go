package hazards

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation"
)

var sitePattern = regexp.MustCompile(`failpoint\.IsEnabled\((.*?)\)`)

// findSites returns the path of one source file for the name of each failpoint under internal/.
func findSites(t *testing.T) map[string]string {
	pathByName := map[string]string{}
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range sitePattern.FindAllSubmatch(source, -1) {
			name, err := strconv.Unquote(string(match[1]))
			require.NoError(t, err, "%s: the argument of %s must be a string literal", path, match[0])
			pathByName[name] = path
		}
		return err
	}))
	return pathByName
}

func TestTableMatchesSites(t *testing.T) {
	pathByName, isListed := findSites(t), map[string]bool{}
	for _, planted := range hazards {
		assert.False(t, isListed[planted.name], "hazard %s is listed twice", planted.name)
		isListed[planted.name] = true
		assert.NotEmpty(t, pathByName[planted.name], "hazard %s has no failpoint", planted.name)
		assert.True(t, planted.prerequisite == "" || pathByName[planted.prerequisite] != "", "the prerequisite of hazard %s has no failpoint", planted.name)
		assert.Contains(t, append(simulation.ListFaults(), ""), planted.fault, "the fault of hazard %s", planted.name)
	}
	for name, path := range pathByName {
		assert.True(t, isListed[name], "failpoint %s in %s has no row in table_test.go", name, path)
	}
}
