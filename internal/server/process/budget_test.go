package process

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

func TestDetectMemoryTakesTheLowestLimit(t *testing.T) {
	root := fstest.MapFS{}
	require.Equal(t, int64(assumedMachineMemory), detectMemory(root))
	for _, step := range []struct {
		name, contents string
		expected       int64
	}{
		{"proc/meminfo", "MemTotal:        8388608 kB\nMemFree: 1 kB\n", 8 << 30},
		{"proc/self/cgroup", "1:cpu:/other\n0::/system.slice/kshard.service\n", 8 << 30},
		{"sys/fs/cgroup/system.slice/kshard.service/memory.max", "max\n", 8 << 30},
		{"sys/fs/cgroup/system.slice/memory.max", "2147483648\n", 2 << 30},
		{"sys/fs/cgroup/memory.max", "1073741824\n", 1 << 30},
		{"sys/fs/cgroup/system.slice/kshard.service/memory.high", "805306368\n", 768 << 20},
		{"proc/self/cgroup", "4:memory:/system.slice/kshard.service\n0::/\n", 1 << 30},
		{"sys/fs/cgroup/memory/system.slice/kshard.service/memory.limit_in_bytes", "536870912\n", 512 << 20},
	} {
		root[step.name] = &fstest.MapFile{Data: []byte(step.contents)}
		require.Equal(t, step.expected, detectMemory(root), step.name)
	}
}

func TestBudgetLeavesAQuarterOfTheLimit(t *testing.T) {
	for _, roles := range [][]cluster.Role{
		{cluster.RoleCoordinator}, {cluster.RoleStorage}, {cluster.RoleGateway}, {cluster.RoleStorage, cluster.RoleGateway},
	} {
		for limit := int64(MinMemoryLimit); limit <= 1<<40; limit *= 4 {
			b, err := divideMemory(limit, 0, &config.Node{Roles: roles})
			require.NoError(t, err)
			total := b.blockCache + b.valueCache + 2*b.writeBuffers + b.logCache + b.lists + 2*b.watchBuffer
			if b.messages != nil {
				b.sessions.Add(b.sessions.GetHeadroom())
				total += b.sessions.GetUsed() + b.messages.GetHeadroom()
			}
			require.LessOrEqual(t, total, limit/4*3, "roles %v, limit %d", roles, limit)
		}
	}
}

func TestAllConnectionsOpenWithinTwentyRoundTrips(t *testing.T) {
	for limit := int64(MinMemoryLimit); limit <= 1<<40; limit *= 2 {
		b, err := divideMemory(limit, 0, &config.Node{Roles: []cluster.Role{cluster.RoleGateway}})
		require.NoError(t, err)
		require.Less(t, b.connections/b.getClientHandshakeCount(), 20, "limit %d", limit)
	}
}
