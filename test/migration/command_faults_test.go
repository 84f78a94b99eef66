package migration

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// commandTrial is a command with the servers that it runs against.
type commandTrial struct {
	endpoint  string
	arguments []string
	// prepareRepeat, if set, takes the documented steps after an interruption.
	prepareRepeat func()
	// finishedMessage, if set, is how a repeated command fails if the interrupted one has had its whole effect.
	finishedMessage string
	// verifyAndRevert compares the result, and then makes changes that a late call must not undo.
	verifyAndRevert func()
	// cluster is nil if endpoint is an etcd.
	cluster *harness.Cluster
}

// TestCommandsSurviveEndpointFaults injects each fault at a command's middle data call, or with KSHARD_TEST_FULL_SIZE at each one.
func TestCommandsSurviveEndpointFaults(t *testing.T) {
	t.Parallel()
	for name, prepareTrial := range listCommandTrials(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var callCount int
			t.Run(string(faultSilentEndpoint), func(t *testing.T) { callCount = runCommandTrial(t, prepareTrial(t), faultSilentEndpoint, 0) })
			require.Positive(t, callCount)
			for faultIndex := range callCount {
				if faultIndex != callCount/2 && os.Getenv("KSHARD_TEST_FULL_SIZE") == "" {
					continue
				}
				for _, fault := range []endpointFault{faultPause, faultLostReply, faultInterruption} {
					t.Run(fmt.Sprint(fault, " at call ", faultIndex), func(t *testing.T) {
						t.Parallel()
						runCommandTrial(t, prepareTrial(t), fault, faultIndex)
					})
				}
			}
		})
	}
}

func runCommandTrial(t *testing.T, trial commandTrial, fault endpointFault, faultIndex int) (callCount int) {
	if fault == faultPause && trial.cluster == nil {
		fault = faultWithheldRequest
	}
	faulty := startFaultyEndpoint(t, trial.endpoint, fault, faultIndex)
	endpoints := []string{faulty.address}
	switch fault {
	case faultSilentEndpoint:
		listener, err := net.Listen("tcp", harness.FormatLoopbackAddress(harness.ReservePorts(t, 1)))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		endpoints = []string{listener.Addr().String(), faulty.address}
	case faultPause:
		// The second endpoint answers only after the pause, so that the command selects the first.
		endpoints = append(endpoints, startProxy(t, faulty.backend, func(_ string, request []byte) []byte {
			select {
			case <-faulty.injected:
			case <-faulty.stopped:
			}
			return request
		}))
	case faultInterruption:
		interrupted := startSubcommand(t, endpoints, trial.arguments...)
		interrupted.WaitUntil(t, "the command reaches the fault", faulty.checkInjection)
		interrupted.Kill()
		if trial.prepareRepeat != nil {
			trial.prepareRepeat()
		}
	case faultLostReply:
	}
	if command := startSubcommand(t, endpoints, trial.arguments...); command.WaitForExit(t) != 0 {
		require.True(t, fault == faultInterruption && trial.finishedMessage != "", "the command failed: %s", command.ReadLog(t))
		require.Contains(t, command.ReadLog(t), trial.finishedMessage)
	}
	if fault != faultSilentEndpoint {
		require.NoError(t, faulty.checkInjection())
	}
	trial.verifyAndRevert()
	expected := trial.describeState(t)
	callCount = faulty.replayCalls(t)
	require.Equal(t, expected, trial.describeState(t), "the late calls had an effect")
	return callCount
}

func (c commandTrial) describeState(t *testing.T) []any {
	state := []any{listObjects(t, harness.NewClient(t, []string{c.endpoint}), 0)}
	if c.cluster != nil {
		status := c.cluster.GetStatus(t)
		state = append(state, status.Spans, len(status.Shards), c.cluster.RequireSubcommand(t, "rule", "list"), c.cluster.RequireSubcommand(t, "settings"))
	}
	return state
}

func startTrialCluster(t *testing.T) (*harness.Cluster, *clientv3.Client) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 2, StorageNodeCount: 4})
	return cluster, harness.NewClient(t, cluster.Endpoints)
}

func createTrialPods(t *testing.T, client *clientv3.Client) []object {
	for index := range 4 {
		putValue(t, client, getPodKey(10*index), fmt.Sprint("value ", index))
	}
	return listObjects(t, client, 0)
}

