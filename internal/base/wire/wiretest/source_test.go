package wiretest

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryPackageWithACoderHasGoldenFiles(t *testing.T) {
	directories := map[string]bool{}
	require.NoError(t, filepath.WalkDir("../../..", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".go" {
			directories[filepath.Dir(path)] = true
		}
		return err
	}))
	packageCount := 0
	for directory := range directories {
		if _, typeNames := listCoders(t, directory); len(typeNames) > 0 {
			packageCount++
			assert.DirExists(t, filepath.Join(directory, goldenDirectory), "call CheckFormats for %v", typeNames)
		}
	}
	require.Greater(t, packageCount, 1)
}
