package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func TestSplitAtKeysAcceptsUpTo1024Parts(t *testing.T) {
	c := startCluster(t, 1, 3)
	request := admin.SplitRequest{Target: movePods.Target}
	for index := range 1024 {
		request.AtKeys = append(request.AtKeys, fmt.Sprintf("/registry/pods/namespace-%04d/", index))
	}
	require.ErrorContains(t, c.callAdmin(admin.MethodSplit, request, nil), "fewer than 1024 elements")
	request.AtKeys = request.AtKeys[1:]
	goal := c.submitCommand(admin.MethodSplit, request)
	require.Len(t, goal.Rules, 1024)
	c.waitForGoal(goal)
}
