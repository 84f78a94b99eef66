package transport

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerEvictsSilentConnection(t *testing.T) {
	server := startNode(t, 2, "", func(options *Options) { options.MaxHandshakes = 1 })
	silent, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	defer func() { _ = silent.Close() }()
	startNode(t, 1, server.address).requireEcho(t, 2)
	_, _ = silent.Write([]byte("invalid hello")) // An open connection would answer with the server's hello.
	answer, _ := io.ReadAll(silent)
	require.Empty(t, answer)
}
