package measure

import (
	"syscall"
	"time"
)

// ReadCPUTime returns the user and system time of the process. It is not deterministic, so protocol code must not call it.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
