package harness

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// DelaySyncs adds delay to each fdatasync of the process pid, until the call of removeDelay. That requires at
// least one delayed call. It needs strace and root.
func DelaySyncs(t testing.TB, pid int, delay time.Duration) (removeDelay func()) {
	tracer := StartProcess(t, filepath.Join(t.TempDir(), "strace.log"), "strace", "--follow-forks", fmt.Sprint("--attach=", pid),
		"--trace=fdatasync", fmt.Sprint("--inject=fdatasync:delay_enter=", delay.Microseconds()))
	return func() {
		tracer.Kill()
		require.Contains(t, tracer.ReadLog(t), "DELAYED")
	}
}
