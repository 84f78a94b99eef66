//go:build !linux

package harness

import "syscall"

// newProcessAttributes puts a child in its own process group.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
