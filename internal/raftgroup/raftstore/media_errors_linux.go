package raftstore

import "syscall"

// mediaErrors are an unreadable sector, and the file systems' EFSBADCRC and EFSCORRUPTED for its metadata.
var mediaErrors = []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, syscall.EUCLEAN}
