package process

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBootRecordOutlastsAProcessButNotABoot(t *testing.T) {
	directory := t.TempDir()
	idPath := filepath.Join(directory, "boot_id")
	openRecord := func(bootID string) *bootRecord {
		require.NoError(t, os.WriteFile(idPath, []byte(bootID+"\n"), 0o600))
		record, err := openBootRecord(directory, idPath)
		require.NoError(t, err)
		t.Cleanup(record.closeFile)
		return record
	}
	first := openRecord("first")
	require.NoError(t, first.WriteSequence(1, 7))
	require.NoError(t, first.WriteSequence(1, 8))
	require.NoError(t, first.WriteSequence(2, 3))
	require.EqualValues(t, 8, openRecord("first").ReadSequence(1))
	require.EqualValues(t, 3, openRecord("first").ReadSequence(2))
	second := openRecord("second")
	require.Zero(t, second.ReadSequence(1))

	require.NoError(t, os.Remove(second.directory))
	require.NoError(t, second.WriteSequence(1, 9), "a record that cannot be created must not stop the node")
	require.NoError(t, os.Symlink(first.directory, second.directory))
	_, err := openBootRecord(directory, idPath)
	require.ErrorContains(t, err, "is not a directory")
}
