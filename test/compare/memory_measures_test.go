package compare

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

var (
	storageMemoryLimit = flag.String("storage-memory-limit", "", "bytes, such as 4G, of memory and page cache that a control group allows each kshard storage node")
	memoryTrialCount   = flag.Int("memory-trials", 12, "most trials of the memory measure")
)

// limitMemory returns argv with a prefix that enters a new control group, or unchanged without
// -storage-memory-limit.
func (s *system) limitMemory(b *testing.B, argv []string) []string {
	if *storageMemoryLimit == "" {
		return argv
	}
	group := harness.NewMemoryControlGroup(b, *storageMemoryLimit)
	s.controlGroups = append(s.controlGroups, group)
	return group.WrapCommand(argv)
}

// measureMemory alternates saturated reads and the mix until the caches are full, which it takes to be
// when the largest peak resident size grows by less than 1%. That size includes etcd's mapped file.
func (s *system) measureMemory(b *testing.B) figures {
	var result figures
	for trialCount, previous := 1, 0.0; trialCount <= *memoryTrialCount; trialCount++ {
		s.measureSaturatedReads(b)
		result = getTailLatencies("memory: ", s.runReferenceMix(b, s.getLatencyRate()), sloOperations...)
		require.Len(b, s.listPIDs(), len(s.servers), "a server of %s has exited", s.name)
		var largest, total float64
		for _, pid := range s.listPIDs() {
			mebibytes := readNumber(b, fmt.Sprintf("/proc/%d/status", pid), `VmHWM:\s+(\d+) kB`) / 1024
			largest, total = max(largest, mebibytes), total+mebibytes
		}
		result["peak MiB, largest server"], result["peak MiB, sum"], result["memory trials"] = largest, total, float64(trialCount)
		if largest < 1.01*previous {
			break
		}
		previous = largest
	}
	for _, group := range s.controlGroups {
		const name = "peak MiB with page cache, largest control group"
		result[name] = max(result[name], float64(group.GetPeakMiB(b)))
	}
	return result
}

// readNumber returns the first submatch of pattern in a file.
func readNumber(b *testing.B, path, pattern string) float64 {
	content, err := os.ReadFile(path)
	require.NoError(b, err)
	return findNumber(b, content, pattern)
}

func findNumber(b *testing.B, content []byte, pattern string) float64 {
	match := regexp.MustCompile(pattern).FindSubmatch(content)
	require.NotNil(b, match, "no match of %q", pattern)
	number, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b, err)
	return number
}
