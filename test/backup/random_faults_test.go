package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/test/harness"
)

// randomSeed determines the faults, the moves and the checked revisions.
const randomSeed = 1

func (h *history) getLastRevision() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.changes[len(h.changes)-1].ModRevision
}

// listDifferences returns at most 10 differences.
func listDifferences(expected, actual map[string]version) (differences []string) {
	for key, value := range expected {
		if actual[key] != value {
			differences = append(differences, fmt.Sprintf("%s: expected %d, actual %d", key, value.ModRevision, actual[key].ModRevision))
		}
	}
	for key, value := range actual {
		if _, exists := expected[key]; !exists {
			differences = append(differences, fmt.Sprintf("%s: unexpected at %d", key, value.ModRevision))
		}
	}
	return differences[:min(len(differences), 10)]
}

// startBulkChanges runs expiries, range deletes, moves and compactions until the returned function is called.
func (c testCluster) startBulkChanges(t *testing.T, recorded *history) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var background errgroup.Group
	background.Go(func() error { // Short TTLs, of which some are replaced before they expire.
		for index := 0; ctx.Err() == nil; index++ {
			if lease, err := c.client.Grant(ctx, 2); err == nil {
				_, _ = c.client.Put(ctx, fmt.Sprintf("/registry/widgets/ns-%d/object-%d", index%10, index%37), "short", clientv3.WithLease(lease.ID))
			}
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	background.Go(func() error {
		for ctx.Err() == nil {
			var group errgroup.Group
			group.SetLimit(32)
			for index := range 1500 {
				group.Go(func() error {
					_, _ = c.client.Put(ctx, fmt.Sprintf("%sns-%d/object-%d", deletedPrefix, index%10, index), "v")
					return nil
				})
			}
			_ = group.Wait()
			_, _ = c.client.Delete(ctx, deletedPrefix, clientv3.WithPrefix())
			time.Sleep(time.Second)
		}
		return nil
	})
	background.Go(func() error {
		for index, random := 0, rand.New(rand.NewPCG(randomSeed, 1)); ctx.Err() == nil; index++ {
			command := [][]string{{"move", loadPrefixes[index%3], "--to", fmt.Sprint(1 + random.IntN(3))}, {"split", loadPrefixes[index%3], "--at", "ns-3,ns-6"}, {"move", deletedPrefix, "--to", fmt.Sprint(1 + random.IntN(3))}, {"split", deletedPrefix, "--at", "ns-2,ns-7"}}[random.IntN(4)]
			if _, err := c.RunSubcommand(ctx, command...); err != nil && ctx.Err() == nil {
				t.Logf("%.200v", err)
			}
			_, _ = c.client.Compact(ctx, recorded.getLastRevision()-3000)
			time.Sleep(time.Second)
		}
		return nil
	})
	stop = func() {
		cancel()
		_ = background.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// checkRandomRevisions compares the archive with the record at each base, and at random revisions from first to last.
func checkRandomRevisions(t *testing.T, archived archive.Archive, recorded *history, first, last int64) {
	bases, err := archived.ListBases(t.Context())
	require.NoError(t, err)
	targets, random := []int64{last}, rand.New(rand.NewPCG(randomSeed, 2))
	for _, base := range bases {
		targets = append(targets, max(first, int64(base.Revision)), max(first, int64(base.Revision)-1))
	}
	randomCount := 12
	if harness.IsFullSize() {
		randomCount = 120
	}
	for range randomCount {
		targets = append(targets, max(first, recorded.changes[random.IntN(len(recorded.changes)-1)].ModRevision))
	}
	inexactCount := 0
	for _, target := range targets {
		state, _, revision := assembleState(t, archived, archive.Target{Revision: domain.Revision(target)})
		require.Empty(t, listDifferences(recorded.getState(t, revision), state), "revision %d", target)
		if revision != target {
			inexactCount++
		}
		// The changes before and after revision must not both be deletions of the bulk prefix.
		for index, change := range recorded.changes[1:] {
			if previous := recorded.changes[index]; previous.ModRevision <= revision && change.ModRevision > revision {
				require.False(t, strings.HasPrefix(change.key, deletedPrefix) && strings.HasPrefix(previous.key, deletedPrefix) && change.Version+previous.Version == 0, "revision %d is inside a range delete", revision)
			}
		}
	}
	t.Logf("%d changes, %d bases, %d targets, %d inexact", len(recorded.changes), len(bases), len(targets), inexactCount)
}

// drawFaults yields each kind of fault once, or random ones for 80 s with KSHARD_TEST_FULL_SIZE.
func drawFaults(random *rand.Rand) iter.Seq[int] {
	if !harness.IsFullSize() {
		choices := []int{0, 1, 2, 3, 4, 7, 9, 10}
		random.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
		return slices.Values(choices)
	}
	return func(yield func(int) bool) {
		for deadline := time.Now().Add(80 * time.Second); time.Now().Before(deadline); {
			if !yield(random.IntN(11)) {
				return
			}
		}
	}
}

func TestArchiveAndStandbyStayExactUnderRandomFaults(t *testing.T) {
	random := rand.New(rand.NewPCG(randomSeed, 0))
	server, keyFlag := harness.StartS3Server(t), createKeyFlag(t)
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 3, GatewayCount: 2, Flags: []string{"--min-retention=0"}})
	source := testCluster{cluster, harness.NewClient(t, cluster.Endpoints)}
	url, recorded := server.GetURL("production"), recordHistory(t, source)
	archived, arguments := openArchive(t, url, keyFlag), []string{"backup", url, "--continuous", "--base-interval=7s", keyFlag}
	source.createDeletedKeys(t)
	stopLoad := recorded.startLoad(t, source, loadPrefixes...)
	stopChanges := source.startBulkChanges(t, recorded)
	writer := source.startSubcommand(t, arguments...)
	waitForOutput(t, writer, "saved a base")
	first := recorded.waitForEvents(t, source)
	standby := startCluster(t, 2)
	startFollower := func() *harness.Process { return standby.startSubcommand(t, "restore", url, "--follow", keyFlag) }
	follower := startFollower()
	waitForOutput(t, follower, "ready for the promotion")
	// This follower resumes after the standby has discarded the tombstones.
	pausedFollower := follower
	pausedFollower.SendSignal(t, syscall.SIGSTOP)
	follower = startFollower()
	nodes, standbyNodes := source.GetStatus(t).Nodes, standby.GetStatus(t).Nodes
	for choice := range drawFaults(random) {
		delay, node := time.Duration(500+random.IntN(4000))*time.Millisecond, nodes[random.IntN(len(nodes))].ID
		t.Logf("%s fault %d node %d for %v", time.Now().Format(time.TimeOnly), choice, node, delay)
		if writer.HasExited() {
			t.Logf("writer exited: %s", writer.ReadLog(t))
			writer = source.startSubcommand(t, arguments...)
		}
		if follower.HasExited() {
			t.Logf("follower exited: %s", follower.ReadLog(t))
			follower = startFollower()
		}
		switch choice {
		case 0:
			writer.Kill()
			t.Log(writer.ReadLog(t))
			time.Sleep(delay)
			writer = source.startSubcommand(t, arguments...)
		case 1:
			previous := writer
			previous.SendSignal(t, syscall.SIGSTOP)
			writer = source.startSubcommand(t, arguments...)
			time.Sleep(delay + 2*time.Second)
			previous.SendSignal(t, syscall.SIGCONT)
			harness.WaitUntil(t, "one writer exits", func() error {
				if !previous.HasExited() && !writer.HasExited() {
					return errors.New("both writers run")
				}
				return nil
			})
			if writer.HasExited() {
				writer, previous = previous, writer
			}
			t.Log(previous.ReadLog(t))
		case 2:
			server.Process.Kill()
			server.Start(t)
		case 3:
			server.Process.SendSignal(t, syscall.SIGSTOP)
			time.Sleep(delay)
			server.Process.SendSignal(t, syscall.SIGCONT)
		case 4, 5, 6:
			source.KillNode(t, node)
			time.Sleep(delay)
			source.StartNode(t, node)
		case 7, 8:
			source.PauseNode(t, node)
			time.Sleep(delay)
			source.ResumeNode(t, node)
		case 9:
			follower.Kill()
			t.Log(follower.ReadLog(t))
			follower = startFollower()
		case 10:
			standby.RestartNode(t, standbyNodes[random.IntN(len(standbyNodes))].ID)
		}
		time.Sleep(time.Second)
	}
	pausedFollower.SendSignal(t, syscall.SIGCONT)
	stopChanges()
	stopLoad()
	if writer.HasExited() {
		writer = source.startSubcommand(t, arguments...)
	}
	time.Sleep(5 * time.Second)
	last := recorded.waitForEvents(t, source)
	waitForArchive(t, archived, last)
	writer.Stop(t)
	t.Log(writer.ReadLog(t))
	recorded.waitForEvents(t, source)
	source.Crash(t)
	revision := parseRevision(t, standby.RequireSubcommand(t, "restore", url, "--promote", keyFlag))
	require.GreaterOrEqual(t, revision, last)
	require.Empty(t, listDifferences(recorded.getState(t, revision), standby.readState(t, 0)))
	t.Log(follower.ReadLog(t), pausedFollower.ReadLog(t))
	standby.Crash(t)
	checkRandomRevisions(t, archived, recorded, first, last)
}
