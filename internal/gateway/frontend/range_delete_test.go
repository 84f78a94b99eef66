package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestRangeDeletionIsNotRefusedOnceItHasBegun(t *testing.T) {
	const key = "/registry/pods/default/web"
	f := startFixture(t, Options{})
	_, err := f.client.Put(f.ctx, key, "value")
	require.NoError(t, err)
	f.runOnLoop(func() { f.store.writeStatus = wire.StatusBusy })
	_, err = f.client.Delete(f.ctx, key)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	_, err = f.client.Delete(f.ctx, key, clientv3.WithPrefix())
	require.Equal(t, codes.Unavailable, status.Code(err))
}
