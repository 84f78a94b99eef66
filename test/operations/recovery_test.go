package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	lostPrefix      = "/registry/pods/"
	keptPrefix      = "/registry/secrets/"
	recoveryGateway = 7
)

var confirmationPattern = regexp.MustCompile(`--confirm (\w+)`)

// recoveryDeployment has seven nodes with TLS. values and revision are those of its acknowledged writes.
type recoveryDeployment struct {
	*deployment
	t         *testing.T
	processes map[int]*harness.Process
	client    *clientv3.Client
	values    map[string]string
	revision  int64
}

func startTLSDeployment(t *testing.T, roles ...string) *recoveryDeployment {
	d := &recoveryDeployment{deployment: createDeployment(t, 3, roles...), t: t, processes: map[int]*harness.Process{}, values: map[string]string{}}
	d.createCertificates(t)
	d.startNodes(1, 2, 3, 4, 5, 6, recoveryGateway)
	d.client = d.connectWithTLS(t, recoveryGateway, "client")
	waitForPut(t, d.client, "formed")
	return d
}

// startDisjointShards puts lostPrefix on shard 4, on the nodes 4 to 6, and all other keys on the nodes 1 to 3.
func startDisjointShards(t *testing.T) *recoveryDeployment {
	both, storage := harness.RoleCoordinator+", "+harness.RoleStorage, harness.RoleStorage
	d := startTLSDeployment(t, both, both, both, storage, storage, storage, harness.RoleGateway)
	for _, command := range []string{
		"balancer off", "shard add --nodes 1,2,3", "shard remove 1", "shard remove 2", "shard add --nodes 4,5,6", "move " + lostPrefix + " --to 4",
	} {
		harness.RequireCommand(t, d.binary, d.listAdminArguments(strings.Fields(command)...)...)
	}
	d.writeObjects("first")
	return d
}

func (d *recoveryDeployment) startNodes(ids ...int) {
	for _, id := range ids {
		d.processes[id] = d.startNode(d.t, id, d.listNodeTLSFlags(id)...)
	}
}

func (d *recoveryDeployment) killNodes(ids ...int) {
	for _, id := range ids {
		d.processes[id].Kill()
	}
}

func (d *recoveryDeployment) wipeNodes(ids ...int) {
	d.killNodes(ids...)
	for _, id := range ids {
		require.NoError(d.t, os.RemoveAll(d.getPath("data-%d", id)))
		require.NoError(d.t, os.Mkdir(d.getPath("data-%d", id), 0o700))
	}
}

func (d *recoveryDeployment) listAdminArguments(arguments ...string) []string {
	return slices.Concat(arguments, d.listClientFlags(recoveryGateway, "admin"))
}

// writeObjects writes values that are large enough for blob files.
func (d *recoveryDeployment) writeObjects(namespace string) {
	for index := range 40 {
		key, value := fmt.Sprint([]string{lostPrefix, keptPrefix}[index%2], namespace, "/", index), make([]byte, 4<<10)
		_, _ = rand.Read(value) // never fails
		response, err := d.client.Put(harness.NewContext(d.t), key, string(value))
		require.NoError(d.t, err)
		require.Greater(d.t, response.Header.Revision, d.revision)
		d.values[key], d.revision = string(value), response.Header.Revision
	}
}

func (d *recoveryDeployment) requireObjects() {
	actual := map[string]string{}
	for _, prefix := range []string{lostPrefix, keptPrefix} {
		response, err := d.client.Get(harness.NewContext(d.t), prefix, clientv3.WithPrefix())
		require.NoError(d.t, err)
		for _, object := range response.Kvs {
			actual[string(object.Key)] = string(object.Value)
		}
	}
	require.Equal(d.t, d.values, actual)
}

// waitForPlan repeats a command until its plan contains expectedText.
func (d *recoveryDeployment) waitForPlan(expectedText string, arguments ...string) (confirmation string) {
	var match []string
	harness.WaitUntil(d.t, "the plan contains "+expectedText, func() error {
		plan, err := harness.RunCommand(harness.NewContext(d.t), d.binary, arguments...)
		require.Error(d.t, err, "the command needs a confirmation")
		match = confirmationPattern.FindStringSubmatch(err.Error())
		if match == nil || !strings.Contains(plan+err.Error(), expectedText) {
			return fmt.Errorf("plan %q: %w", plan, err)
		}
		return nil
	})
	return match[1]
}

