package process

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// assumedMachineMemory applies on systems without /proc/meminfo.
const assumedMachineMemory = 4 << 30

// GetDefaultMemoryLimit returns three quarters of the memory of the machine or of the process's
// control group, whichever is less. The rest is left to the kernel and its page cache.
func GetDefaultMemoryLimit() int64 { return detectMemory(os.DirFS("/")) / 4 * 3 }

func detectMemory(root fs.FS) int64 {
	size := int64(assumedMachineMemory)
	if scanFile(root, "proc/meminfo", "MemTotal: %d kB", &size) {
		size <<= 10
	}
	for _, name := range slices.Concat(
		listControlGroupFiles(root, "", "memory.max"),
		listControlGroupFiles(root, "", "memory.high"),
		listControlGroupFiles(root, "memory", "memory.limit_in_bytes"),
	) {
		var limit int64
		if scanFile(root, name, "%d", &limit) {
			size = min(size, limit)
		}
	}
	return size
}

func scanFile(root fs.FS, name, format string, targets ...any) bool {
	data, _ := fs.ReadFile(root, name) // A missing file fails the scan.
	_, err := fmt.Sscanf(string(data), format, targets...)
	return err == nil
}

// listControlGroupFiles returns the path of fileName in the process's control group and in each of its
// ancestors. An empty controller selects the unified hierarchy.
func listControlGroupFiles(root fs.FS, controller, fileName string) []string {
	mountPoint := path.Join("sys/fs/cgroup", controller)
	names := []string{path.Join(mountPoint, fileName)}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(membership, ":/")
		isMember := slices.Contains(strings.Split(controllers, ","), controller)
		for ; isMember && group != "" && group != "." && group != "/"; group = path.Dir(group) {
			names = append(names, path.Join(mountPoint, group, fileName))
		}
	}
	return names
}
