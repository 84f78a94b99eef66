package process

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
)

// assumedMachineMemory applies on systems without /proc/meminfo.
const assumedMachineMemory = 4 << 30

// GetDefaultMemoryLimit returns three quarters of the memory of the machine or of the process's
// control group, whichever is less. The rest is left to the kernel and its page cache.
func GetDefaultMemoryLimit() int64 { return detectMemory(os.DirFS("/")) / 4 * 3 }

func detectMemory(root fs.FS) int64 {
	scanFile := func(name, format string, target any) bool {
		data, _ := fs.ReadFile(root, name) // A missing file fails the scan.
		_, err := fmt.Sscanf(string(data), format, target)
		return err == nil
	}
	size := int64(assumedMachineMemory)
	if scanFile("proc/meminfo", "MemTotal: %d kB", &size) {
		size <<= 10
	}
	limitFiles := []string{"sys/fs/cgroup/memory/memory.limit_in_bytes", "sys/fs/cgroup/memory.max"}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		group, isUnified := strings.CutPrefix(membership, ":/")
		mountPoint, limitName := "sys/fs/cgroup", "memory.max"
		if !isUnified {
			var isMemory bool
			if group, isMemory = strings.CutPrefix(membership, "memory:/"); !isMemory {
				continue
			}
			mountPoint, limitName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		}
		for ; group != "" && group != "." && group != "/"; group = path.Dir(group) {
			limitFiles = append(limitFiles, path.Join(mountPoint, group, limitName))
		}
	}
	for _, name := range limitFiles {
		var limit int64
		if scanFile(name, "%d", &limit) {
			size = min(size, limit)
		}
	}
	return size
}
