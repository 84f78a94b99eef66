package operations

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// requireFailure returns the output of a command that must fail with expectedText.
func (d *recoveryDeployment) requireFailure(expectedText string, arguments ...string) string {
	d.t.Helper()
	_, err := harness.RunCommand(harness.NewContext(d.t), d.binary, arguments...)
	require.ErrorContains(d.t, err, expectedText)
	return err.Error()
}

func (d *recoveryDeployment) sendDataCall(request ingest.Request) error {
	client, err := admin.NewClient([]string{d.getClientAddress(recoveryGateway)}, d.loadTLSConfig(d.t, "admin"))
	require.NoError(d.t, err)
	defer client.Close()
	return client.Invoke(harness.NewContext(d.t), admin.DataMethod, codec.Append(nil, &request), func([]byte) error { return nil })
}

func TestRecoverShardWithWrongBackups(t *testing.T) {
	t.Parallel()
	other := startDisjointShards(t)
	harness.RequireCommand(t, other.binary, other.listAdminArguments("backup", other.getPath("other.backup"))...)
	other.killNodes(1, 2, 3, 4, 5, 6, recoveryGateway)

	d := startDisjointShards(t)
	listArguments := func(path string, flags ...string) []string {
		return d.listAdminArguments(slices.Concat([]string{"recover", "shard", "4", "--backup", path}, flags)...)
	}
	oldPath, newPath, partialPath := d.getPath("old.backup"), d.getPath("new.backup"), d.getPath("partial.backup")
	harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", oldPath)...)
	d.writeObjects("second")
	harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", newPath)...)
	d.wipeNodes(4, 5, 6)
	d.startNodes(4, 5, 6)
	harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", partialPath, "--skip-unreachable")...)

	confirmation := d.waitForPlan("nothing has changed", listArguments(newPath)...)
	requireRefusals := func() {
		d.requireFailure("belongs to another plan", listArguments(oldPath, "--confirm", confirmation)...)
		d.requireFailure("lacks all keys of shard 4", listArguments(partialPath, "--confirm", confirmation)...)
		d.requireFailure("backup of another cluster", listArguments(other.getPath("other.backup"), "--confirm", confirmation)...)
		d.requireFailure("belongs to another plan", listArguments(other.getPath("other.backup"), "--confirm", confirmation, "--allow-other-cluster")...)
		d.requireFailure("belongs to another plan", d.listAdminArguments("recover", "shard", "4", "--empty", "--confirm", confirmation)...)
	}
	requireRefusals()
	d.startUnfinishedRecovery()
	requireRefusals()

	// An interrupted command with another backup has left a different value and a surplus key.
	leftover := ingest.Request{Operation: ingest.Fill, Shard: 4}
	for _, name := range []string{"a/surplus", "first/0", "z/surplus"} {
		leftover.KeyValues = append(leftover.KeyValues, domain.KeyValue{Key: lostPrefix + name, Value: payload.Encode([]byte("other")), ModRevision: 1, Version: 1})
	}
	require.NoError(t, d.sendDataCall(leftover))
	require.Contains(t, harness.RequireCommand(t, d.binary, listArguments(newPath, "--confirm", confirmation)...), "restored 40 objects")
	require.Error(t, d.sendDataCall(leftover))
	d.requireObjects()
}

func TestRecoverShardThatIsLostDuringItsFill(t *testing.T) {
	t.Parallel()
	d := startDisjointShards(t)
	path := d.getPath("kshard.backup")
	harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", path)...)
	d.wipeNodes(4, 5, 6)
	d.startNodes(4, 5, 6)
	d.startUnfinishedRecovery()
	require.NoError(t, d.sendDataCall(ingest.Request{Operation: ingest.SealFill, Shard: 4}))
	first := d.listAdminArguments("recover", "shard", "4", "--backup", path)
	first = append(first, "--confirm", d.waitForPlan("nothing has changed", first...))
	d.requireFailure("has ended the fill", first...)

	d.wipeNodes(4, 5, 6)
	d.startNodes(4, 5, 6)
	second := d.listAdminArguments("recover", "shard", "5", "--backup", path)
	d.requireFailure("until `kshard recover shard 4` has finished", append(second, "--confirm", d.waitForPlan("has 20 objects", second...))...)
	d.requireRefusal()
	harness.RequireCommand(t, d.binary, first...)
	d.requireObjects()
}

func TestRecoverCatalogAfterMistakes(t *testing.T) {
	t.Parallel()
	coordinator, storage := harness.RoleCoordinator, harness.RoleStorage
	d := startTLSDeployment(t, coordinator, coordinator, coordinator, storage, storage, storage, harness.RoleGateway)
	d.writeObjects("first")
	d.requireFailure("in use by process", d.listDiskArguments(4, "data-4", "inspect")...)
	d.killNodes(1, 4, 5, 6, recoveryGateway)
	d.wipeNodes(2, 3)
	d.requireFailure("check --data-dir", d.listDiskArguments(4, "mistyped", "inspect")...)
	require.NoDirExists(t, d.getPath("mistyped"))
	d.requireFailure("no data of a node", d.listDiskArguments(4, ".", "inspect")...)
	require.NoDirExists(t, d.getPath("store"))
	d.requireFailure("belongs to node 5", d.listDiskArguments(4, "data-5", "inspect")...)

	// The first plan has an empty directory in place of the disk of node 4.
	planPath := d.getPath("first.plan")
	arguments := d.inspectDisks(planPath)
	staleConfirmation := d.waitForPlan("nothing has changed", arguments...)
	require.NoError(t, os.Mkdir(d.getPath("empty"), 0o700))
	d.writeReport(4, "empty")
	d.requireFailure("belongs to another plan", append(arguments, "--confirm", staleConfirmation)...)
	d.confirmCommand("Node 4 has no replica", arguments...)
	plan, err := os.ReadFile(planPath)
	require.NoError(t, err)
	d.requireFailure("already holds a complete plan", append(arguments, "--confirm", d.waitForPlan("Node 4 has no replica", arguments...))...)
	repeatedPlan, err := os.ReadFile(planPath)
	require.NoError(t, err)
	require.Equal(t, plan, repeatedPlan)
	require.NoError(t, os.WriteFile(d.getPath("changed.plan"), bytes.Replace(plan, []byte("/events/"), []byte("/eventz/"), 1), 0o600))
	for _, name := range []string{"changed.plan", "node-1.report"} {
		d.requireFailure("is not the output of", d.listDiskArguments(1, "data-1", "apply", d.getPath("%s", name))...)
	}
	d.applyPlan(planPath, 1, 2, 3, 5, 6)
	d.requireFailure("build a new plan with another --output", d.listDiskArguments(4, "data-4", "apply", planPath)...)

	// The nodes start with the second plan, although node 6 has not received it.
	planPath = d.getPath("second.plan")
	d.confirmCommand("Revisions continue", d.inspectDisks(planPath)...)
	d.applyPlan(planPath, 1, 2, 3, 4, 5)
	d.startNodes(1, 2, 3, 4, 5, recoveryGateway)
	waitForPut(t, d.connectWithTLS(t, recoveryGateway, "client"), "second")
	d.killNodes(1, 2, 3, 4, 5, recoveryGateway)
	d.requireFailure("apply that plan to it", d.inspectDisks(d.getPath("third.plan"))...)
	d.applyPlan(planPath, 1, 6)
	d.recoverCatalog("third", "Revisions continue")
}
