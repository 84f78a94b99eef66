package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	apiextensionsPackage   = "k8s.io/apiextensions-apiserver/test/integration"
	apiextensionsTestCount = 79
)

// maxConcurrentProcesses exceeds the core count of a small machine, because the upstream tests
// mostly wait.
var maxConcurrentProcesses = min(2*runtime.GOMAXPROCS(0), 16)

// TestAPIExtensions runs each upstream test in its own process. The tests share one cluster,
// because each stores its objects under a random key prefix.
func TestAPIExtensions(t *testing.T) {
	// An upstream test expects the field manager, which is the name of the binary, to be this one.
	binary := filepath.Join(t.TempDir(), "integration.test")
	_, err := harness.RunCommand(t.Context(), "go", "test", "-c", "-vet=off", "-o", binary, apiextensionsPackage)
	require.NoError(t, err)
	testNames := strings.Fields(harness.RequireCommand(t, binary, "-test.list=^Test"))
	require.Len(t, testNames, apiextensionsTestCount)

	store := harness.StartStore(t, harness.ClusterOptions{})
	semaphore := make(chan struct{}, maxConcurrentProcesses)
	var group sync.WaitGroup
	defer group.Wait()
	for _, name := range testNames {
		runUpstreamTest := func(t *testing.T) {
			command := exec.CommandContext(t.Context(), binary, "-test.v", "-test.timeout=5m", "-test.run=^"+name+"$")
			command.Dir = t.TempDir()
			command.Env = append(os.Environ(), "KUBE_INTEGRATION_ETCD_URL=http://"+store.Endpoints[0])
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "--- PASS: "+name+" (")
		}
		semaphore <- struct{}{}
		group.Go(func() {
			defer func() { <-semaphore }()
			t.Run(name, runUpstreamTest)
		})
	}
}
