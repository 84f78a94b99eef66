package operations

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// startWithTLS starts every node, and returns their processes and a client of node 1.
func (d *deployment) startWithTLS(t *testing.T, flags ...string) (nodes []*harness.Process, client *clientv3.Client) {
	d.createCertificates(t)
	for index := range d.roles {
		nodes = append(nodes, d.startNode(t, index+1, append(d.listNodeTLSFlags(index+1), flags...)...))
	}
	client = d.connectWithTLS(t, 1, "client")
	waitForPut(t, client, "value")
	return nodes, client
}

func putNumberedKeys(t *testing.T, client *clientv3.Client, prefix string, keyCount int, value string) {
	var group sync.WaitGroup
	ctx := harness.NewContext(t)
	for index := range keyCount {
		group.Go(func() {
			_, err := client.Put(ctx, fmt.Sprintf("%s%05d", prefix, index), value)
			assert.NoError(t, err)
		})
		if index%200 == 199 {
			group.Wait()
		}
	}
	group.Wait()
}

func TestTopSumsAllGateways(t *testing.T) {
	d, ctx := createDeployment(t, 1, allRoles, harness.RoleGateway), harness.NewContext(t)
	nodes, writer := d.startWithTLS(t)
	lister := d.connectWithTLS(t, 2, "node-2")
	putNumberedKeys(t, writer, "/registry/secrets/heavy/", 10, strings.Repeat("x", 100_000))
	const unprintableKey = "/registry/example.com/widgets/light/\x1b[2J\n\xff"
	events := writer.Watch(ctx, unprintableKey, clientv3.WithCreatedNotify())
	<-events
	_, err := writer.Put(ctx, unprintableKey, strings.Repeat("x", 200_000))
	require.NoError(t, err)
	<-events
	for range 10 {
		_, err = lister.Get(ctx, "/registry/secrets/heavy/", clientv3.WithPrefix())
		require.NoError(t, err)
	}

	var result struct {
		Gateways                         []int
		Clients, Types, Namespaces, Keys []struct {
			Name      string
			PerSecond struct{ Writes, Lists, Events, Bytes float64 } `json:"per_second"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(d.runAdminCommand(t, "top", "--limit", "2", "--output", "json")), &result))
	text := d.runAdminCommand(t, "top")
	require.Equal(t, []int{1, 2}, result.Gateways)
	require.Len(t, result.Keys, 2)
	for index, expected := range [][]string{
		{"node-2@127.0.0.1", "secrets", "heavy", "/registry/secrets/heavy/"},
		{"client@127.0.0.1", "widgets.example.com", "light", `/registry/example.com/widgets/light/\x1b[2J\n\xff`},
	} {
		require.Equal(t, expected, []string{result.Clients[index].Name, result.Types[index].Name, result.Namespaces[index].Name, result.Keys[index].Name})
		require.Contains(t, text, expected[3]+"\n")
	}
	listed, watched := result.Keys[0].PerSecond, result.Keys[1].PerSecond
	require.InEpsilon(t, 1_000_000, listed.Bytes/listed.Lists, 0.01)
	require.Positive(t, watched.Events)
	require.Equal(t, watched.Writes, watched.Events)

	nodes[1].Kill()
	require.Contains(t, d.runAdminCommand(t, "top", "--command-timeout", "3s"), "warning: the figures lack gateway 2")
}

func TestSlowRequestsAreLogged(t *testing.T) {
	d, ctx := createDeployment(t, 1, harness.RoleStorage+", "+harness.RoleGateway, harness.RoleCoordinator), harness.NewContext(t)
	nodes, client := d.startWithTLS(t, "--log-format", "json", "--slow-request-threshold", "300ms")
	// stallSequencer delays the requests of send by a second.
	stallSequencer := func(send func()) {
		nodes[1].SendSignal(t, syscall.SIGSTOP)
		time.Sleep(200 * time.Millisecond) // The signal stops the threads asynchronously.
		time.AfterFunc(time.Second, func() { nodes[1].SendSignal(t, syscall.SIGCONT) })
		send()
	}
	for stage, operation := range map[string]clientv3.Op{
		"sequencer":           clientv3.OpPut("/registry/events/default/written", "secret value"),
		"shard_and_sequencer": clientv3.OpGet("/registry/events/default/read"),
		"first_chunk":         clientv3.OpGet("/registry/events/listed/", clientv3.WithPrefix()),
	} {
		send := func() {
			_, err := client.Do(ctx, operation)
			require.NoError(t, err)
		}
		putNumberedKeys(t, client, "/registry/events/other/", 1, "")
		stallSequencer(send)
		keyField := fmt.Sprintf(`"key":%q`, operation.KeyBytes())
		waitForLogLine(t, nodes[0], keyField)
		var line struct {
			Certificate string
			Shards      []int
			Stage       map[string]time.Duration
		}
		text := regexp.MustCompile(".*" + keyField + ".*").FindString(nodes[0].ReadLog(t))
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		require.Equal(t, "client", line.Certificate)
		require.Equal(t, []int{2}, line.Shards)
		require.Greater(t, line.Stage[stage], 200*time.Millisecond, text)
	}

	stallSequencer(func() { putNumberedKeys(t, client, "/registry/pods/default/", 200, "") })
	log := nodes[0].ReadLog(t)
	require.NotContains(t, log, "secret value")
	require.Contains(t, log, `"key":"/registry/pods/`)
	require.Less(t, strings.Count(log, `"key":"/registry/pods/`), 30)
}

func TestAdminActionsAreLogged(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	nodes, _ := d.startWithTLS(t)
	d.runAdminCommand(t, "rule", "list")
	d.runAdminCommand(t, "balancer", "off")
	d.runAdminCommand(t, "backup", d.getPath("test.backup"))
	for _, identity := range []string{"admin", "client"} {
		_, err := harness.RunCommand(harness.NewContext(t), d.binary, append([]string{"shard", "remove", "9"}, d.listClientFlags(1, identity)...)...)
		require.Error(t, err)
	}
	waitForLogLine(t, nodes[0], `msg="admin action refused" node=1 certificate=client`)
	log := nodes[0].ReadLog(t)
	require.Regexp(t, `msg="admin action" node=1 certificate=admin client=127.0.0.1:\d+ action=balancer.set request=.*is_enabled.*false`, log)
	require.Regexp(t, `msg="admin action failed" node=1 certificate=admin .* action=shard.remove error=`, log)
	require.Regexp(t, `msg="admin action" node=1 certificate=admin .* action=data.read`, log)
	require.NotContains(t, log, "action=rule.list")
}
