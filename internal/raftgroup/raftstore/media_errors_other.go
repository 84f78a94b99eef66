//go:build !linux

package raftstore

import "syscall"

var mediaErrors = []syscall.Errno{syscall.EIO}
