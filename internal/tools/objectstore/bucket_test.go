package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/tools/objectstore/s3test"
)

func TestMain(m *testing.M) {
	for name, value := range map[string]string{accessKeyVariable: "access", secretKeyVariable: "secret"} {
		_ = os.Setenv(name, value)
	}
	os.Exit(m.Run())
}

func openTestBucket(t *testing.T) (Store, *s3test.Server) {
	server := s3test.StartServer(t)
	store, err := Open(server.GetURL("prefix"))
	require.NoError(t, err)
	return store, server
}

func writeContent(t *testing.T, store Store, name string, checkErr error, content []byte) error {
	return store.WriteObject(t.Context(), name, func() error { return checkErr }, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

func requireContent(t *testing.T, store Store, name string, expected []byte) {
	t.Helper()
	object, err := store.OpenObject(t.Context(), name)
	require.NoError(t, err)
	actual, err := io.ReadAll(object)
	require.NoError(t, errors.Join(err, object.Close()))
	require.True(t, bytes.Equal(expected, actual), "object %q has %d bytes, expected %d", name, len(actual), len(expected))
}

func isCompletion(request *http.Request) bool {
	return request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
}

func TestListingIsCompleteAndSortedOnAnUnorderedServer(t *testing.T) {
	t.Parallel()
	store, _ := openTestBucket(t)
	var names []string
	for index := range 120 {
		names = append(names, fmt.Sprintf("%04d", index))
		require.NoError(t, store.CreateObject(t.Context(), "log/"+names[index], nil))
	}
	for startAfter, expected := range map[string][]string{"": names, "0007": names[8:], "0118": names[119:]} {
		actual, err := store.ListObjects(t.Context(), "log", startAfter)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// Open sends no request.
func TestOnlyGeneralPurposeBucketsOfAmazonHaveOrderedListings(t *testing.T) {
	for location, expected := range map[string]bool{
		"s3://bucket/key?endpoint=https://s3.amazonaws.com":                 true,
		"s3://bucket--usw2-az1--x-s3/key?endpoint=https://s3.amazonaws.com": false,
		"s3://bucket/key?endpoint=http://127.0.0.1:1":                       false,
	} {
		store, err := Open(location)
		require.NoError(t, err)
		require.Equal(t, expected, store.(*bucketStore).hasOrderedListings, location)
	}
}

func TestEachCallOutlastsTransientFailures(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	require.NoError(t, store.CreateObject(t.Context(), "log/1", nil))
	// Each call fails more often than the client library repeats it.
	var requestCount atomic.Int32
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		switch requestCount.Add(1) % 7 {
		case 0:
			serve(response, request)
		case 1, 2:
			panic(http.ErrAbortHandler)
		default:
			s3test.WriteError(response, http.StatusServiceUnavailable, "SlowDown")
		}
	})
	require.NoError(t, writeContent(t, store, "log/2", nil, []byte("content")))
	requireContent(t, store, "log/2", []byte("content"))
	require.NoError(t, store.DeleteObjects(t.Context(), "log", []string{"1"}))
	names, err := store.ListObjects(t.Context(), "log", "")
	require.NoError(t, err)
	require.Equal(t, []string{"2"}, names)
}

func TestDownloadOutlastsAConnectionThatDeliversNoByte(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	content := []byte(strings.Repeat("0123456789", 1000))
	require.NoError(t, store.CreateObject(t.Context(), "object", content))
	var requestCount atomic.Int32
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if fractions, index := []float64{0, 0.5, 0, 0.5}, int(requestCount.Add(1))-1; index < len(fractions) {
			s3test.LoseResponse(response, request, serve, fractions[index])
		}
		serve(response, request)
	})
	requireContent(t, store, "object", content)
}

func TestDownloadRefusesAResponseThatIgnoresItsRange(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	require.NoError(t, store.CreateObject(t.Context(), "object", make([]byte, 1000)))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Header.Get("Range") == "" {
			s3test.LoseResponse(response, request, serve, 0.5)
		}
		request.Header.Del("Range")
		serve(response, request)
	})
	object, err := store.OpenObject(t.Context(), "object")
	require.NoError(t, err)
	_, err = io.ReadAll(object)
	require.ErrorContains(t, err, "another version or range")
}