func deleteAllObjects(t *testing.T, client *clientv3.Client) (deletedCount int64) {
	response, err := client.Delete(harness.NewContext(t), "\x00", clientv3.WithFromKey())
	require.NoError(t, err)
	return response.Deleted
}

// resetEtcd stands for the recreation of an etcd.
func resetEtcd(t *testing.T, client *clientv3.Client) {
	deleteAllObjects(t, client)
	response, err := client.Leases(harness.NewContext(t))
	require.NoError(t, err)
	for _, lease := range response.Leases {
		_, err := client.Revoke(harness.NewContext(t), lease.ID)
		require.NoError(t, err)
	}
}

// verifyAndDeleteObjects compares keys and values, and revisions only with areRevisionsKept.
func verifyAndDeleteObjects(t *testing.T, client *clientv3.Client, expected []object, areRevisionsKept bool) {
	lists := [2][]object{slices.Clone(expected), listObjects(t, client, 0)}
	for _, objects := range lists {
		for index := 0; index < len(objects) && !areRevisionsKept; index++ {
			objects[index] = object{Key: objects[index].Key, ValueHash: objects[index].ValueHash}
		}
	}
	require.Equal(t, lists[0], lists[1])
	deleteAllObjects(t, client)
}

func listCommandTrials(t *testing.T) map[string]func(*testing.T) commandTrial {
	source, sourceClient := startTrialCluster(t)
	saved, backupPath := createTrialPods(t, sourceClient), filepath.Join(t.TempDir(), "source.backup")
	source.RequireSubcommand(t, "backup", backupPath)
	trials := listAdminTrials()
	trials["backup"] = func(t *testing.T) commandTrial {
		path := filepath.Join(t.TempDir(), "trial.backup")
		return commandTrial{endpoint: source.Endpoints[0], cluster: source, arguments: []string{"backup", path}, verifyAndRevert: func() {
			cluster, client := startTrialCluster(t)
			cluster.RequireSubcommand(t, "restore", path)
			require.Equal(t, saved, listObjects(t, client, 0))
		}}
	}
	trials["restore"] = func(t *testing.T) commandTrial { return prepareLoadTrial(t, saved, true, "restore", backupPath) }
	trials["undo"] = func(t *testing.T) commandTrial {
		return prepareLoadTrial(t, saved, false, "restore", backupPath, "--prefix=/", "--allow-other-cluster")
	}
	trials["import"] = func(t *testing.T) commandTrial {
		etcd := harness.StartEtcd(t)
		return prepareLoadTrial(t, createTrialPods(t, harness.NewClient(t, []string{etcd})), true, "import", "--source-endpoints", etcd, "--quiet-period=1s")
	}
	trials["export"] = func(t *testing.T) commandTrial {
		etcd := startLoadTarget(t)
		client := harness.NewClient(t, []string{etcd})
		return commandTrial{
			endpoint: etcd, arguments: []string{"restore", backupPath, "--to-etcd", minRevisionFlag},
			prepareRepeat: func() { resetEtcd(t, client) }, verifyAndRevert: func() { verifyAndDeleteObjects(t, client, saved, false) },
		}
	}
	trials["recover shard"] = func(t *testing.T) commandTrial {
		cluster, killMajority := startWithSeparateShard(t, podPrefix)
		client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "trial.backup")
		expected := createTrialPods(t, client)
		cluster.RequireSubcommand(t, "backup", path)
		killMajority()
		_, arguments := planShardRecovery(t, cluster, "3", "--backup", path)
		return commandTrial{
			endpoint: cluster.Endpoints[0], cluster: cluster, arguments: arguments, finishedMessage: "already serves clients",
			verifyAndRevert: func() { verifyAndDeleteObjects(t, client, expected, false) },
		}
	}
	return trials
}

// prepareLoadTrial is for a command that writes expected to an empty cluster.
func prepareLoadTrial(t *testing.T, expected []object, areRevisionsKept bool, arguments ...string) commandTrial {
	cluster, client := startTrialCluster(t)
	return commandTrial{
		endpoint: cluster.Endpoints[0], cluster: cluster, arguments: arguments, finishedMessage: "is not empty",
		verifyAndRevert: func() { verifyAndDeleteObjects(t, client, expected, areRevisionsKept) },
	}
}
