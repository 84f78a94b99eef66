package frontend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

func TestTxnResponseMayExceedTheMemoryLimit(t *testing.T) {
	const key, readCount = "/registry/configmaps/default/large", 40
	f, value := startFixture(t, Options{Memory: flowcontrol.NewBudget(32 << 20)}), strings.Repeat("x", 1<<20)
	operations := []clientv3.Op{clientv3.OpPut(key, value)}
	for range readCount {
		operations = append(operations, clientv3.OpGet(key))
	}
	response, err := f.client.Txn(f.ctx).Then(operations...).Commit()
	require.NoError(t, err)
	require.Len(t, response.Responses, 1+readCount)
	for _, read := range response.Responses[1:] {
		require.True(t, value == string(read.GetResponseRange().Kvs[0].Value))
	}
}