func (d *recoveryDeployment) confirmCommand(expectedText string, arguments ...string) (output string) {
	confirmation := d.waitForPlan(expectedText, arguments...)
	_, err := harness.RunCommand(harness.NewContext(d.t), d.binary, slices.Concat(arguments, []string{"--confirm", "wrong"})...)
	require.ErrorContains(d.t, err, "confirm")
	return harness.RequireCommand(d.t, d.binary, slices.Concat(arguments, []string{"--confirm", confirmation})...)
}

func (d *recoveryDeployment) watchPrefix(prefix string) clientv3.WatchChan {
	ctx, cancel := context.WithTimeout(d.t.Context(), harness.Timeout+time.Minute)
	d.t.Cleanup(cancel)
	return d.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(d.revision+1))
}

func TestRecoverShardFromASurvivor(t *testing.T) {
	t.Parallel()
	d := startDisjointShards(t)
	_, err := harness.RunCommand(harness.NewContext(t), d.binary, d.listAdminArguments("recover", "shard", "4", "--empty")...)
	require.ErrorContains(t, err, "has a leader or a majority")
	oldRevision, lostWatch, keptWatch := d.revision, d.watchPrefix(lostPrefix), d.watchPrefix(keptPrefix)
	// With node 5 down, an acknowledged write shows that node 4 has the whole log.
	d.killNodes(5)
	d.writeObjects("second")
	d.killNodes(6)
	require.Contains(t, d.confirmCommand("A new shard on nodes 4,1,2 ", d.listAdminArguments("recover", "shard", "4")...), "shard 5 has replaced shard 4")
	d.requireObjects()

	replicaPaths, _ := filepath.Glob(d.getPath("data-[56]/store/replica-*"))
	require.NotEmpty(t, replicaPaths)
	d.startNodes(5, 6)
	d.writeObjects("third")
	_, err = d.client.Get(harness.NewContext(t), lostPrefix, clientv3.WithPrefix(), clientv3.WithRev(oldRevision))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	var last clientv3.WatchResponse
	for response := range lostWatch {
		last = response
	}
	require.ErrorIs(t, last.Err(), rpctypes.ErrCompacted)
	for eventCount := 0; eventCount < 40; {
		response := <-keptWatch
		require.NotEmpty(t, response.Events, "the watch of another shard ended with %v", response.Err())
		eventCount += len(response.Events)
	}
	isOldPath := func(path string) bool { return slices.Contains(replicaPaths, path) }
	harness.WaitUntil(t, "the returned nodes have removed their replicas from the store", func() error {
		if paths, _ := filepath.Glob(d.getPath("data-[56]/store/replica-*")); slices.ContainsFunc(paths, isOldPath) {
			return fmt.Errorf("found %q", paths)
		}
		return nil
	})
	d.requireObjects()
}

// startUnfinishedRecovery leaves the state of a `kshard recover shard 4 --backup` that was killed before its first write.
func (d *recoveryDeployment) startUnfinishedRecovery() {
	client, err := admin.NewClient([]string{d.getClientAddress(recoveryGateway)}, d.loadTLSConfig(d.t, "admin"))
	require.NoError(d.t, err)
	defer client.Close()
	var plan admin.ShardRecovery
	harness.WaitUntil(d.t, "shard 4 is replaced on the nodes 4 to 6", func() error {
		request := admin.RecoverShardRequest{Shard: 4, IsEmpty: true, IsRestoring: true}
		if err := client.Call(harness.NewContext(d.t), admin.MethodRecoverShard, request, &plan); err != nil {
			return err
		}
		if nodes := fmt.Sprint(plan.Nodes); nodes != "[4 5 6]" {
			return fmt.Errorf("the plan has the nodes %s", nodes)
		}
		request.Confirmation = plan.Confirmation
		return client.Call(harness.NewContext(d.t), admin.MethodRecoverShard, request, &plan)
	})
}

