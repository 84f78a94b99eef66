//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	binaryVariable = "KSHARD_TEST_BINARY"
	// unprivilegedVariable, if set, omits the faults that need root. Otherwise a missing privilege is a failure.
	unprivilegedVariable = "KSHARD_FAULT_UNPRIVILEGED"
	// namespaceVariable holds the network namespace of the parent of the re-executed test binary.
	namespaceVariable = "KSHARD_FAULT_PARENT_NAMESPACE"
)

// isIsolated is true if the process is root in network and mount namespaces of its own.
var isIsolated bool

func TestMain(m *testing.M) {
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (int, error) {
	ctx := context.Background()
	namespace, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return 0, err
	}
	if parent := os.Getenv(namespaceVariable); parent != "" && parent != namespace {
		if _, err := harness.RunCommand(ctx, "ip", "link", "set", "lo", "up"); err != nil {
			return 0, err
		}
		isIsolated = true
		return m.Run(), nil
	}

	// The build may download modules, so it precedes the new network namespace.
	if os.Getenv(binaryVariable) == "" {
		directory, err := os.MkdirTemp("", "kshard-binary-")
		if err != nil {
			return 0, err
		}
		defer func() { _ = os.RemoveAll(directory) }()
		path := filepath.Join(directory, "kshard")
		_, err = harness.RunCommand(ctx, "go", "-C", "../..", "build", "-o", path, "./cmd/kshard")
		if err = errors.Join(err, os.Setenv(binaryVariable, path)); err != nil {
			return 0, err
		}
	}
	if os.Getenv(unprivilegedVariable) != "" {
		return m.Run(), nil
	}
	runtime.LockOSThread() // Pdeathsig refers to the thread that starts the child.
	child := exec.Command("/proc/self/exe", os.Args[1:]...)
	child.Stdout, child.Stderr, child.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceVariable+"="+namespace)
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	err = child.Start()
	if err != nil {
		return 0, fmt.Errorf("create network and mount namespaces: %w; run as root with CAP_SYS_ADMIN, or set %s=1 to omit partitions and disk faults", err, unprivilegedVariable)
	}
	return 0, child.Wait()
}

func skipUnlessIsolated(t testing.TB) {
	t.Helper()
	if !isIsolated {
		t.Skip(unprivilegedVariable + " is set, and partitions and disk faults need root")
	}
}

func selectSize[T any](reduced, full T) T {
	if harness.IsFullSize() {
		return full
	}
	return reduced
}

func getIntegerVariable(t testing.TB, name string, defaultValue int) int {
	text := os.Getenv(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.Atoi(text)
	require.NoError(t, err, name)
	return value
}

func getSeed(t testing.TB) uint64 { return uint64(getIntegerVariable(t, "KSHARD_FAULT_SEED", 1)) }

func newRandom(t testing.TB, sequence uint64) *rand.Rand {
	return rand.New(rand.NewPCG(getSeed(t), sequence))
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
