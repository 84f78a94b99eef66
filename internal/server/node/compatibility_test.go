package node

import (
	"archive/zip"
	"bytes"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// Each archive in testdata holds the disks of a coordinator and a storage node, as one release left
// them. An archive of a published release never changes. To add or replace one:
//
//	go test ./internal/server/node -run TestDataDirectories -write-testdata=v0.1.0
var testdataRelease = flag.String("write-testdata", "", "write the data directories of this release to testdata")

const (
	importedKey      = "/registry/secrets/default/imported"
	importedRevision = 500
	expiringKey      = "/registry/events/default/expiring"
	testTTL          = 10 * time.Minute
)

// archivedWrites follow an import of importedKey. The first flushedWriteCount are in Pebble's
// tables, and the others only in the log.
var archivedWrites = []wire.Write{
	{Key: testKey, Mutation: wire.MutationPut, Value: []byte("first")},
	{Key: expiringKey, Mutation: wire.MutationPut, Value: []byte("event"), Lease: 1, TTL: testTTL},
	{Key: "/registry/minions/deleted", Mutation: wire.MutationPut},
	{Key: testKey, Mutation: wire.MutationPut, Value: bytes.Repeat([]byte("compressed"), 100)},
	{Key: "/registry/minions/deleted", Mutation: wire.MutationDelete},
	{Key: "compact_rev_key", Mutation: wire.MutationPut, Value: []byte("0")},
}

const flushedWriteCount = 4

func writeArchive(t *testing.T, archivePath string) {
	c := startCluster(t)
	c.waitUntilReady()
	c.requireIngest(ingest.Request{Operation: ingest.Begin, ID: 1})
	c.requireIngest(ingest.Request{Operation: ingest.Store, ID: 1, KeyValues: newVersions(importedKey, importedRevision)})
	c.requireIngest(ingest.Request{Operation: ingest.Finish, ID: 1, Revision: importedRevision, HistoryFloor: importedRevision})
	for index, write := range archivedWrites {
		if index == flushedWriteCount {
			for index := range 2 {
				c.runUntilDone(index, func(node *Node, done func()) { node.Close(done) })
				require.NoError(t, c.restartNode(index))
			}
			c.waitUntilReady()
		}
		write.Value = payload.Encode(write.Value)
		c.runUntilDone(2, func(node *Node, done func()) {
			node.Gateway.Write(write, func(_ *wire.WriteReply, err error) {
				require.NoError(t, err)
				done()
			})
		})
	}
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for index, disk := range c.disks[:2] {
		addToArchive(t, archive, disk.CrashClone(vfs.CrashCloneCfg{}), fmt.Sprint(index), "/data")
	}
	require.NoError(t, archive.Close())
	require.NoError(t, os.WriteFile(archivePath, output.Bytes(), 0o600))
}

func addToArchive(t *testing.T, archive *zip.Writer, disk vfs.FS, prefix, name string) {
	info, err := disk.Stat(name)
	require.NoError(t, err)
	if info.IsDir() {
		children, err := disk.List(name)
		require.NoError(t, err)
		for _, child := range children {
			addToArchive(t, archive, disk, prefix, path.Join(name, child))
		}
		return
	}
	file, err := disk.Open(name)
	require.NoError(t, err)
	entry, err := archive.Create(prefix + name)
	require.NoError(t, err)
	_, err = io.Copy(entry, file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// extractDisk returns a disk on which the files under prefix are durable.
func extractDisk(t *testing.T, archive fs.FS, prefix string) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require.NoError(t, fs.WalkDir(archive, prefix, func(source string, entry fs.DirEntry, err error) error {
		name := source[len(prefix):]
		if err != nil || name == "" {
			return err
		}
		if entry.IsDir() {
			require.NoError(t, disk.MkdirAll(name, 0o700))
		} else {
			data, err := fs.ReadFile(archive, source)
			require.NoError(t, err)
			file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(data)
			require.NoError(t, err)
			require.NoError(t, file.Sync())
			require.NoError(t, file.Close())
		}
		parent, err := disk.OpenDir(path.Dir(name))
		require.NoError(t, err)
		require.NoError(t, parent.Sync())
		return parent.Close()
	}))
	return disk
}

func TestDataDirectoriesOfAllReleasesOpen(t *testing.T) {
	if *testdataRelease != "" {
		writeArchive(t, "testdata/"+*testdataRelease+".zip")
	}
	archivePaths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			archive, err := zip.OpenReader(archivePath)
			require.NoError(t, err)
			defer func() { _ = archive.Close() }()
			c := &testCluster{World: world.New(2), t: t, keyPrefix: "/registry"}
			t.Cleanup(c.Close)
			c.disks = [...]*vfs.MemFS{extractDisk(t, archive, "0"), extractDisk(t, archive, "1"), vfs.NewCrashableMem()}
			for index := range c.nodes {
				require.NoError(t, c.restartNode(index))
			}
			c.waitUntilReady()
			checkArchivedData(t, c)
		})
	}
}

func checkArchivedData(t *testing.T, c *testCluster) {
	imported := newVersions(importedKey, importedRevision)
	value, err := payload.AppendVerified(nil, importedKey, imported[0].Value)
	require.NoError(t, err)
	imported[0].Value = payload.Encode(value)
	require.Equal(t, imported, c.listObjects(importedRevision))
	var events []domain.Event
	current := c.requireIngest(ingest.Request{Operation: ingest.Describe}).Revision
	c.runGatewayTask(func(node *Node, task *eventloop.Task) {
		reply, _ := node.Shards.ReadChanges(task, wire.ChangesRequest{After: importedRevision, Closed: current, CompactRevision: importedRevision})
		events = reply.Events
	})
	require.Len(t, events, len(archivedWrites))
	for index, write := range archivedWrites {
		value, err := payload.AppendDecoded(nil, events[index].Current.Value)
		require.NoError(t, err)
		require.Equal(t, write.Key, events[index].Current.Key)
		require.Equal(t, write.Value, value)
		require.Equal(t, write.Mutation == wire.MutationPut, events[index].Current.IsLive())
	}
	require.Equal(t, events[0].Current, events[3].Previous)

	objects := c.listObjects(0)
	require.Len(t, objects, 4)
	require.Equal(t, expiringKey, objects[0].Key)
	require.InDelta(t, testTTL, objects[0].Deadline, float64(time.Minute))
	require.Equal(t, events[3].Current, objects[1])
	c.writeValue(payload.Encode(nil))
	require.Greater(t, c.listObjects(0)[1].ModRevision, events[len(events)-1].Current.ModRevision)
}
