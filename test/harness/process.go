package harness

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const logTailLineCount = 40

// Process is a child process whose standard output and standard error go to a log file.
type Process struct {
	command   *exec.Cmd
	logPath   string
	logOffset int64         // Size of the log file before the process started.
	exited    chan struct{} // Closed after exitError is set.
	exitError error
}

// StartProcess starts argv, appends its output to logPath and kills it when the test ends.
func StartProcess(t testing.TB, logPath string, argv ...string) *Process {
	t.Helper()
	process := LaunchProcess(t, logPath, argv)
	t.Cleanup(func() {
		process.Kill()
		PrintLogTailOnFailure(t, logPath)
	})
	return process
}

// LaunchProcess is StartProcess for callers that own the process beyond the end of t.
func LaunchProcess(t testing.TB, logPath string, argv []string) *Process {
	t.Helper()
	return LaunchProcessWithAttributes(t, logPath, argv, newProcessAttributes())
}

// LaunchProcessWithAttributes is LaunchProcess with other attributes, which must set Setpgid.
func LaunchProcessWithAttributes(t testing.TB, logPath string, argv []string, attributes *syscall.SysProcAttr) *Process {
	t.Helper()
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer func() { _ = logFile.Close() }()
	logInfo, err := logFile.Stat()
	require.NoError(t, err)

	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = attributes
	require.NoError(t, command.Start(), "start %s", command)

	process := &Process{command: command, logPath: logPath, logOffset: logInfo.Size(), exited: make(chan struct{})}
	go func() {
		process.exitError = command.Wait()
		close(process.exited)
	}()
	return process
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// ReadLog returns what the process has written so far.
func (p *Process) ReadLog(t testing.TB) string {
	t.Helper()
	content, err := os.ReadFile(p.logPath)
	require.NoError(t, err)
	return string(content[p.logOffset:])
}

// WaitUntil is like the function WaitUntil, but fails at once if the process exits.
func (p *Process) WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	WaitUntil(t, description, func() error {
		if p.HasExited() {
			require.FailNow(t, "process exited", "%s exited (%v) while waiting until %s", p.command, p.exitError, description)
		}
		return check()
	})
}

// Stop sends SIGTERM and waits for the process to exit.
func (p *Process) Stop(t testing.TB) {
	t.Helper()
	if err := p.command.Process.Signal(syscall.SIGTERM); !errors.Is(err, os.ErrProcessDone) {
		require.NoError(t, err)
	}
	p.WaitForExit(t)
}

// Kill sends SIGKILL to the process and its process group, and waits for the process to exit.
// It does nothing on a nil or exited Process.
func (p *Process) Kill() {
	if p == nil || p.HasExited() {
		return
	}
	_ = syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL) // Fails only if the group has just exited.
	<-p.exited
}

// SendSignal sends signal to the process, which must be running.
func (p *Process) SendSignal(t testing.TB, signal syscall.Signal) {
	t.Helper()
	require.NoError(t, p.command.Process.Signal(signal), "send signal %d to %s", signal, p.command)
}

// PauseThreads sends SIGSTOP to the process, and waits until it has stopped all threads.
func (p *Process) PauseThreads(t testing.TB) {
	t.Helper()
	p.SendSignal(t, syscall.SIGSTOP)
	waitUntilPaused(t, p.GetPID())
}

// WaitForExit waits until the process has exited and returns its exit code, or -1 after a signal.
func (p *Process) WaitForExit(t testing.TB) int {
	t.Helper()
	select {
	case <-p.exited:
	case <-time.After(Timeout):
		require.FailNow(t, "process did not exit", "%s is still running after %s", p.command, Timeout)
	}
	return p.command.ProcessState.ExitCode()
}

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// PrintLogTailOnFailure adds the last lines of a file to the output of a failed test.
func PrintLogTailOnFailure(t testing.TB, logPath string) {
	if !t.Failed() {
		return
	}
	content, err := os.ReadFile(logPath)
	if err != nil {
		t.Logf("read log: %v", err)
		return
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	t.Logf("end of %s:\n%s", logPath, strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n"))
}