func TestUploadResolvesTheUnknownOutcomeOfItsCompletion(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	content := make([]byte, partBytes+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if isCompletion(request) && server.CountUploads() > 0 {
			s3test.LoseResponse(response, request, serve, 0)
		}
		serve(response, request)
	})
	require.NoError(t, writeContent(t, store, "base/1", nil, content))
	requireContent(t, store, "base/1", content)
}

func TestOnlyACompletionMayOutlastTheStallTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Millisecond
	server := s3test.StartServer(t)
	server.SetInterceptor(func(_ http.ResponseWriter, request *http.Request, _ http.HandlerFunc) {
		if isCompletion(request) {
			time.Sleep(10 * timeout)
		} else {
			<-request.Context().Done()
		}
	})
	limited, err := newTransport(false, timeout)
	require.NoError(t, err)
	_, endpoint, _ := strings.Cut(server.GetURL(""), "endpoint=")
	for _, method := range []string{http.MethodPost, http.MethodPut} {
		request, err := http.NewRequestWithContext(t.Context(), method, endpoint+"/backups/key?uploadId=1", nil)
		require.NoError(t, err)
		response, err := limited.RoundTrip(request)
		if require.Equal(t, method == http.MethodPost, err == nil, "%s: %v", method, err); err == nil {
			require.NoError(t, response.Body.Close())
		}
	}
}

func TestFailedUploadKeepsTheObjectAndLeavesNoParts(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	require.NoError(t, writeContent(t, store, "", ErrCreateOnly, []byte("first")))
	require.ErrorIs(t, writeContent(t, store, "", ErrCreateOnly, []byte("other")), fs.ErrExist)
	require.ErrorIs(t, store.WriteObject(t.Context(), "", t.Context().Err, func(io.Writer) error { return io.ErrUnexpectedEOF }), io.ErrUnexpectedEOF)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodPut {
			s3test.WriteError(response, http.StatusForbidden, "AccessDenied")
		} else {
			serve(response, request)
		}
	})
	require.ErrorIs(t, writeContent(t, store, "", nil, []byte("other")), fs.ErrPermission)
	requireContent(t, store, "", []byte("first"))
	require.Zero(t, server.CountUploads())
}

func TestAbortOfAnUploadThatHasEndedIsNoError(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodGet {
			_, _ = io.WriteString(response, "<ListMultipartUploadsResult><Upload><Key>prefix/base/1</Key><UploadId>1</UploadId></Upload></ListMultipartUploadsResult>")
		} else {
			serve(response, request)
		}
	})
	require.NoError(t, store.DeletePartialObjects(t.Context(), "base"))
}

func TestListingTellsAnAbsentObjectFromADeniedOne(t *testing.T) {
	t.Parallel()
	store, server := openTestBucket(t)
	require.NoError(t, store.CreateObject(t.Context(), "log/1", nil))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.HasPrefix(request.URL.Query().Get("prefix"), "prefix/") {
			serve(response, request)
		} else {
			s3test.WriteError(response, http.StatusForbidden, "AccessDenied")
		}
	})
	for name, expected := range map[string]error{"": fs.ErrPermission, "log/1": fs.ErrPermission, "log/2": fs.ErrNotExist} {
		_, err := store.OpenObject(t.Context(), name)
		require.ErrorIs(t, err, expected, name)
	}
}

func TestExpiredCredentialsAreRenewedOrReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", path+"-absent")
	t.Setenv("AWS_PROFILE", "")
	writeCredentials := func(accessKey string) error {
		return os.WriteFile(path, []byte("[default]\naws_access_key_id = "+accessKey+"\naws_secret_access_key = secret\n"), 0o600)
	}
	store, server := openTestBucket(t)
	var rejectionCount atomic.Int32
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.Contains(request.Header.Get("Authorization"), "renewed") {
			serve(response, request)
			return
		} else if rejectionCount.Add(1) == 2*maxAttemptCount {
			_ = writeCredentials("renewed")
		}
		s3test.WriteError(response, http.StatusBadRequest, "ExpiredToken")
	})
	require.ErrorIs(t, store.CreateObject(t.Context(), "log/1", nil), ErrCredentialsExpired)
	require.NoError(t, writeCredentials("expired"))
	store, err := Open(server.GetURL("prefix") + "&credentials=file")
	require.NoError(t, err)
	require.NoError(t, store.CreateObject(t.Context(), "log/1", nil))
}
