package migration

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

const orphanKey = "/registry/secrets/default/newer"

// startWithSeparateShard puts prefixes on shard 3, whose nodes have no other replica.
func startWithSeparateShard(t *testing.T, prefixes ...string) (cluster *harness.Cluster, killMajority func()) {
	cluster = harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1, StorageNodeCount: 6})
	for _, command := range []string{"balancer off", "shard add --nodes 4,5,6", "shard remove 1", "shard add --nodes 7,8,9"} {
		cluster.RequireSubcommand(t, strings.Fields(command)...)
	}
	for _, prefix := range prefixes {
		cluster.MovePrefix(t, prefix, 3)
	}
	return cluster, func() {
		cluster.KillNode(t, 8)
		cluster.KillNode(t, 9)
	}
}

// planRecovery returns the plan to recover shard 3, and the arguments that confirm it.
func (p *controlPlane) planRecovery(flags ...string) (plan string, arguments []string) {
	return planShardRecovery(p.t, p.Cluster, "3", flags...)
}

func planShardRecovery(t *testing.T, cluster *harness.Cluster, shard string, flags ...string) (plan string, arguments []string) {
	arguments = append([]string{"recover", "shard", shard}, flags...)
	var confirmation string
	harness.WaitUntil(t, "the command prints a plan", func() (err error) {
		plan, err = cluster.RunSubcommand(harness.NewContext(t), arguments...)
		require.Error(t, err)
		confirmation = regexp.MustCompile(`--confirm \w+`).FindString(err.Error())
		if confirmation == "" || regexp.MustCompile(`new shard on nodes [\d,]*[89]`).MatchString(plan) {
			return err
		}
		return nil
	})
	return plan, slices.Concat(arguments, strings.Fields(confirmation))
}

func TestShardRecoveryNamesOrphansBeforeTheirDeletion(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, "/registry/configmaps/")
	p, path := startControlPlane(t, cluster), filepath.Join(t.TempDir(), "test.backup")
	p.startManager()
	p.createOwnerChain("default", "older")
	p.RequireSubcommand(t, "backup", path)
	p.createOwnerChain("default", "newer")
	killMajority()
	var arguments []string
	for _, flags := range [][]string{nil, {"--empty"}, {"--backup", path}} {
		var plan string
		plan, arguments = p.planRecovery(flags...)
		require.Contains(t, plan, "garbage collector")
		requireFailure(t, cluster, runningManagerError, arguments...)
	}
	p.manager.Kill()
	output := p.RequireSubcommand(t, arguments...)
	require.Equal(t, []string{fmt.Sprintf("orphan %q", orphanKey)}, regexp.MustCompile(`orphan ".*`).FindAllString(output, -1))
	p.runKubectl(`patch secret newer --patch={"metadata":{"ownerReferences":null}}`)
	p.startManager("--leader-elect=false")
	require.Equal(t, "secret/newer\nsecret/older\n", p.runKubectl("get secrets --output=name"))
}

// kube-controller-manager exits without its lease. Its supervisor restarts it, and it waits for the shard.
func TestShardRecoveryFailsIfTheLostLeaseIsAcquired(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, "/registry/configmaps/default/", "/registry/leases/")
	p, path := startControlPlane(t, cluster, createEncryptionFlag(t, "secrets")), filepath.Join(t.TempDir(), "test.backup")
	p.startManager()
	p.createOwnerChain("default", "newer")
	killMajority()
	p.manager.Kill()
	p.manager = p.server.StartControllerManager(t, "--leader-elect=true")
	plan, arguments := p.planRecovery("--empty")
	require.Contains(t, plan, "Its lease is on this shard")
	_, err := p.RunSubcommand(harness.NewContext(t), arguments...)
	require.ErrorContains(t, err, "during the command")
	p.runKubectl("wait --timeout=2m --for=delete secret/newer")
	p.RequireSubcommand(t, "backup", path, fmt.Sprint("--revision=", parseNumber(t, err.Error(), "backup --revision")))
	require.Contains(t, p.RequireSubcommand(t, "restore", path, "--prefix="+orphanKey, "--dry-run"), "1 created")
}
