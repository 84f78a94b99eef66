package etcdapi

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/util/version"

	"github.com/rovana-cloud/kshard/test/harness"
)

// etcdctl is the command line of etcdctl up to the subcommand.
type etcdctl []string

func (e etcdctl) getArguments(arguments ...string) []string {
	return slices.Concat(e[1:], arguments)
}

func (e etcdctl) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	return harness.RequireCommand(t, e[0], e.getArguments(arguments...)...)
}

func (e etcdctl) decodeOutput(t *testing.T, result any, arguments ...string) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(e.runCommand(t, append(arguments, "--write-out=json")...)), result))
}

// putKey returns the revision of the write.
func (e etcdctl) putKey(t *testing.T, key, value string) string {
	t.Helper()
	var response struct{ Header struct{ Revision int64 } }
	e.decodeOutput(t, &response, "put", key, value)
	require.Positive(t, response.Header.Revision)
	return strconv.FormatInt(response.Header.Revision, 10)
}

func TestEtcdctl(t *testing.T) {
	store := harness.StartStore(t, harness.ClusterOptions{GatewayCount: 2, Flags: []string{"--min-retention=0"}})
	if store.Cluster != nil {
		store.Cluster.SplitPrefix(t, "pods", "b", "c")
	}
	ctl := etcdctl{harness.BuildEtcdctl(t), "--endpoints=" + strings.Join(store.Endpoints, ","), "--command-timeout=" + harness.Timeout.String()}

	t.Run("PutGetDel", func(t *testing.T) {
		assert.Equal(t, "OK\n", ctl.runCommand(t, "put", "greeting", "hello"))
		assert.Equal(t, "greeting\nhello\n", ctl.runCommand(t, "get", "greeting"))
		assert.Equal(t, "OK\ngreeting\nhello\n", ctl.runCommand(t, "put", "greeting", "bye", "--prev-kv"))
		assert.Equal(t, "1\n", ctl.runCommand(t, "del", "greeting"))
		assert.Equal(t, "0\n", ctl.runCommand(t, "del", "greeting"))
		assert.Empty(t, ctl.runCommand(t, "get", "greeting"))
	})

	t.Run("GetPrefix", func(t *testing.T) {
		ctl.putKey(t, "/registry/pods/c/x", "3")
		revision := ctl.putKey(t, "/registry/pods/a/x", "1")
		ctl.putKey(t, "/registry/pods/b/x", "2")
		getFields := func(flags ...string) []string {
			return strings.Fields(ctl.runCommand(t, append([]string{"get", "/registry/pods/", "--prefix"}, flags...)...))
		}
		assert.Equal(t, []string{"1", "2", "3"}, getFields("--print-value-only"))
		assert.Equal(t, []string{"1", "3"}, getFields("--print-value-only", "--rev="+revision))
		assert.Equal(t, []string{"/registry/pods/a/x", "/registry/pods/b/x"}, getFields("--keys-only", "--limit=2"))
		assert.Contains(t, ctl.runCommand(t, "get", "", "--prefix", "--keys-only"), "/registry/pods/c/x\n")
	})

	t.Run("Watch", func(t *testing.T) {
		revision := ctl.putKey(t, "/registry/pods/c/watched", "1")
		process := harness.StartProcess(t, filepath.Join(t.TempDir(), "watch.log"),
			slices.Concat(ctl, []string{"watch", "/registry/pods/", "--prefix", "--rev=" + revision})...)
		ctl.putKey(t, "/registry/pods/a/watched", "2")
		ctl.runCommand(t, "del", "/registry/pods/c/watched")
		const expected = "PUT\n/registry/pods/c/watched\n1\nPUT\n/registry/pods/a/watched\n2\nDELETE\n/registry/pods/c/watched\n\n"
		process.WaitUntil(t, "etcdctl prints the three events", func() error {
			if output := process.ReadLog(t); output != expected {
				return fmt.Errorf("output is %q, expected %q", output, expected)
			}
			return nil
		})
	})

	t.Run("Compact", func(t *testing.T) {
		oldRevision := ctl.putKey(t, "compacted", "old")
		newRevision := ctl.putKey(t, "compacted", "new")
		assert.Equal(t, "compacted\nold\n", ctl.runCommand(t, "get", "compacted", "--rev="+oldRevision))
		assert.Equal(t, "compacted revision "+newRevision+"\n", ctl.runCommand(t, "compact", newRevision))
		_, err := harness.RunCommand(harness.NewContext(t), ctl[0], ctl.getArguments("get", "compacted", "--rev="+oldRevision)...)
		assert.ErrorContains(t, err, "required revision has been compacted")
		assert.Equal(t, "compacted\nnew\n", ctl.runCommand(t, "get", "compacted", "--rev="+newRevision))
	})

	t.Run("EndpointStatus", func(t *testing.T) {
		var statuses []struct {
			Status struct {
				Header  struct{ Revision int64 }
				Version string
			}
		}
		ctl.decodeOutput(t, &statuses, "endpoint", "status")
		require.Len(t, statuses, len(store.Endpoints))
		for _, endpoint := range statuses {
			assert.Positive(t, endpoint.Status.Header.Revision)
			reported, err := version.ParseSemantic(endpoint.Status.Version)
			require.NoError(t, err)
			assert.True(t, reported.AtLeast(version.MustParseSemantic("3.5.13")), "the watch cache requires 3.5.13, got %s", reported)
		}
		assert.Contains(t, ctl.runCommand(t, "endpoint", "status", "--write-out=table"), store.Endpoints[0])
	})

	t.Run("EndpointHealth", func(t *testing.T) {
		var results []struct {
			Endpoint string
			Health   bool
		}
		ctl.decodeOutput(t, &results, "endpoint", "health")
		require.Len(t, results, len(store.Endpoints))
		for _, result := range results {
			assert.True(t, result.Health, "endpoint %s", result.Endpoint)
		}
	})

	t.Run("MemberList", func(t *testing.T) {
		output := ctl.runCommand(t, "member", "list")
		for _, endpoint := range store.Endpoints {
			assert.Contains(t, output, "http://"+endpoint)
		}
	})
}
