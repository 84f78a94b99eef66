//go:build !linux

package raftgroup

import "syscall"

var mediaErrors = []syscall.Errno{syscall.EIO}
