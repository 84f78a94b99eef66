package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/test/harness"
)

const secretKey = "/registry/secrets/shop/password"

func (c testCluster) waitForDeletion(t *testing.T, key string) {
	t.Helper()
	harness.WaitUntil(t, "the key expires", func() error {
		if _, exists := c.readState(t, 0)[key]; exists {
			return fmt.Errorf("key %q exists", key)
		}
		return nil
	})
}

func (c testCluster) putExpiringValue(t *testing.T, key string, ttl time.Duration) (revision int64) {
	t.Helper()
	lease, err := c.client.Grant(harness.NewContext(t), int64(ttl.Seconds()))
	require.NoError(t, err)
	return c.putValue(t, key, "expiring", clientv3.WithLease(lease.ID))
}

// waitForIndexes waits until c has the index definitions of source.
func (c testCluster) waitForIndexes(t *testing.T, source testCluster) {
	t.Helper()
	listIndexes := func(cluster testCluster) []string {
		return regexp.MustCompile(`(?m)^[^:]+`).FindAllString(cluster.RequireSubcommand(t, "index", "list"), -1)
	}
	harness.WaitUntil(t, "the indexes are equal", func() error {
		if expected, actual := listIndexes(source), listIndexes(c); !slices.Equal(expected, actual) {
			return fmt.Errorf("the indexes are %q, expected %q", actual, expected)
		}
		return nil
	})
}

// The bounds of the TTLs follow from measured times, so a slow machine only widens them.
func TestPastStatesHaveTheirTTLsAndUndoAMistake(t *testing.T) {
	t.Parallel()
	const shortKey, longKey, shortTTL, slack = "/registry/events/shop/short", "/registry/events/shop/long", 8 * time.Second, 2 * time.Second
	source, location := startCluster(t, 1), filepath.Join(t.TempDir(), "archive")
	startTime := time.Now()
	source.putExpiringValue(t, longKey, time.Hour)
	writer := source.startSubcommand(t, "backup", "file://"+location, "--continuous")
	waitForOutput(t, writer, "saved a base")
	source.putValue(t, secretKey, "correct")
	revision := source.putExpiringValue(t, shortKey, shortTTL)
	writeDuration := time.Since(startTime)
	archived := openArchive(t, location, "")
	waitForArchive(t, archived, revision)
	pastTime := time.Now()
	_, err := source.client.Delete(harness.NewContext(t), secretKey)
	require.NoError(t, err)
	source.waitForDeletion(t, shortKey)

	_, continuousTTLs, _ := assembleState(t, archived, archive.Target{Revision: domain.Revision(revision)})
	path, singleTTLs := filepath.Join(t.TempDir(), "past.backup"), map[string]time.Duration{}
	source.RequireSubcommand(t, "backup", path, "--revision", strconv.FormatInt(revision, 10))
	file, err := backup.OpenFile(path, nil)
	require.NoError(t, err)
	defer file.Close()
	for page, err := range file.ReadPages(paging.DecodedValues) {
		require.NoError(t, err)
		for _, object := range page {
			singleTTLs[object.Key] = object.Deadline
		}
	}
	for _, ttls := range []map[string]time.Duration{continuousTTLs, singleTTLs} {
		require.InDelta(t, shortTTL, ttls[shortKey], float64(writeDuration+slack))
		require.InDelta(t, time.Hour, ttls[longKey], float64(writeDuration+slack))
		require.Zero(t, ttls[secretKey])
	}

	source.requireFailure(t, "need a continuous backup", "restore", path, "--verify-only", "--revision=1")
	source.requireFailure(t, "has a continuous backup", "backup", location)
	source.requireFailure(t, "needs a directory or a prefix", "backup", path, "--continuous")
	source.RequireSubcommand(t, "restore", location, "--time", pastTime.Format(time.RFC3339Nano), "--prefix", "/registry/secrets/", "--accept-unverified=owners,readability,deletions", "--controller-manager-stopped")
	require.Contains(t, source.readState(t, 0), secretKey)

	// A stop saves every acknowledged write.
	revision = source.putValue(t, "last", "")
	writer.Stop(t)
	require.GreaterOrEqual(t, parseRevision(t, source.RequireSubcommand(t, "restore", location, "--verify-only")), revision)
	startCluster(t, 1).requireFailure(t, "continuous backup of another cluster", "backup", location, "--continuous")
}

