package transfer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/gateway"
)

func TestCallIsRepeatedWhileItsShardIsDown(t *testing.T) {
	results := []error{status.Error(codes.ResourceExhausted, gateway.ErrShardDown.Error()), nil}
	_, err := callEtcd(t.Context(), func(context.Context) (response struct{}, err error) {
		err, results = results[0], results[1:]
		return response, err
	})
	require.NoError(t, err)
}
