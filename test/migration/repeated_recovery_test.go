package migration

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestOwnersAreCheckedAfterRecoveryOfTwoShards(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, "/registry/configmaps/")
	cluster.RequireSubcommand(t, "shard", "add", "--nodes=7,8,9")
	cluster.MovePrefix(t, "/registry/leases/", 4)
	client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "test.backup")
	putValue(t, client, "/registry/configmaps/default/owner", encodeObject("owner"))
	putValue(t, client, orphanKey, encodeObject("dependent", "owner"))
	cluster.RequireSubcommand(t, "backup", path)
	cluster.KillNode(t, 7) // A survivor could still answer a read of the Lease.
	killMajority()

	// Both commands need the operator's statement while the Lease is unreadable.
	undo := startSubcommand(t, cluster.Endpoints, "restore", path, "--prefix", orphanKey)
	require.Equal(t, 1, undo.WaitForExit(t))
	require.Contains(t, undo.ReadLog(t), "pass --controller-manager-stopped")
	_, arguments := planShardRecovery(t, cluster, "3", "--empty")
	requireFailure(t, cluster, "you state that every instance is stopped", "recover", "shard", "3", "--empty")

	requireFailure(t, cluster, "repeat this command once all shards serve", arguments...)
	_, arguments = planShardRecovery(t, cluster, "4", "--empty")
	cluster.RequireSubcommand(t, arguments...)
	require.Contains(t, cluster.RequireSubcommand(t, "recover", "shard", "3", "--empty"), fmt.Sprintf("orphan %q", orphanKey))
}

func TestSealedFillCanBeRepeatedAfterExpiry(t *testing.T) {
	t.Parallel()
	const eventPrefix = "/registry/events/"
	cluster, killMajority := startWithSeparateShard(t, eventPrefix)
	client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "test.backup")
	putValue(t, client, eventKey+"-never", "event")
	for output := ""; !strings.Contains(output, "saved 2 objects"); {
		putValue(t, client, eventKey, "event", clientv3.WithLease(grantLease(t, client, 3)))
		output = cluster.RequireSubcommand(t, "backup", path)
	}
	putValue(t, client, eventKey+"-later", "event", clientv3.WithLease(grantLease(t, client, 3600)))
	cluster.RequireSubcommand(t, "backup", path+".later")
	killMajority()
	_, arguments := planShardRecovery(t, cluster, "3", "--backup", path)
	runUntilOperation(t, cluster, ingest.FinishFill, arguments)
	harness.WaitUntil(t, "the restored key expires", func() error {
		var reply ingest.Reply
		err := callIngestWithReply(t.Context(), cluster.Endpoints[0], ingest.Request{Operation: ingest.ReadFilled, Span: keyspace.NewPrefixSpan(eventPrefix)}, &reply)
		if err == nil && len(reply.KeyValues) != 1 {
			err = fmt.Errorf("the shard has %d keys", len(reply.KeyValues))
		}
		return err
	})
	_, otherArguments := planShardRecovery(t, cluster, "3", "--backup", path+".later")
	requireFailure(t, cluster, "has ended the fill", otherArguments...)
	cluster.RequireSubcommand(t, arguments...)
	require.Len(t, listObjects(t, client, 0), 1)
}

// runUntilOperation runs a command whose call of operation does not reach the gateway.
func runUntilOperation(t *testing.T, cluster *harness.Cluster, operation ingest.Operation, arguments []string) {
	proxy := startProxy(t, harness.DialWithStaticWindows(t, cluster.Endpoints[0]), func(_ string, message []byte) []byte {
		if request := (ingest.Request{}); codec.Decode(message, &request) == nil && request.Operation == operation {
			return nil
		}
		return message
	})
	require.Equal(t, 1, startSubcommand(t, []string{proxy}, arguments...).WaitForExit(t))
}

// The withheld call could arrive at any time, and must not open a part of a later backup to clients.
func TestFillIsSealedBeforeItsFinishIsSent(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, podPrefix)
	path := filepath.Join(t.TempDir(), "test.backup")
	putValue(t, harness.NewClient(t, cluster.Endpoints), getPodKey(0), "value")
	cluster.RequireSubcommand(t, "backup", path)
	killMajority()
	_, backupArguments := planShardRecovery(t, cluster, "3", "--backup", path)
	runUntilOperation(t, cluster, ingest.Fill, backupArguments)
	_, arguments := planShardRecovery(t, cluster, "3", "--empty")
	runUntilOperation(t, cluster, ingest.FinishFill, arguments)
	requireFailure(t, cluster, "has ended the fill", backupArguments...)
}

// kube-apiserver indexes the key of a failed compare without a check.
func TestCompactorGetsAnErrorAfterARecoveryHasLostItsKey(t *testing.T) {
	t.Parallel()
	const key = keyspace.CompactionKey
	cluster, killMajority := startWithSeparateShard(t)
	cluster.RequireSubcommand(t, "shard", "remove", "2")
	client := harness.NewClient(t, cluster.Endpoints)
	claimCompaction := func(version int64) error {
		_, err := client.Txn(harness.NewContext(t)).If(clientv3.Compare(clientv3.Version(key), "=", version)).Then(clientv3.OpPut(key, "0")).Else(clientv3.OpGet(key)).Commit()
		return err
	}
	require.NoError(t, claimCompaction(1), "without a recovery, the answer is etcd's")
	require.NoError(t, claimCompaction(0))
	killMajority()
	_, arguments := planShardRecovery(t, cluster, "3", "--empty")
	cluster.RequireSubcommand(t, arguments...)
	require.ErrorContains(t, claimCompaction(1), "etcdctl put compact_rev_key 0")
	require.NoError(t, claimCompaction(0))
	require.NoError(t, claimCompaction(7))
}

func TestShardIsRecoveredFromARunningContinuousBackup(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, podPrefix)
	client, location := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "archive")
	writer := startSubcommand(t, cluster.Endpoints, "backup", location, "--continuous")
	waitForOutput(t, writer, "saved a base")
	revision := putValue(t, client, getPodKey(0), encodeObject("pod"))
	writer.WaitUntil(t, "the backup has the write", func() error {
		_, err := cluster.RunSubcommand(t.Context(), "restore", location, "--verify-only", "--revision", fmt.Sprint(revision))
		return err
	})
	killMajority()
	_, arguments := planShardRecovery(t, cluster, "3", "--backup", location)
	runUntilOperation(t, cluster, ingest.FinishFill, arguments)
	waitForOutput(t, writer, "taking a new base")
	cluster.RequireSubcommand(t, arguments...)
	require.Len(t, listObjects(t, client, 0), 1)

	revision = putValue(t, client, getPodKey(1), encodeObject("later"))
	writer.WaitUntil(t, "the backup has the recovered cluster", func() error {
		output, err := cluster.RunSubcommand(t.Context(), "restore", location, "--verify-only", "--revision", fmt.Sprint(revision))
		if err == nil {
			require.Contains(t, output, "verified 2 objects")
		}
		return err
	})
}
