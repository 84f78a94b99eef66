package backup

import (
	"context"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// interruption ends or pauses a command at one of its calls to a gateway.
type interruption struct {
	// isSelected reports whether to interrupt at request. Its calls do not overlap.
	isSelected func(request *ingest.Request) bool
	// isAfterCall lets the gateway execute the call first. Otherwise a paused command's call arrives once it resumes.
	isAfterCall, isPause bool
	// editReply may be nil. It runs once a command that was paused after its call has resumed.
	editReply func(reply *ingest.Reply)
}

// proxiedCommand is a subcommand whose calls pass through a proxy in the test.
type proxiedCommand struct {
	*harness.Process
	// isInterrupted is set once the signal of the interruption has been sent.
	isInterrupted atomic.Bool
	// resume continues a paused command. It may be called repeatedly, also before the pause.
	resume  func()
	resumed chan struct{}

	mutex   sync.Mutex
	planned *interruption
}

// bytesCodec leaves gRPC messages encoded.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (bytesCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = slices.Clone(data)
	return nil
}

// startProxiedCommand runs a subcommand against c. planned may be nil.
func (c testCluster) startProxiedCommand(t *testing.T, planned *interruption, arguments ...string) *proxiedCommand {
	command := &proxiedCommand{planned: planned, resumed: make(chan struct{})}
	command.resume = sync.OnceFunc(func() {
		command.mutex.Lock()
		defer command.mutex.Unlock()
		command.planned = nil
		command.sendSignal(syscall.SIGCONT)
		close(command.resumed)
	})
	gateway, err := grpc.NewClient(c.Endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	require.NoError(t, err)
	server := grpc.NewServer(grpc.ForceServerCodec(bytesCodec{}), grpc.MaxRecvMsgSize(math.MaxInt32), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return command.forwardCall(t.Context(), stream, gateway)
	}))
	listener, err := net.Listen("tcp", harness.FormatLoopbackAddress(0))
	require.NoError(t, err)
	t.Cleanup(func() {
		server.Stop()
		_ = gateway.Close()
	})
	command.Process = harness.StartProcess(t, filepath.Join(t.TempDir(), "command.log"),
		slices.Concat([]string{harness.BuildKshard(t)}, arguments, []string{"--endpoints", listener.Addr().String()})...)
	go func() { _ = server.Serve(listener) }()
	return command
}

func (p *proxiedCommand) sendSignal(signal syscall.Signal) {
	if !p.HasExited() {
		_ = syscall.Kill(p.GetPID(), signal) // It fails only if the process has just exited.
	}
}

// planInterruption applies to the later calls of a command that has not been interrupted.
func (p *proxiedCommand) planInterruption(planned *interruption) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.planned = planned
}

// waitForInterruption also returns if the command exits before it.
func (p *proxiedCommand) waitForInterruption(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, "the command is interrupted", func() error {
		if !p.isInterrupted.Load() && !p.HasExited() {
			return fmt.Errorf("its output is %s", p.ReadLog(t))
		}
		return nil
	})
}

// takeInterruption returns the planned interruption once, if it applies to the call.
func (p *proxiedCommand) takeInterruption(method string, payload []byte) (taken *interruption) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var request ingest.Request
	if p.planned != nil && method == admin.DataMethod && codec.Decode(payload, &request) == nil && p.planned.isSelected(&request) {
		taken, p.planned = p.planned, nil
	}
	return taken
}

// forwardCall uses ctx instead of the stream's context, so that a call outlives its sender.
func (p *proxiedCommand) forwardCall(ctx context.Context, stream grpc.ServerStream, gateway *grpc.ClientConn) (err error) {
	var request, reply []byte
	if err := stream.RecvMsg(&request); err != nil {
		return err
	}
	method, _ := grpc.MethodFromServerStream(stream)
	taken := p.takeInterruption(method, request)
	if taken != nil && !taken.isAfterCall && !p.interruptProcess(ctx, taken) {
		return context.Canceled
	}
	if err = gateway.Invoke(ctx, method, &request, &reply); taken != nil && taken.isAfterCall {
		p.interruptProcess(ctx, taken)
	}
	if err == nil && taken != nil && taken.editReply != nil {
		var decoded ingest.Reply
		if err = codec.Decode(reply, &decoded); err == nil {
			taken.editReply(&decoded)
			reply = codec.Append(nil, &decoded)
		}
	}
	if err != nil {
		return err
	}
	return stream.SendMsg(&reply)
}

// interruptProcess reports whether the process has resumed.
func (p *proxiedCommand) interruptProcess(ctx context.Context, taken *interruption) bool {
	if !taken.isPause {
		p.Kill()
		p.isInterrupted.Store(true)
		return false
	}
	p.sendSignal(syscall.SIGSTOP)
	p.isInterrupted.Store(true)
	select {
	case <-p.resumed:
		p.sendSignal(syscall.SIGCONT)
		return true
	case <-ctx.Done():
		return false
	}
}
