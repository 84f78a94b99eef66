package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

// The nodes of these tests have no boot record, so each start is that of a restarted machine.
func TestStatusNamesWhyTheCatalogWaitsForAnOperator(t *testing.T) {
	c := startCluster(t, 1, 3)
	requireReason := func(expected string) {
		t.Helper()
		err := c.callAdmin(admin.MethodStatus, admin.StatusRequest{}, nil)
		require.ErrorIs(t, err, admin.ErrUnavailable)
		require.ErrorContains(t, err, expected)
	}
	c.stopNode(2)
	c.stopNode(3)
	requireReason("nodes [2 3] do not answer; start them")

	c.startNode(3)
	requireReason("the coordinators [3] wait until the absent coordinators [2] have confirmed their disks")
	requireReason("--accept-copied-disk")

	c.stopNode(3)
	c.disks[3] = nil
	c.startNode(3)
	requireReason("nodes [3] have lost the disks of their replicas, and nodes [2] do not answer")
	requireReason("kshard recover catalog")
}
