//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes keeps a terminal's interrupt from reaching a node directly.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
