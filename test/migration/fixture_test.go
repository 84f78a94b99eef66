package migration

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	podPrefix = "/registry/pods/"
	eventKey  = "/registry/events/default/expiring"
)

// object is a comparable summary of a version.
type object struct {
	Key                                         string
	ValueHash                                   [sha256.Size]byte
	CreateRevision, ModRevision, Version, Lease int64
}

func newObject(kv *mvccpb.KeyValue) object {
	return object{string(kv.Key), sha256.Sum256(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease}
}

// listObjects returns all objects at revision, or at the current one if it is zero.
func listObjects(t *testing.T, client *clientv3.Client, revision int64) (objects []object) {
	t.Helper()
	response, err := client.Get(harness.NewContext(t), "\x00", clientv3.WithFromKey(), clientv3.WithRev(revision))
	require.NoError(t, err)
	for _, kv := range response.Kvs {
		objects = append(objects, newObject(kv))
	}
	return objects
}

func getPodKey(index int) string { return fmt.Sprintf("%sns-%02d/pod-%d", podPrefix, index%40, index) }

func putValue(t *testing.T, client *clientv3.Client, key, value string, options ...clientv3.OpOption) (revision int64) {
	t.Helper()
	response, err := client.Put(harness.NewContext(t), key, value, options...)
	require.NoError(t, err)
	return response.Header.Revision
}

func grantLease(t *testing.T, client *clientv3.Client, seconds int64) clientv3.LeaseID {
	t.Helper()
	response, err := client.Grant(harness.NewContext(t), seconds)
	require.NoError(t, err)
	return response.ID
}

// createObjects writes pods with incompressible values of 40 KB, and keys and values at the limits.
func createObjects(t *testing.T, client *clientv3.Client, podCount int) {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	createValue := func(length int) string {
		value := make([]byte, length)
		_, _ = random.Read(value)
		return string(value)
	}
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(32)
	for index := range podCount {
		value := createValue(40_000)
		group.Go(func() error {
			_, err := client.Put(ctx, getPodKey(index), value)
			return err
		})
	}
	require.NoError(t, group.Wait())
	putValue(t, client, "/registry/secrets/default/a", createValue(900_000))
	putValue(t, client, "/registry/secrets/default/b", createValue(3<<19-200))
	putValue(t, client, "/registry/events/default/lasting", strings.Repeat("event", 100), clientv3.WithLease(grantLease(t, client, 3600)))
	putValue(t, client, "compact_rev_key", "0")
	putValue(t, client, "compact_rev_key", "1")
	putValue(t, client, "\xff\x00binary", "")
}

// startWriter creates, updates and deletes pods until the returned function is called.
func startWriter(t *testing.T, client *clientv3.Client) (stop func()) {
	ctx, stopped := harness.NewContext(t), make(chan struct{})
	running, cancel := context.WithCancel(ctx)
	go func() {
		defer close(stopped)
		// Errors are expected while nodes fail. The tests compare whatever state results.
		for random := rand.New(rand.NewPCG(1, 2)); running.Err() == nil; {
			if key := getPodKey(random.IntN(100)); random.IntN(4) == 0 {
				_, _ = client.Delete(ctx, key)
			} else {
				_, _ = client.Put(ctx, key, strconv.Itoa(random.Int()))
			}
		}
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	t.Cleanup(stop)
	return stop
}

// startSubcommand runs a kshard subcommand against endpoints in the background.
func startSubcommand(t *testing.T, endpoints []string, arguments ...string) *harness.Process {
	return harness.StartProcess(t, filepath.Join(t.TempDir(), arguments[0]+".log"),
		slices.Concat([]string{harness.BuildKshard(t)}, arguments, []string{"--endpoints", strings.Join(endpoints, ",")})...)
}

func waitForOutput(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	process.WaitUntil(t, "the command prints "+expected, func() error {
		if output := process.ReadLog(t); !strings.Contains(output, expected) {
			return fmt.Errorf("output: %s", output)
		}
		return nil
	})
}

// parseNumber returns the number that follows the last occurrence of prefix in output.
func parseNumber(t *testing.T, output, prefix string) int64 {
	t.Helper()
	matches := regexp.MustCompile(prefix+` (\d+)`).FindAllStringSubmatch(output, -1)
	require.NotEmpty(t, matches, "no %q in %s", prefix, output)
	number, err := strconv.ParseInt(matches[len(matches)-1][1], 10, 64)
	require.NoError(t, err)
	return number
}

func requireFailure(t *testing.T, cluster *harness.Cluster, expected string, arguments ...string) {
	t.Helper()
	_, err := cluster.RunSubcommand(harness.NewContext(t), arguments...)
	require.ErrorContains(t, err, expected)
}

func requireExpiry(t *testing.T, changes clientv3.WatchChan) {
	t.Helper()
	response := <-changes
	require.Empty(t, response.Events)
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
}

func waitForDeletion(t *testing.T, client *clientv3.Client, key string) {
	t.Helper()
	harness.WaitUntil(t, "the key expires", func() error {
		response, err := client.Get(t.Context(), key)
		if err == nil && response.Count > 0 {
			err = fmt.Errorf("key %q exists", key)
		}
		return err
	})
}
