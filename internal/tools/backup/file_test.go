package backup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

func collectKeys(source paging.Pages) (keys string, err error) {
	for page, err := range source {
		if err != nil {
			return keys, err
		}
		for _, object := range page {
			keys += object.Key
		}
	}
	return keys, nil
}

func TestInterleavedPagesHoldEveryObjectOnce(t *testing.T) {
	var content bytes.Buffer
	writer, err := NewWriter(&content, Manifest{Revision: 1, Ceiling: 1})
	require.NoError(t, err)
	blockValue := make([]byte, 1+targetBlockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(blockValue[1:])
	for key := 'a'; key <= 'k'; key++ {
		require.NoError(t, writer.AddObject(domain.KeyValue{Key: fmt.Sprintf("%c", key), Value: blockValue, CreateRevision: 1, ModRevision: 1, Version: 1}))
	}
	require.NoError(t, writer.Finish())
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	file, err := OpenFile(path, nil)
	require.NoError(t, err)
	defer file.Close()

	for range 2 {
		keys, err := collectKeys(file.ReadPages(paging.StoredValues))
		require.NoError(t, err)
		require.Equal(t, "abcdefghijk", keys)
	}
	keys, err := collectKeys(interleavePages(file))
	require.NoError(t, err)
	require.Equal(t, "acegikbdfhj", keys)

	content.Bytes()[content.Len()/2] ^= 1
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	_, err = collectKeys(interleavePages(file))
	require.ErrorIs(t, err, ErrDamaged, "a change after the first pass")
}

func interleavePages(file *File) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for _, position := range file.InterleavePositions(8) {
			if !yield(file.RereadPage(position, paging.StoredValues)) {
				return
			}
		}
	}
}
