package atomicfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteRemovesOnlyTheTemporaryFilesOfKilledWriters(t *testing.T) {
	t.Chdir(t.TempDir())
	const abandonedName = ".target-partial-123"
	otherNames := []string{".other-partial-123", ".target-partial-notes", ".target-123"}
	for _, name := range append(otherNames, abandonedName) {
		require.NoError(t, os.WriteFile(name, []byte("data"), 0o600))
	}
	require.NoError(t, WriteStream("target", func() error { return Write("target", []byte("concurrent")) }, func(output io.Writer) error {
		_, err := io.WriteString(output, "last")
		return err
	}))
	content, err := os.ReadFile("target")
	require.NoError(t, err)
	require.Equal(t, "last", string(content))
	names, err := filepath.Glob("*")
	require.NoError(t, err)
	require.ElementsMatch(t, append(otherNames, "target"), names)
}
