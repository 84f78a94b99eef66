//go:build linux

package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

const intactText, alteredText = "intact value", "broken value"

func (n *node) findDatabase() string { return n.findStoreFile("replica-*") }

// replaceStoredText replaces oldText in the values of a stopped node, and returns the number of those values.
func replaceStoredText(t *testing.T, n *node, oldText, newText string) (valueCount int) {
	editDatabase(t, n.findDatabase(), func(db *pebble.DB, iterator *pebble.Iterator) {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if bytes.Contains(iterator.Value(), []byte(oldText)) {
				valueCount++
				require.NoError(t, db.Set(iterator.Key(), bytes.ReplaceAll(iterator.Value(), []byte(oldText), []byte(newText)), pebble.NoSync))
			}
		}
	})
	return valueCount
}

func (c *testCluster) waitForAlarm(n *node, kind cluster.AlarmKind, isResolved bool) {
	c.waitForStatus(fmt.Sprintf("%s has the alarm %q with is_resolved %t", n, kind, isResolved), func(status admin.Status) error {
		alarms := status.Nodes[n.ID-1].Alarms
		if !slices.ContainsFunc(alarms, func(alarm cluster.Alarm) bool { return alarm.Kind == kind && alarm.IsResolved == isResolved }) {
			return fmt.Errorf("%s has the alarms %v", n, alarms)
		}
		return nil
	})
}

func TestAlteredValueIsNeitherServedNorCopied(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3})
	const prefix = podsPrefix + "default/"
	names, firstRevision := []string{"read", "compared", "replaced", "listed"}, c.putKey(prefix+"watched", intactText)
	for _, name := range names {
		c.putKey(prefix+name, intactText)
	}
	c.deleteKey(prefix + "watched")
	altered := c.waitForLeader(1)
	followers := excludeNodes(c.listNodes(storageRole), altered)
	emptied, intact := followers[0], followers[1]
	intact.stopProcess()
	c.putKey(podsPrefix+"other/last", "") // The longer log makes altered the next leader.
	altered.stopProcess()
	killNodes(emptied)
	require.Equal(t, len(names)+1, replaceStoredText(t, altered, intactText, alteredText))
	emptied.wipeDisk()
	startNodes(altered, emptied, intact)

	require.Equal(t, intactText, string(c.getRange(prefix + "read").Kvs[0].Value))
	compared := retryRequest(t, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return c.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(prefix+"compared"), "=", 0)).Else(clientv3.OpGet(prefix + "compared")).Commit()
	})
	require.Equal(t, intactText, string(compared.Responses[0].GetResponseRange().Kvs[0].Value))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	replaced, err := c.client.Put(ctx, prefix+"replaced", intactText, clientv3.WithPrevKV())
	require.NoError(t, err)
	require.Equal(t, intactText, string(replaced.PrevKv.Value))
	require.EqualValues(t, 1, replaced.PrevKv.Version)
	listed := c.getRange(prefix, clientv3.WithPrefix()).Kvs
	require.Len(t, listed, len(names))
	for _, keyValue := range listed {
		require.Equal(t, intactText, string(keyValue.Value))
	}
	history := <-c.client.Watch(ctx, prefix+"watched", clientv3.WithRev(firstRevision))
	require.NotEmpty(t, history.Events)
	require.Equal(t, intactText, string(history.Events[0].Kv.Value))

	c.waitForAlarm(altered, "altered_value", true)
	require.Empty(t, c.waitUntilHealthy().Nodes[intact.ID-1].Alarms)
	for _, n := range c.listNodes(storageRole) {
		n.stopProcess()
		require.Zero(t, replaceStoredText(t, n, alteredText, intactText), "altered values on %s", n)
	}
}

// No value's checksum shows a missing record, so the operator must settle this dispute as docs/recovery.md says.
func TestReplicaAndItsCopyDoNotOutvoteAThird(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3})
	const key = podsPrefix + "default/only"
	c.putKey(key, intactText)
	diverged := c.waitForLeader(1)
	followers := excludeNodes(c.listNodes(storageRole), diverged)
	copied, intact := followers[0], followers[1]
	for _, n := range []*node{intact, copied, diverged} {
		n.stopProcess()
	}
	deleteLastRecord(t, diverged.findDatabase())
	require.NoError(t, os.RemoveAll(copied.findDatabase()))
	startNodes(diverged, copied)
	c.waitForAlarm(copied, cluster.AlarmDamaged, true)
	// The lineage must survive a crash. The first comparison follows the leader's start.
	killNodes(diverged, copied)
	startNodes(intact, diverged, copied)
	c.waitForAlarm(intact, cluster.AlarmNoMajority, false)

	killNodes(diverged, copied)
	for _, n := range []*node{diverged, copied} {
		require.NoError(t, os.Rename(n.findDatabase(), filepath.Join(n.getMountPoint(), "rejected")))
	}
	startNodes(diverged, copied)
	c.waitForAlarm(intact, cluster.AlarmNoMajority, true)
	c.waitUntilHealthy()
	checkpoints, err := filepath.Glob(filepath.Join(intact.getDataDirectory(), "store", "disputed-replica-*", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, checkpoints)
	killNodes(intact)
	require.Len(t, c.getRange(key).Kvs, 1)
}
