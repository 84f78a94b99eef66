package upgrade

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/test/harness"
)

// recordObjects writes two versions of the objects. requireObjects checks that the cluster still serves both.
func (f *fixture) recordObjects() (requireObjects func()) {
	f.writeObjects("earlier")
	expectedHistory, earlierRevision := f.listObjects()
	f.writeObjects("later")
	expected, _ := f.listObjects()
	return func() {
		actual, _ := f.listObjects()
		require.Equal(f.t, expected, actual)
		actual, _ = f.listObjects(clientv3.WithRev(earlierRevision))
		require.Equal(f.t, expectedHistory, actual)
	}
}

// runAndKillNodes runs nodes for duration, or until one logs an activation, and reports whether the activation is known.
func (f *fixture) runAndKillNodes(nodes []harness.Node, duration time.Duration) (isActivated bool) {
	var processes []*harness.Process
	for _, node := range nodes {
		processes = append(processes, harness.LaunchProcess(f.t, filepath.Join(f.t.TempDir(), "node.log"), node.Command))
	}
	hasActivated := func(process *harness.Process) bool {
		return strings.Contains(process.ReadLog(f.t), "activated a format version")
	}
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && !slices.ContainsFunc(processes, hasActivated); {
		time.Sleep(time.Millisecond)
	}
	// An activation that was proposed just before a crash commits after the restart, and no node logs it.
	if duration > 2*time.Second && !slices.ContainsFunc(processes, hasActivated) {
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		output, err := f.RunSubcommand(ctx, "status")
		isActivated = err == nil && strings.Contains(output, fmt.Sprint("format version: ", codec.MinActiveVersion))
		f.t.Logf("no node has logged the activation within %v; status shows it: %t", duration, isActivated)
	}
	for _, process := range processes {
		require.False(f.t, process.HasExited(), process.ReadLog(f.t))
		process.Kill()
	}
	return isActivated || slices.ContainsFunc(processes, hasActivated)
}

func TestOldDataOpensWholeAfterCrashesDuringTheActivation(t *testing.T) {
	for _, release := range []string{"v0.1.0", "v0.2.0", "v0.3.0", "v0.4.0"} {
		t.Run(release, func(t *testing.T) {
			f := startCluster(t, buildRelease(t, release))
			requireObjects := f.recordObjects()
			nodes := f.GetStatus(t).Nodes
			f.Crash(t)

			f.installProgram(harness.BuildKshard(t))
			// The earlier crashes interrupt the opening of the disks. The last one precedes the activation on some nodes.
			for duration := 20 * time.Millisecond; !f.runAndKillNodes(nodes, duration); duration += duration / 2 {
				require.Less(t, duration, 30*time.Second, "the format version is not activated")
			}
			f.runAndKillNodes(nodes, 300*time.Millisecond)
			f.Start(t)
			requireObjects()
			f.waitForFormatVersion(codec.MinActiveVersion)
			f.MovePrefix(t, "/registry/secrets/", 1)
			f.MovePrefix(t, "/registry/secrets/", 2)
			requireObjects()
			f.writeObjects("new")
		})
	}
}

// crashDuringMove moves prefix between two shards, and crashes the cluster while one of the moves is unfinished.
func (f *fixture) crashDuringMove(prefix string) {
	storageNodes := f.GetStatus(f.t).GetNodesWithRole(harness.RoleStorage)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	group.Go(func() {
		for count := 0; ctx.Err() == nil; count++ {
			_, _ = f.RunSubcommand(ctx, "move", prefix, "--to", fmt.Sprint(1+count%2))
		}
	})
	harness.WaitUntil(f.t, "a move is unfinished while the storage nodes are paused", func() error {
		for _, node := range storageNodes {
			f.PauseNode(f.t, node.ID)
		}
		if moves := f.getStatus().Moves; len(moves) > 0 {
			f.t.Logf("the move is in phase %q", moves[0].Phase)
			return nil
		}
		for _, node := range storageNodes {
			f.ResumeNode(f.t, node.ID)
		}
		return fmt.Errorf("no move of %q exists", prefix)
	})
	f.Crash(f.t)
}

func TestOldDataThatWasStoppedInAMoveOpensWhole(t *testing.T) {
	for release := range releaseCommits {
		t.Run(release, func(t *testing.T) {
			const prefix = "/registry/secrets/"
			f := startCluster(t, buildRelease(t, release))
			requireObjects := f.recordObjects()
			f.crashDuringMove(prefix)

			f.installProgram(harness.BuildKshard(t))
			f.Start(t)
			requireObjects()
			harness.WaitUntil(t, "the move ends", func() error {
				if moves := f.getStatus().Moves; len(moves) > 0 {
					return fmt.Errorf("the moves are %+v", moves)
				}
				return nil
			})
			requireObjects()
			f.MovePrefix(t, prefix, 3)
			requireObjects()
			f.writeObjects("new")
		})
	}
}
