// Package admin defines the operator's API and its client.
//
// A call is one unary gRPC request to FullMethod on any gateway. Its payload is a JSON Request and
// its reply a JSON Response. The gateway forwards it to the controller on the catalog leader. A
// call may be delivered more than once, so one that may change the cluster has a CallID.
//
// The package has no state besides the connections of a Client.
package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// The gRPC names of the admin call.
const (
	ServiceName = "kshard.Admin"
	FullMethod  = "/" + ServiceName + "/Call"
	// DataMethod carries the binary calls of backup, restore and import (package ingest).
	DataMethod = "/" + ServiceName + "/Data"
)

// MaxBatchBytes is the size at which a client must end a batch of versions for DataMethod.
const MaxBatchBytes = 1 << 20

// Version is the version of the admin API.
const Version = 1

// Request is the payload of an admin call.
type Request struct {
	Version int             `json:"version"`
	Method  string          `json:"method"`
	Body    json.RawMessage `json:"body,omitempty"`
	Call    CallID          `json:"call,omitzero"`
}

// CallID is the same in all copies of a call. Once one of them is answered, the catalog gives the
// others that answer and lets them change nothing.
type CallID struct {
	// Token is random, and zero for a call without an ID.
	Token uint64 `json:"token"`
	// CatalogVersion dates from before the first copy.
	CatalogVersion uint64 `json:"catalog_version"`
	// StartVersion is Progress.StartVersion. Once the call has applied, the catalog refuses the calls with a lower
	// CatalogVersion that could revert it. The repetition of a superseded call keeps its StartVersion.
	StartVersion uint64 `json:"start_version,omitempty"`
}

// Response is the reply to an admin call. Error is empty on success.
type Response struct {
	Body  json.RawMessage `json:"body,omitempty"`
	Error string          `json:"error,omitempty"`
	// IsRetryable marks an Error that a later identical call may not get.
	IsRetryable bool `json:"is_retryable,omitempty"`
	// RefusalVersion is not zero if a later command has superseded the call. It is CallID.CatalogVersion for a repetition.
	RefusalVersion uint64 `json:"refusal_version,omitempty"`
}

// ErrUnavailable marks a failure after which the same call may succeed.
var ErrUnavailable = errors.New("the cluster is unavailable")

// EncodeRequest returns the payload that calls method with body.
func EncodeRequest(method string, body any) ([]byte, error) {
	return EncodeCall(CallID{}, method, body)
}

// EncodeCall is EncodeRequest for a call that may change the cluster.
func EncodeCall(id CallID, method string, body any) ([]byte, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, fmt.Errorf("encode the body of %q: %w", method, err)
	}
	// Marshal writes this escape sequence only in place of an invalid byte. The call would act on other keys.
	if bytes.Contains(bytes.ReplaceAll(encoded, []byte(`\\`), nil), []byte(`\ufffd`)) {
		return nil, fmt.Errorf("an argument of %q is not valid UTF-8: %s", method, encoded)
	}
	return json.Marshal(Request{Version: Version, Method: method, Body: encoded, Call: id})
}

// DecodeRequest parses a payload and checks its version.
func DecodeRequest(payload []byte) (Request, error) {
	var request Request
	if err := json.Unmarshal(payload, &request); err != nil {
		return Request{}, fmt.Errorf("malformed admin request: %w", err)
	}
	if request.Version != Version {
		return Request{}, fmt.Errorf("admin request has version %d, but the cluster supports version %d: use the kshard binary that the cluster runs", request.Version, Version)
	}
	return request, nil
}

// EncodeResponse returns the payload that carries err, or body if err is nil.
func EncodeResponse(body any, err error) []byte {
	var response Response
	if err == nil {
		response.Body, err = json.Marshal(body)
	}
	if err != nil {
		response = Response{Error: err.Error(), IsRetryable: errors.Is(err, ErrUnavailable), RefusalVersion: GetRefusalVersion(err)}
	}
	payload, _ := json.Marshal(response) // Body is valid JSON, so this cannot fail.
	return payload
}

// DecodeResponse stores the payload's body in result, unless that is nil, or returns its error.
func DecodeResponse(payload []byte, result any) error {
	var response Response
	if err := json.Unmarshal(payload, &response); err != nil {
		return fmt.Errorf("malformed admin response: %w", err)
	}
	if response.Error != "" {
		return remoteError{message: response.Error, isRetryable: response.IsRetryable, refusalVersion: response.RefusalVersion}
	}
	if result == nil {
		return nil
	}
	if err := json.Unmarshal(response.Body, result); err != nil {
		return fmt.Errorf("malformed admin response body: %w", err)
	}
	return nil
}

// MarkRetryable returns an error with the text of err that matches ErrUnavailable.
func MarkRetryable(err error) error { return remoteError{message: err.Error(), isRetryable: true} }

// MarkSuperseded returns an error with the text of err that carries Response.RefusalVersion.
func MarkSuperseded(err error, refusalVersion uint64) error {
	return remoteError{message: err.Error(), refusalVersion: refusalVersion}
}

// GetRefusalVersion returns the Response.RefusalVersion of err, or zero.
func GetRefusalVersion(err error) uint64 {
	remote, _ := errors.AsType[remoteError](err)
	return remote.refusalVersion
}

type remoteError struct {
	message        string
	isRetryable    bool
	refusalVersion uint64
}

func (e remoteError) Error() string { return e.message }

func (e remoteError) Is(target error) bool { return e.isRetryable && target == ErrUnavailable }
