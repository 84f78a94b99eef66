package process

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

// initialDescriptorCount takes 64 KiB of the kernel's memory.
const initialDescriptorCount = 8192

// descriptorBudget divides the limit on open files. At least 5/32 of it remain for established peer connections, the
// log and the files that databases write.
type descriptorBudget struct{ clientConnections, metricsConnections, peerHandshakes, tableFiles int }

func divideDescriptors(self *config.Node) (descriptorBudget, error) {
	var limits syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits); err != nil {
		return descriptorBudget{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	const maxTableFiles = 1 << 15
	limit := int(min(limits.Cur, 1<<20))
	budget := descriptorBudget{clientConnections: limit / 4 * 3, metricsConnections: limit / 16, peerHandshakes: limit / 32, tableFiles: min(limit/4, maxTableFiles)}
	if self.HasRole(cluster.RoleStorage) {
		budget.clientConnections -= budget.tableFiles
	}
	return budget, nil
}

// growDescriptorTable makes the kernel's table hold count descriptors. Linux otherwise doubles it during an open,
// which then waits 20 to 40 ms for an RCU grace period, and may be part of a write of the log.
func growDescriptorTable(count int) {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count-1); err == nil {
		_ = unix.Close(descriptor) // It is a duplicate.
	}
}
