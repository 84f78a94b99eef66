package operations

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// startNodeAfter runs the shell command setup in the node's process first.
func (d *deployment) startNodeAfter(t *testing.T, id int, setup string) *harness.Process {
	return harness.StartProcess(t, d.getPath("node-%d.log", id),
		slices.Concat([]string{"sh", "-c", setup + `; exec "$@"`, "sh", d.binary}, d.listNodeArguments(id))...)
}

func TestNodeServesWhileNobodyReadsItsLog(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	require.NoError(t, syscall.Mkfifo(d.getPath("pipe"), 0o600))
	pipe, err := os.OpenFile(d.getPath("pipe"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, pipe.Close()) }()
	require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = pipe.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	node := d.startNodeAfter(t, 1, fmt.Sprintf("exec 2>%q", d.getPath("pipe")))
	client := connectTo(t, d.getClientAddress(1))
	waitForPut(t, client, "saved")
	requireValue(t, client, "saved")
	metrics, err := fetchURL(http.DefaultClient, "http://"+d.getMetricsAddress(1)+"/metrics")
	require.NoError(t, err)
	require.Contains(t, metrics, "kshard_dropped_log_lines_total")
	node.SendSignal(t, syscall.SIGTERM)
	require.Zero(t, node.WaitForExit(t))
}

func TestNodeRefusesClientsBeyondItsDescriptors(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	node := d.startNodeAfter(t, 1, "ulimit -n 1024")
	client := connectTo(t, d.getClientAddress(1))
	waitForPut(t, client, "first")
	// New connections replace the silent ones.
	sockets := openConnections(t, d.getClientAddress(1), 1100)
	for range 1100 {
		socket, _ := tryHandshake(t, d.getClientAddress(1))
		sockets = append(sockets, socket)
	}
	waitForLogLine(t, node, "refusing client connections")
	_, err := fetchURL(http.DefaultClient, "http://"+d.getMetricsAddress(1)+"/readyz")
	require.NoError(t, err)
	// These writes need new log segments and table files.
	value := generateRandomText(1 << 20)
	for index := range 200 {
		_, err := client.Put(harness.NewContext(t), fmt.Sprint(testKey, index), value)
		require.NoError(t, err)
	}
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
	waitForPut(t, connectTo(t, d.getClientAddress(1)), "last")
	require.NotContains(t, node.ReadLog(t), "too many open files")
}

func generateRandomText(size int) string {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return text.String()
}
