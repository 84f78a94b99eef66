package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
)

const (
	// retryTimeout bounds the repetitions of a call, from its first failure.
	retryTimeout = 2 * time.Minute
	// shortRetryTimeout replaces it until the server has accepted the credentials, and for a caller that retries by itself.
	shortRetryTimeout            = 6 * time.Second
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 2 * time.Second
)

var (
	// transientCodes have a status below 500, or arrive in the body of a response with status 200.
	transientCodes = []string{
		"", "InternalError", "SlowDown", "ServiceUnavailable", "RequestTimeout", "OperationAborted", "ConditionalRequestConflict",
		"BadDigest", "IncompleteBody", "XAmzContentSHA256Mismatch",
	}
	expiryCodes    = []string{"ExpiredToken", "TokenRefreshRequired"}
	rejectionCodes = slices.Concat(expiryCodes, []string{"InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch"})
)

// permanentError ends the repetitions of a call that has no error response.
type permanentError struct{ error }

// retryCall repeats call, which must be idempotent, after each transient failure within timeout.
func (s *bucketStore) retryCall(ctx context.Context, timeout time.Duration, call func() error) error {
	var failureTime time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := call()
		if !s.classifyResult(err) {
			return err
		} else if failureTime.IsZero() {
			failureTime = time.Now()
		}
		if age := time.Since(failureTime); age >= timeout || (age >= shortRetryTimeout && !s.isReachable.Load()) {
			return err
		} else if sleepErr := backoff.Sleep(ctx, delay/2+rand.N(delay/2)); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}

// classifyResult reports whether a repetition may succeed. It records an answer of the server, and discards rejected credentials.
func (s *bucketStore) classifyResult(err error) (isTransient bool) {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	switch {
	case err != nil && !isResponse:
		_, isPermanent := errors.AsType[permanentError](err)
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return !isPermanent && !isUntrusted
	case slices.Contains(rejectionCodes, response.Code):
		s.credentials.Expire()
		return s.canRenewCredentials
	}
	s.isReachable.Store(true)
	switch response.StatusCode {
	case http.StatusNotImplemented, http.StatusInsufficientStorage:
		return false
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	}
	return isResponse && (response.StatusCode >= http.StatusInternalServerError || slices.Contains(transientCodes, response.Code))
}

// getErrorCode returns the code of the server's error response, or the empty string.
func getErrorCode(err error) string {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code
}
