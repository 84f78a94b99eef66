package encryption

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func generateIdentity(t *testing.T) string {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	return identity.String() + "\n"
}

func TestCurrentKeyIsTheLastValidContentOfTheFile(t *testing.T) {
	path, former := filepath.Join(t.TempDir(), "key"), generateIdentity(t)
	require.NoError(t, os.WriteFile(path, []byte(former), 0o600))
	loaded, err := LoadKey(path)
	require.NoError(t, err)
	require.Same(t, loaded, loaded.GetCurrent())
	var encrypted bytes.Buffer
	require.NoError(t, loaded.Encrypt(&encrypted, func(io.Writer) error { return nil }))

	require.NoError(t, os.WriteFile(path, []byte(generateIdentity(t)+former), 0o600))
	rotated := loaded.GetCurrent()
	_, err = rotated.Decrypt(bytes.NewReader(encrypted.Bytes()))
	require.NoError(t, err)
	_, err = rotated.GetFirst().Decrypt(bytes.NewReader(encrypted.Bytes()))
	require.ErrorIs(t, err, ErrKeyMismatch)

	require.NoError(t, os.Truncate(path, 0))
	current, err := loaded.Reload()
	require.Error(t, err)
	require.Same(t, rotated, current)
}

func TestKeyFromAPipeIsReadOnce(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { _ = reader.Close() }()
	_, err = writer.WriteString(generateIdentity(t))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	loaded, err := LoadKey(fmt.Sprint("/dev/fd/", reader.Fd()))
	require.NoError(t, err)
	current, err := loaded.Reload()
	require.NoError(t, err)
	require.Same(t, loaded, current)
}
