// Package s3test has an S3 server in memory, on the loopback interface. It promises no more than S3's API does for a
// directory bucket: listings have short pages in the order of the keys' hashes. It verifies no signature.
package s3test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const bucket, pageLength = "backups", 50

// Interceptor handles a request. It calls serve, or answers in its place.
type Interceptor func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc)

type multipartUpload struct {
	key   string
	parts map[int][]byte
}

// Server has one bucket. It is safe for concurrent use.
type Server struct {
	endpoint    string
	interceptor atomic.Pointer[Interceptor]

	mutex   sync.Mutex
	objects map[string][]byte
	uploads map[string]multipartUpload
}

// StartServer returns a server that ends with the test.
func StartServer(t testing.TB) *Server {
	s := &Server{objects: map[string][]byte{}, uploads: map[string]multipartUpload{}}
	s.SetInterceptor(nil)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			request.Body = io.NopCloser(bytes.NewReader(body))
			(*s.interceptor.Load())(response, request, s.serveRequest)
		} else {
			WriteError(response, http.StatusBadRequest, "IncompleteBody")
		}
	}))
	t.Cleanup(server.Close)
	s.endpoint = server.URL
	return s
}

// GetURL returns the location of key.
func (s *Server) GetURL(key string) string {
	return fmt.Sprintf("s3://%s/%s?region=us-east-1&endpoint=%s", bucket, key, s.endpoint)
}

// SetInterceptor applies to all later requests. Nil removes it.
func (s *Server) SetInterceptor(interceptor Interceptor) {
	if interceptor == nil {
		interceptor = func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
			serve(response, request)
		}
	}
	s.interceptor.Store(&interceptor)
}

// CountUploads returns the number of multipart uploads that are neither complete nor aborted.
func (s *Server) CountUploads() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.uploads)
}

// WriteError sends an error response.
func WriteError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	_, _ = fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// LoseResponse executes request, and closes the connection after the given fraction of a response body that is not empty, or else before the response.
func LoseResponse(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc, fraction float64) {
	recorder := httptest.NewRecorder()
	serve(recorder, request)
	if body := recorder.Body.Bytes(); len(body) > 0 {
		maps.Copy(response.Header(), recorder.Header())
		response.Header().Set("Content-Length", strconv.Itoa(len(body)))
		response.WriteHeader(recorder.Code)
		_, _ = response.Write(body[:int(fraction*float64(len(body)))])
		_ = http.NewResponseController(response).Flush()
	}
	panic(http.ErrAbortHandler)
}

func formatHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func formatETag(content []byte) string { return strconv.Quote(formatHash(content)) }

func (s *Server) serveRequest(response http.ResponseWriter, request *http.Request) {
	recorder := httptest.NewRecorder() // A paused client must not hold the mutex.
	s.mutex.Lock()
	s.executeRequest(recorder, request)
	s.mutex.Unlock()
	maps.Copy(response.Header(), recorder.Header())
	response.WriteHeader(recorder.Code)
	_, _ = response.Write(recorder.Body.Bytes())
}

func (s *Server) executeRequest(response http.ResponseWriter, request *http.Request) {
	key, query := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/"+bucket), "/"), request.URL.Query()
	body, _ := io.ReadAll(request.Body)
	content, exists := s.objects[key]
	upload, hasUpload := s.uploads[query.Get("uploadId")]
	switch {
	case query.Has("list-type"):
		s.listObjects(response, query.Get("prefix"), query.Get("continuation-token"), query.Get("start-after"))
	case query.Has("delete"):
		var deletion struct {
			Keys []string `xml:"Object>Key"`
		}
		_ = xml.Unmarshal(body, &deletion)
		for _, key := range deletion.Keys {
			delete(s.objects, key)
		}
		_, _ = io.WriteString(response, "<DeleteResult></DeleteResult>")
	case query.Has("uploads") && request.Method == http.MethodGet:
		var entries strings.Builder
		for id, upload := range s.uploads {
			if strings.HasPrefix(upload.key, query.Get("prefix")) {
				fmt.Fprintf(&entries, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", upload.key, id)
			}
		}
		_, _ = fmt.Fprintf(response, "<ListMultipartUploadsResult>%s</ListMultipartUploadsResult>", &entries)
	case query.Has("uploads"):
		id := rand.Text()
		s.uploads[id] = multipartUpload{key, map[int][]byte{}}
		_, _ = fmt.Fprintf(response, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case query.Has("uploadId") && !hasUpload:
		WriteError(response, http.StatusNotFound, "NoSuchUpload")
	case exists && request.Header.Get("If-None-Match") == "*":
		WriteError(response, http.StatusPreconditionFailed, "PreconditionFailed")
	case hasUpload && request.Method == http.MethodPut:
		number, _ := strconv.Atoi(query.Get("partNumber"))
		upload.parts[number] = body
		response.Header().Set("ETag", formatETag(body))
	case hasUpload && request.Method == http.MethodDelete:
		delete(s.uploads, query.Get("uploadId"))
		response.WriteHeader(http.StatusNoContent)
	case hasUpload:
		delete(s.uploads, query.Get("uploadId"))
		s.objects[key] = nil
		for number := range len(upload.parts) {
			s.objects[key] = append(s.objects[key], upload.parts[number+1]...)
		}
		_, _ = fmt.Fprintf(response, "<CompleteMultipartUploadResult><Bucket>%s</Bucket></CompleteMultipartUploadResult>", bucket)
	case request.Method == http.MethodPut:
		s.objects[key] = body
	case !exists:
		WriteError(response, http.StatusNotFound, "NoSuchKey")
	default:
		response.Header().Set("ETag", formatETag(content))
		http.ServeContent(response, request, "", time.Unix(1, 0), bytes.NewReader(content))
	}
}

func (s *Server) listObjects(response http.ResponseWriter, prefix, token, startAfter string) {
	if startAfter != "" {
		token = max(token, formatHash([]byte(startAfter)))
	}
	keys := map[string]string{}
	for key := range s.objects {
		if hash := formatHash([]byte(key)); strings.HasPrefix(key, prefix) && hash > token {
			keys[hash] = key
		}
	}
	hashes := slices.Sorted(maps.Keys(keys))
	var entries strings.Builder
	for _, token = range hashes[:min(len(hashes), pageLength)] {
		fmt.Fprintf(&entries, "<Contents><Key>%s</Key></Contents>", keys[token])
	}
	_, _ = fmt.Fprintf(response, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>",
		len(hashes) > pageLength, token, &entries)
}
