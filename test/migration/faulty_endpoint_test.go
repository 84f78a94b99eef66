package migration

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/test/harness"
)

type endpointFault string

const (
	faultSilentEndpoint endpointFault = "silent first endpoint"
	faultPause          endpointFault = "pause"
	faultLostReply      endpointFault = "lost reply"
	faultInterruption   endpointFault = "interruption"
	// faultWithheldRequest is a pause that ends the connection, as clientv3's keepalive does after 40 s.
	faultWithheldRequest endpointFault = "withheld request"
)

type recordedCall struct {
	method  string
	request []byte
}

// faultyEndpoint is a proxy that records the data calls, and injects one fault at the one with faultIndex.
type faultyEndpoint struct {
	address    string
	backend    *grpc.ClientConn
	fault      endpointFault
	faultIndex int
	// injected is closed by the fault, and stopped at the end of the test.
	injected chan struct{}
	stopped  <-chan struct{}

	mutex sync.Mutex
	calls []recordedCall
}

func startFaultyEndpoint(t *testing.T, backend string, fault endpointFault, faultIndex int) *faultyEndpoint {
	e := &faultyEndpoint{
		backend: harness.DialWithStaticWindows(t, backend), fault: fault, faultIndex: faultIndex, injected: make(chan struct{}), stopped: t.Context().Done(),
	}
	e.address = startFilteringProxy(t, e.backend, e.recordRequest, e.checkResponse)
	return e
}

// isDataCall reports whether a call can change something, or belongs to a backup, restore, import or fill.
func isDataCall(method string, request []byte) bool {
	if method == admin.FullMethod {
		decoded, _ := admin.DecodeRequest(request)
		return decoded.Call.Token != 0
	}
	return method == admin.DataMethod || strings.Contains(method, ".KV/") && !strings.Contains(method, "/Range")
}

func (e *faultyEndpoint) recordRequest(method string, request []byte) []byte {
	isSelected := false
	if isDataCall(method, request) {
		e.mutex.Lock()
		isSelected = len(e.calls) == e.faultIndex
		e.calls = append(e.calls, recordedCall{method, request})
		e.mutex.Unlock()
	}
	if e.fault == faultWithheldRequest && isSelected {
		return nil
	}
	if e.fault == faultPause && isSelected {
		close(e.injected)
	}
	if e.fault == faultPause && e.checkInjection() == nil {
		<-e.stopped
	}
	return request
}

func (e *faultyEndpoint) checkResponse(_ string, request []byte) error {
	if e.fault == faultSilentEndpoint || e.fault == faultPause {
		return nil
	}
	e.mutex.Lock()
	isSelected := len(e.calls) > e.faultIndex && bytes.Equal(request, e.calls[e.faultIndex].request) && e.checkInjection() != nil
	if isSelected {
		close(e.injected)
	}
	e.mutex.Unlock()
	if !isSelected {
		return nil
	}
	if e.fault == faultInterruption {
		<-e.stopped
	}
	return status.Error(codes.Unavailable, "the reply is lost")
}

func (e *faultyEndpoint) checkInjection() error {
	select {
	case <-e.injected:
		return nil
	default:
		return fmt.Errorf("the command has not reached data call %d", e.faultIndex)
	}
}

// replayCalls sends each data call again, as a paused server does with the requests in its socket when it resumes.
func (e *faultyEndpoint) replayCalls(t *testing.T) (callCount int) {
	const callTimeout = 30 * time.Second
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, call := range e.calls {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		_ = e.backend.Invoke(ctx, call.method, &call.request, new([]byte), grpc.ForceCodec(rawCodec{})) // A refusal is correct too.
		cancel()
	}
	// Another run of an admin command has no call at the index of a retry.
	return len(slices.CompactFunc(slices.Clone(e.calls), func(a, b recordedCall) bool { return a.method == admin.FullMethod && bytes.Equal(a.request, b.request) }))
}
