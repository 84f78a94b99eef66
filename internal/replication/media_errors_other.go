//go:build !linux

package replication

import "syscall"

var mediaErrors = []syscall.Errno{syscall.EIO}
