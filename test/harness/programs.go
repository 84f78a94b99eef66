package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	etcdPackage    = "go.etcd.io/etcd/server/v3"
	etcdctlPackage = "go.etcd.io/etcd/etcdctl/v3"
	etcdutlPackage = "go.etcd.io/etcd/etcdutl/v3"
)

var findRepositoryRoot = sync.OnceValues(func() (string, error) {
	output, err := RunCommand(context.Background(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/rovana-cloud/kshard/test")
	return filepath.Dir(strings.TrimSpace(output)), err
})

// builds maps the name of a program to the function that builds it once and returns its path.
var builds sync.Map

// GetRepositoryRoot returns the absolute path of the directory that holds the product's go.mod.
func GetRepositoryRoot(t testing.TB) string {
	t.Helper()
	root, err := findRepositoryRoot()
	require.NoError(t, err)
	return root
}

// BuildKshard returns the path of the kshard binary, building it on the first call.
func BuildKshard(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("KSHARD_TEST_BINARY"); path != "" {
		return path
	}
	return BuildCommand(t, "kshard")
}

// BuildCommand builds cmd/<name> into bin/<name> once per test process and returns that path.
func BuildCommand(t testing.TB, name string) string {
	t.Helper()
	return buildProgram(t, "cmd/"+name, "go", "build", "-o", "bin/"+name, "./cmd/"+name)
}

// BuildAPIServer builds bin/kshard-apiserver once per test process and returns its path.
func BuildAPIServer(t testing.TB) string {
	t.Helper()
	return buildProgram(t, "apiserver/cmd/kshard-apiserver", "make", "build-apiserver")
}

// buildProgram runs builder in the repository's root, and returns the path in bin/ of the program in sourceDirectory.
func buildProgram(t testing.TB, sourceDirectory, builder string, arguments ...string) string {
	t.Helper()
	root, name := GetRepositoryRoot(t), filepath.Base(sourceDirectory)
	return buildOnce(t, name, func() (string, error) {
		// The lock keeps parallel test packages from writing the same output file.
		lockFile, err := os.Open(filepath.Join(root, sourceDirectory))
		if err != nil {
			return "", err
		}
		defer func() { _ = lockFile.Close() }()
		if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX); err != nil {
			return "", fmt.Errorf("lock %s: %w", lockFile.Name(), err)
		}
		_, err = RunCommand(context.Background(), builder, append([]string{"-C", root}, arguments...)...)
		return filepath.Join(root, "bin", name), err
	})
}

// BuildEtcd returns the path of etcd, built at the version pinned in test/go.mod.
func BuildEtcd(t testing.TB) string {
	t.Helper()
	return buildTool(t, etcdPackage)
}

// BuildEtcdutl returns the path of etcdutl, built at the version pinned in test/go.mod.
func BuildEtcdutl(t testing.TB) string {
	t.Helper()
	return buildTool(t, etcdutlPackage)
}

// BuildEtcdctl returns the path of etcdctl, built at the version pinned in test/go.mod.
func BuildEtcdctl(t testing.TB) string {
	t.Helper()
	return buildTool(t, etcdctlPackage)
}

// buildTool returns the path, in Go's build cache, of a tool declared in test/go.mod.
func buildTool(t testing.TB, packagePath string) string {
	t.Helper()
	return buildOnce(t, packagePath, func() (string, error) {
		output, err := RunCommand(context.Background(), "go", "tool", "-n", packagePath)
		return strings.TrimSpace(output), err
	})
}

func buildOnce(t testing.TB, name string, build func() (string, error)) string {
	t.Helper()
	cachedBuild, _ := builds.LoadOrStore(name, sync.OnceValues(build))
	path, err := cachedBuild.(func() (string, error))()
	require.NoError(t, err, "build %s", name)
	return path
}

// FindProgram returns the path of a program in .tools/bin, or else on PATH.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(filepath.Join(GetRepositoryRoot(t), ".tools", "bin", name))
	if err != nil {
		path, err = exec.LookPath(name)
	}
	require.NoError(t, err, "%s is not in .tools/bin or on PATH; run `make tools`", name)
	return path
}

// RunCommand runs a program until it exits and returns its standard output. The error includes
// the command line and both output streams. It may be called from any goroutine.
func RunCommand(ctx context.Context, program string, arguments ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		return stdout.String(), fmt.Errorf("%s: %w\n%s%s", command, err, &stdout, &stderr)
	}
	return stdout.String(), nil
}

// RequireCommand is RunCommand with a timeout, failing the test on error.
func RequireCommand(t testing.TB, program string, arguments ...string) string {
	t.Helper()
	output, err := RunCommand(NewContext(t), program, arguments...)
	require.NoError(t, err)
	return output
}