func TestGapLeadsToANewBaseThatAStandbyLoads(t *testing.T) {
	t.Parallel()
	source, standby, location := startCluster(t, 2, "--min-retention=0"), startCluster(t, 1), filepath.Join(t.TempDir(), "archive")
	source.putValue(t, secretKey, "deleted in the gap")
	source.RequireSubcommand(t, "index", "add", "pods", "--label=app")
	source.RequireSubcommand(t, "index", "remove", "events", "--field=involvedObject.name")
	writer := source.startSubcommand(t, "backup", location, "--continuous")
	waitForOutput(t, writer, "saved a base")
	standby.requireFailure(t, "is no standby", "restore", "--promote")
	follower := standby.startSubcommand(t, "restore", location, "--follow")
	waitForOutput(t, follower, "ready for the promotion")
	require.Contains(t, standby.RequireSubcommand(t, "status"), "the cluster is a standby")
	standby.waitForIndexes(t, source)
	source.RequireSubcommand(t, "index", "add", "secrets", "--label=app")
	standby.waitForIndexes(t, source)
	source.RequireSubcommand(t, "index", "remove", "pods", "--label=app")
	source.RequireSubcommand(t, "index", "add", "events", "--field=involvedObject.name")
	standby.waitForIndexes(t, source)

	writer.Stop(t)
	lastRevision := parseRevision(t, writer.ReadLog(t))
	id := regexp.MustCompile(`continuous backup (\w+) to`).FindStringSubmatch(source.RequireSubcommand(t, "status"))[1]
	require.Contains(t, source.RequireSubcommand(t, "cancel", "--backup", id), "cancelled")
	deleted, err := source.client.Delete(harness.NewContext(t), secretKey)
	require.NoError(t, err)
	_, err = source.client.Compact(harness.NewContext(t), source.putValue(t, "in the gap", ""))
	require.NoError(t, err)
	writer = source.startSubcommand(t, "backup", location, "--continuous")
	waitForOutput(t, writer, fmt.Sprintf("has removed changes after revision %d; taking a new base", lastRevision))
	waitForOutput(t, writer, "saved a base")
	source.requireFailure(t, fmt.Sprintf("pass --revision %d", lastRevision), "restore", location, "--verify-only", "--revision", strconv.FormatInt(deleted.Header.Revision, 10))
	waitForOutput(t, follower, "loading a later base")

	// A writer that was paused while another took over fails, and the other one prunes.
	writer.SendSignal(t, syscall.SIGSTOP)
	successor := source.startSubcommand(t, "backup", location, "--continuous", "--retention=1s")
	revision := source.putValue(t, "after the gap", "")
	waitForArchive(t, openArchive(t, location, ""), revision)
	writer.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, writer.WaitForExit(t))
	require.Contains(t, writer.ReadLog(t), "another continuous backup writes")
	successor.WaitUntil(t, "the first chain is pruned", func() error {
		if entries, _ := os.ReadDir(filepath.Join(location, "base")); len(entries) != 1 {
			return fmt.Errorf("the bases are %v", entries)
		}
		return nil
	})

	// The promotion needs no location.
	follower.WaitUntil(t, "the standby is current", func() error {
		match := regexp.MustCompile(`standby: at revision \d+`).FindString(standby.RequireSubcommand(t, "status"))
		if match == "" || parseRevision(t, match) < revision {
			return fmt.Errorf("the status has %q", match)
		}
		return nil
	})
	successor.Stop(t)
	standby.RequireSubcommand(t, "restore", "--promote")
	require.Zero(t, follower.WaitForExit(t))
	require.Equal(t, source.readState(t, 0), standby.readState(t, 0))
	standby.requireFailure(t, "not empty", "restore", location, "--follow")
}

func TestCompactionOfAnIdleClusterEndsNoChain(t *testing.T) {
	t.Parallel()
	for name, endsWithDeletion := range map[string]bool{"put": false, "deletion": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCompactionEndsNoChain(t, endsWithDeletion)
		})
	}
}

func checkCompactionEndsNoChain(t *testing.T, endsWithDeletion bool) {
	source, location := startSingleNode(t, 2), filepath.Join(t.TempDir(), "archive")
	runBackup := func(expected string, whileRunning func()) string {
		process := source.startSubcommand(t, "backup", location, "--continuous")
		waitForOutput(t, process, expected)
		whileRunning()
		process.Stop(t)
		require.Contains(t, process.ReadLog(t), "stopped after revision")
		return process.ReadLog(t)
	}
	var lastChangeRevision int64
	runBackup("saved a base", func() {
		source.putValue(t, secretKey, "replaced")
		lastChangeRevision = source.putValue(t, secretKey, "last")
		if endsWithDeletion {
			source.putValue(t, secretKey+"-live", "live")
			response, err := source.client.Delete(t.Context(), secretKey)
			require.NoError(t, err)
			lastChangeRevision = response.Header.Revision
		}
	})
	// The restart skips revisions, which the second run adds to the log, and then no longer holds.
	source.Restart(t)
	runBackup("continuing backup", func() {})
	output := runBackup("continuing backup", func() {
		harness.WaitUntil(t, "the last change is compacted", func() error {
			response, err := source.client.Get(t.Context(), secretKey)
			if err == nil {
				_, _ = source.client.Compact(t.Context(), response.Header.Revision) // A repetition is refused.
				_, err = source.client.Get(t.Context(), secretKey, clientv3.WithRev(lastChangeRevision))
			}
			if !errors.Is(err, rpctypes.ErrCompacted) {
				return errors.Join(fmt.Errorf("revision %d is not compacted", lastChangeRevision), err)
			}
			return nil
		})
	})
	require.NotContains(t, output, "new base")
}
