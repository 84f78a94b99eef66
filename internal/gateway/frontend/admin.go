package frontend

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

const (
	maxLoggedBodyBytes   = 2048
	maxLoggedDataActions = 1024
)

var errNotAdmin = status.Error(codes.PermissionDenied, "kshard: the admin API requires an admin client certificate")

// unloggedMethods change nothing and return no objects. Every other method is logged, also a future one.
var unloggedMethods = []string{admin.MethodStatus, admin.MethodProgress, admin.MethodListRules, admin.MethodListIndexes}

// dataAction is one kind of call of a backup, a restore or an import on one connection.
type dataAction struct {
	connection uint64
	operation  string
}

type adminFunction func(task *eventloop.Task, stream *grpcserver.Stream, message []byte, isReader bool) ([]byte, error)

// newAdminMethod returns the handler of a call that, with TLS, needs an admin or a reader certificate.
func (h *handler) newAdminMethod(method string, serve adminFunction) func(*grpcserver.Stream, []byte) error {
	return func(stream *grpcserver.Stream, message []byte) error {
		isReader := h.frontend.isReader(stream)
		if !isReader && !h.frontend.isAdmin(stream) {
			h.runOnLoop(func() { h.frontend.logRefusal(stream) })
			return errNotAdmin
		}
		request := bytes.Clone(message)
		h.startTask(h.newCall(stream, kindRead, method, "", message), func(task *eventloop.Task) ([]byte, error) { return serve(task, stream, request, isReader) })
		return nil
	}
}

// restrictToAdmins returns the handler of an etcd call that, with TLS, needs an admin certificate. The log names it action.
func (h *handler) restrictToAdmins(action string, handle func(*grpcserver.Stream, []byte) error) func(*grpcserver.Stream, []byte) error {
	return func(stream *grpcserver.Stream, message []byte) error {
		if !h.frontend.isAdmin(stream) {
			h.runOnLoop(func() { h.frontend.logRefusal(stream) })
			return errNotAdmin
		}
		h.runOnLoop(func() { h.frontend.diagnostics.newClientLogger(stream).Info("admin action", "action", action) })
		return handle(stream, message)
	}
}

// isAdmin is true for every client without TLS.
func (f *Frontend) isAdmin(stream *grpcserver.Stream) bool {
	certificate, hasTLS := stream.GetClientCertificate()
	return !hasTLS || (f.options.IsAdmin != nil && certificate != nil && f.options.IsAdmin(certificate))
}

func (f *Frontend) logRefusal(stream *grpcserver.Stream) {
	omittedCount, isAdmitted := f.diagnostics.refusedCalls.admitLine(f.dependencies.Loop.GetTime())
	if isAdmitted {
		f.diagnostics.newClientLogger(stream).Warn("admin action refused", "omitted_lines", omittedCount)
	}
}

// serveAdminCall logs an action before it runs, so that a crash cannot hide one that took effect.
func (f *Frontend) serveAdminCall(task *eventloop.Task, stream *grpcserver.Stream, message []byte, isReader bool) ([]byte, error) {
	request, _ := admin.DecodeRequest(message) // The controller reports a malformed request.
	switch {
	case isReader && !slices.Contains(readerMethods, request.Method):
		f.logRefusal(stream)
		return nil, errNotAdmin
	case request.Method == admin.MethodTop:
		return f.reportTraffic(task), nil
	case slices.Contains(unloggedMethods, request.Method):
		return f.dependencies.CallAdmin(task, message)
	}
	logger := f.diagnostics.newClientLogger(stream).With("action", request.Method)
	logger.Info("admin action", "request", string(request.Body[:min(len(request.Body), maxLoggedBodyBytes)]))
	response, err := f.dependencies.CallAdmin(task, message)
	if failure := cmp.Or(err, admin.DecodeResponse(response, nil)); failure != nil {
		logger.Info("admin action failed", "error", failure)
	}
	return response, err
}

// serveDataCall logs each operation once per connection, since a backup makes thousands of calls.
func (f *Frontend) serveDataCall(task *eventloop.Task, stream *grpcserver.Stream, message []byte, isReader bool) ([]byte, error) {
	return f.dependencies.CallData(task, message, isReader, func(operation string) {
		action, logged := dataAction{stream.GetConnectionID(), operation}, f.diagnostics.loggedDataActions
		if !logged[action] {
			if len(logged) == maxLoggedDataActions {
				clear(logged)
			}
			logged[action] = true
			f.diagnostics.newClientLogger(stream).Info("admin action", "action", "data."+operation)
		}
	})
}