// requireRefusal checks that every kind of request for lostPrefix fails, and that other keys are served.
func (d *recoveryDeployment) requireRefusal() {
	client, ctx := pb.NewKVClient(d.client.ActiveConnection()), harness.NewContext(d.t)
	key, end := []byte(lostPrefix+"first/0"), []byte(clientv3.GetPrefixRangeEnd(lostPrefix))
	_, listErr := client.Range(ctx, &pb.RangeRequest{Key: []byte("/"), RangeEnd: end})
	_, countErr := client.Range(ctx, &pb.RangeRequest{Key: key, RangeEnd: end, CountOnly: true})
	_, getErr := client.Range(ctx, &pb.RangeRequest{Key: key})
	_, putErr := client.Put(ctx, &pb.PutRequest{Key: key})
	_, deleteErr := client.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key, RangeEnd: end})
	for _, err := range []error{listErr, countErr, getErr, putErr, deleteErr} {
		require.ErrorContains(d.t, err, "recovery has not finished")
	}
	_, err := client.Range(ctx, &pb.RangeRequest{Key: []byte(keptPrefix + "first/1")})
	require.NoError(d.t, err)
}

func TestRecoverShardFromABackupOrEmpty(t *testing.T) {
	t.Parallel()
	d := startDisjointShards(t)
	runCommand := func(arguments ...string) (string, error) {
		return harness.RunCommand(harness.NewContext(t), d.binary, d.listAdminArguments(arguments...)...)
	}
	completePath, partialPath := d.getPath("complete.backup"), d.getPath("partial.backup")
	harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", completePath)...)
	d.writeObjects("second")
	d.wipeNodes(4, 5, 6)
	d.startNodes(4, 5, 6)

	replacementErrors := make(chan error, 1)
	go func() {
		_, err := runCommand("backup", completePath, "--skip-unreachable")
		replacementErrors <- err
	}()
	require.Contains(t, harness.RequireCommand(t, d.binary, d.listAdminArguments("backup", partialPath, "--skip-unreachable")...), "saved 41 objects")
	require.ErrorContains(t, <-replacementErrors, "covers keys that this partial backup lacks")
	_, err := runCommand("restore", partialPath)
	require.ErrorContains(t, err, `lacks all keys in ["`+lostPrefix)
	require.ErrorContains(t, err, "pass --allow-partial")

	_, err = runCommand("recover", "shard", "4")
	require.ErrorContains(t, err, "pass --backup or --empty")
	d.startUnfinishedRecovery()
	d.requireRefusal()
	d.killNodes(1, 2, 3, recoveryGateway)
	d.startNodes(1, 2, 3, recoveryGateway)
	waitForPut(t, d.client, "restarted")
	d.requireRefusal()
	require.Contains(t, d.confirmCommand("receives the backup's objects", d.listAdminArguments("recover", "shard", "4", "--backup", completePath)...), "restored 20 objects")
	_, err = runCommand("recover", "shard", "4", "--backup", completePath, "--confirm", "5")
	require.ErrorContains(t, err, "already serves clients")
	maps.DeleteFunc(d.values, func(key, _ string) bool { return strings.HasPrefix(key, lostPrefix+"second/") })
	d.requireObjects()

	// A store whose log is lost may hold the last copy of the shard.
	d.killNodes(4, 5, 6)
	for id := 4; id <= 6; id++ {
		require.NoError(t, os.RemoveAll(d.getPath("data-%d/store/wal", id)))
	}
	d.startNodes(4, 5, 6)
	d.confirmCommand("LOST: all keys", d.listAdminArguments("recover", "shard", "5", "--empty")...)
	maps.DeleteFunc(d.values, func(key, _ string) bool { return strings.HasPrefix(key, lostPrefix) })
	d.writeObjects("third")
	d.requireObjects()
	require.DirExists(t, d.getPath("data-4/quarantine-1"))
}

func (d *recoveryDeployment) listDiskArguments(id int, directoryName string, step ...string) []string {
	flags := []string{"--cluster-file", d.getPath("cluster.yaml"), "--id", fmt.Sprint(id), "--data-dir", d.getPath("%s", directoryName)}
	return slices.Concat([]string{"recover", "catalog"}, step, flags)
}

