package devcluster

import "syscall"

// newProcessAttributes keeps a terminal's interrupt from reaching a node directly, and stops the
// node if its supervisor is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
