//go:build linux

package faults

import (
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// refuseStatx makes statx fail on the calling thread and in its children, as an old container runtime does.
// The thread ends with the test's goroutine.
func refuseStatx(t testing.TB) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_STATX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)))
	require.Zero(t, errno)
}

func TestStartInRestrictedEnvironments(t *testing.T) {
	skipUnlessIsolated(t)
	for name, restrictNode := range map[string]func(n *node){
		"no statx": func(n *node) { refuseStatx(n.t) },
		"unreadable parent": func(n *node) {
			require.NoError(n.t, os.Chmod(n.getMountPoint(), 0o111))
			n.command = append([]string{"setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"}, n.command...)
		},
		"read-only parent": func(n *node) {
			const script = `mount --bind "$1/data" "$1/data" && mount -o remount,bind,ro "$1" && shift && exec "$@"`
			n.command = append([]string{"unshare", "--mount", "sh", "-c", script, "sh", n.getMountPoint()}, n.command...)
		},
	} {
		runWithCombinedRoles(t, name, func(a *diskFault) {
			killNodes(a.nodes...)
			for _, n := range a.nodes {
				restrictNode(n)
			}
			startNodes(a.nodes...)
			a.writeMarkers()
			a.requireMarkers()
		})
	}
}