func (d *recoveryDeployment) writeReport(id int, directoryName string) (path string) {
	path = d.getPath("node-%d.report", id)
	require.NoError(d.t, os.WriteFile(path, []byte(harness.RequireCommand(d.t, d.binary, d.listDiskArguments(id, directoryName, "inspect")...)), 0o600))
	return path
}

// inspectDisks returns the arguments that build a plan from the reports.
func (d *recoveryDeployment) inspectDisks(planPath string) []string {
	arguments := []string{"recover", "catalog", "plan", "--output", planPath, "--cluster-file", d.getPath("cluster.yaml")}
	for id := 1; id < recoveryGateway; id++ {
		arguments = append(arguments, d.writeReport(id, fmt.Sprint("data-", id)))
	}
	return arguments
}

func (d *recoveryDeployment) applyPlan(planPath string, ids ...int) {
	for _, id := range ids {
		harness.RequireCommand(d.t, d.binary, d.listDiskArguments(id, fmt.Sprint("data-", id), "apply", planPath)...)
	}
}

func (d *recoveryDeployment) recoverCatalog(name, expectedText string) {
	planPath := d.getPath("%s.plan", name)
	require.NotContains(d.t, d.confirmCommand(expectedText, d.inspectDisks(planPath)...), "MAY BE LOST")
	d.applyPlan(planPath, 1, 2, 3, 4, 5, 6)
	d.startNodes(1, 2, 3, 4, 5, 6, recoveryGateway)
	d.client = d.connectWithTLS(d.t, recoveryGateway, "client")
	waitForPut(d.t, d.client, name)
	response := <-d.watchPrefix(keptPrefix)
	require.ErrorIs(d.t, response.Err(), rpctypes.ErrCompacted)
	d.requireObjects()
	d.writeObjects(name)
}

func TestRecoverCatalog(t *testing.T) {
	t.Parallel()
	coordinator, storage := harness.RoleCoordinator, harness.RoleStorage
	d := startTLSDeployment(t, coordinator, coordinator, coordinator, storage, storage, storage, harness.RoleGateway)
	d.writeObjects("first")
	d.killNodes(1, 2, 3, 4, 5, 6, recoveryGateway)
	require.NoError(t, os.Rename(d.getPath("data-2"), d.getPath("lost-disk")))
	d.wipeNodes(2, 3)
	oldArguments := d.inspectDisks(d.getPath("old-disks.plan"))
	for index, argument := range oldArguments {
		if filepath.Ext(argument) == ".report" {
			oldArguments[index] += ".old"
			require.NoError(t, os.Rename(argument, oldArguments[index]))
		}
	}
	d.recoverCatalog("from-a-coordinator", "placement rules are those of node 1")

	d.killNodes(2)
	require.NoError(t, os.RemoveAll(d.getPath("data-2")))
	require.NoError(t, os.Rename(d.getPath("lost-disk"), d.getPath("data-2")))
	require.ErrorContains(t, d.runFailingNode(t, 2, d.listNodeTLSFlags(2)...), "belongs to another cluster")
	d.requireObjects()

	d.killNodes(1, 3, 4, 5, 6, recoveryGateway)
	require.ErrorContains(t, d.runFailingNode(t, 2, d.listNodeTLSFlags(2)...), "belongs to another cluster", "while no recovered node runs")
	require.Contains(t, harness.RequireCommand(t, d.binary, d.listDiskArguments(2, "data-2", "inspect")...), "replacing_cluster_id")
	d.wipeNodes(1, 2, 3)
	d.recoverCatalog("from-storage-nodes", "no coordinator has the catalog")

	// The first reports have missed both recoveries.
	response, err := d.client.Get(harness.NewContext(t), keptPrefix)
	require.NoError(t, err)
	_, text, _ := strings.Cut(d.requireFailure("nothing has changed", oldArguments...), "Revisions continue above ")
	var floor int64
	_, err = fmt.Sscanf(text, "%d", &floor)
	require.NoError(t, err)
	require.Greater(t, floor, response.Header.Revision)
}
