package harness

import "syscall"

// newProcessAttributes puts a child in its own process group, and stops it if the test binary
// exits without running its cleanups, as it does on a panic or a timeout.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
