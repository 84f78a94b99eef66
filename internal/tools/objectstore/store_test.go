package objectstore

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenRefusesInvalidLocations(t *testing.T) {
	for location, expected := range map[string]string{
		"":                                   "is empty",
		"gs://bucket/key":                    "only s3 and file",
		"file://relative/path":               "file:///ABSOLUTE/PATH",
		"file:///path#fragment":              "has a fragment",
		"s3://user:password@bucket/key":      "contains credentials",
		"s3:///key":                          "Bucket name cannot be empty",
		"s3://bucket/key?endpont=x":          "unknown parameter",
		"s3://bucket/key?endpoint=127.0.0.1": "must have the form",
		"s3://bucket/key?credentials=other":  "must be environment, file or iam",
	} {
		_, err := Open(location)
		require.ErrorContains(t, err, expected, location)
		require.NotContains(t, err.Error(), "password")
	}
	t.Setenv(secretKeyVariable, "")
	_, err := Open("s3://bucket/key?endpoint=http://127.0.0.1:1")
	require.ErrorContains(t, err, "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
}

func TestDirectoryCreatesAnObjectOnce(t *testing.T) {
	root := filepath.Join(t.TempDir(), "store")
	store, err := Open("file://" + root)
	require.NoError(t, err)
	var successCount atomic.Int32
	var writers sync.WaitGroup
	for index := range 8 {
		writers.Go(func() {
			if err := store.CreateObject(t.Context(), "log/2", []byte{byte(index)}); err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorIs(t, err, fs.ErrExist)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, successCount.Load())

	abandonedPath := filepath.Join(root, "log", ".4-partial-1")
	require.NoError(t, os.WriteFile(abandonedPath, []byte("data"), 0o600))
	for _, name := range []string{"log/3", "log/1"} {
		require.NoError(t, store.CreateObject(t.Context(), name, nil))
	}
	require.NoError(t, store.DeleteObjects(t.Context(), "log", []string{"3", "absent"}))
	names, err := store.ListObjects(t.Context(), "log", "")
	require.NoError(t, err)
	require.Equal(t, []string{"1", "2"}, names)
	require.NoError(t, store.DeletePartialObjects(t.Context(), "log"))
	require.NoFileExists(t, abandonedPath)
}

func TestDownloadContinuesAfterABrokenConnection(t *testing.T) {
	content := []byte(strings.Repeat("0123456789", 1000))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"tag"`)
		if request.Header.Get("Range") != "" {
			http.ServeContent(response, request, "", time.Now(), bytes.NewReader(content))
			return
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = response.Write(content[:4321])
	}))
	defer server.Close()
	store, err := Open("s3://bucket/key?region=test&endpoint=" + server.URL)
	require.NoError(t, err)
	object, err := store.OpenObject(t.Context(), "")
	require.NoError(t, err)
	actual, err := io.ReadAll(object)
	require.NoError(t, err)
	require.Equal(t, content, actual)
	require.NoError(t, object.Close())
}
