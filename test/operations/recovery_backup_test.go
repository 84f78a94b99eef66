package operations

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// The recovery changes the cluster's ID, and the command is not restarted.
func TestContinuousBackupOutlastsACatalogRecovery(t *testing.T) {
	t.Parallel()
	coordinator, storage := harness.RoleCoordinator, harness.RoleStorage
	d := startTLSDeployment(t, coordinator, coordinator, coordinator, storage, storage, storage, harness.RoleGateway)
	d.writeObjects("first")
	writer := harness.StartProcess(t, d.getPath("backup.log"), append([]string{d.binary}, d.listAdminArguments("backup", d.getPath("archive"), "--continuous")...)...)
	waitForBases := func(count int) {
		writer.WaitUntil(t, "a base is complete", func() error {
			if output := writer.ReadLog(t); strings.Count(output, "saved a base") < count {
				return errors.New(output)
			}
			return nil
		})
	}
	waitForBases(1)
	d.killNodes(1, 2, 3, 4, 5, 6, recoveryGateway)
	d.wipeNodes(2, 3)
	d.recoverCatalog("recovered", "placement rules are those of node 1")
	waitForBases(2)
	writer.Stop(t)
	require.Contains(t, writer.ReadLog(t), "the catalog was recovered")
	count, _, _ := strings.Cut(strings.TrimPrefix(harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", d.getPath("single"))...), "saved"), " at revision")
	require.Contains(t, harness.RequireCommand(t, d.binary, "restore", d.getPath("archive"), "--verify-only"), "verified"+count)
}
