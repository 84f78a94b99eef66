package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

func TestListOfAnUnchangedNamespaceNeedsNoRound(t *testing.T) {
	c := startCluster(t, 1, 3, gateway.Options{})
	request := gateway.ListRequest{Span: getNamespaceSpan(1), Limit: 10}
	c.write(request.Span.Start+"a", wire.MutationPut)
	var scan wire.ScanRequest
	hasRounds := true
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if typed, isScan := message.(*wire.ScanRequest); isScan {
			scan = *typed
		}
		return hasRounds || from < firstStorageID || to != coordinatorID
	}
	c.write(getNamespaceSpan(2).Start+"a", wire.MutationPut)
	_, err := c.list(request)
	require.NoError(t, err)
	require.Equal(t, scan.Revision, scan.MinClosed, "an earlier release may have written without declaring the namespace")

	c.write(getNamespaceSpan(0).Start+"a", wire.MutationPut)
	c.RunFor(time.Second)
	lastRevision := c.write(getNamespaceSpan(2).Start+"a", wire.MutationPut)
	hasRounds = false
	result, err := c.list(request)
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.HeaderRevision, lastRevision)
	c.checkList(request, result)
}
