//go:build linux

package rafthost

import (
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// Each copy lacks a single write, which follows it at once.
func TestCopiesAreRecognizedWithEachFileIdentity(t *testing.T) {
	// The scripts run in the parent of the directories "data" and "copy".
	scripts := map[string]bool{
		`mv data moved && mv moved data`:                               false,
		`rm -r data && cp -r copy data`:                                true,
		`rm -r data && cp -a copy data`:                                true,
		`rm -r data && mv copy data`:                                   true,
		`rm -r data/* && tar -C copy -c . | tar -C data -x`:            true,
		`tar -C copy -c . | tar -C data -x --overwrite`:                true,
		`cp -r copy/. data`:                                            true,
		`cp -a copy/. data`:                                            true,
		`cp copy/store/wal/* data/store/wal`:                           true,
		`cp copy/store/wal/* data/store/wal && rm data/store/marker/*`: true,
	}
	for name, getIdentity := range map[string]func(string, string) (string, error){
		"default": raftstore.GetFileIdentity, "no statx": raftstore.GetIdentityWithoutBirthTime, "no generation": raftstore.GetIdentityByChangeTime,
	} {
		for script, expectedCopy := range scripts {
			t.Run(name+"/"+script, func(t *testing.T) {
				t.Parallel()
				parent := t.TempDir()
				runScript := func(script string) {
					command := exec.CommandContext(t.Context(), "sh", "-c", script)
					command.Dir = parent
					output, err := command.CombinedOutput()
					require.NoError(t, err, "%s", output)
				}
				options := Options{
					FS: vfs.Default, Directory: filepath.Join(parent, "data"), WAL: wal.Options{SegmentSize: 64 << 10},
					GetFileIdentity: getIdentity, GetWitnesses: func() witness.Members { return witness.Members{} },
				}
				simulated := world.New(1)
				defer simulated.Close()
				node := simulated.StartNode(1)
				var host *Host
				var err error
				node.Run(func() { host, err = NewHost(node.Loop, options) })
				require.NoError(t, err)
				require.True(t, simulated.RunUntil(10*time.Second, func() bool { return host.GetDisk() != 0 }))
				runScript(`cp -a data copy`)
				isClosed := false
				node.Run(func() {
					host.store.AdvanceSequence()
					host.Close(func() { isClosed = true })
				})
				require.True(t, simulated.RunUntil(10*time.Second, func() bool { return isClosed }))

				time.Sleep(20 * time.Millisecond) // File times advance once per kernel tick.
				runScript(script)
				store, err := OpenOfflineStore(1, rand.New(rand.NewPCG(1, 1)), options)
				require.NoError(t, err)
				require.Equal(t, expectedCopy, store.host.rollbackState.HasSuspectReplicas())
				require.NoError(t, store.Close())
			})
		}
	}
}
