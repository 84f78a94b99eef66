package world

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SectorBytes is the unit that a disk writes atomically.
const SectorBytes = 512

// UnsyncedWrite is a disk at the instant before one of its files is synced.
type UnsyncedWrite struct {
	// FS holds what a restarted process reads, which includes the page cache.
	FS   *vfs.MemFS
	path string
	// file is the file in FS, under any later name. Its replacement is another file.
	file vfs.File
	// sectors holds the durable contents of each sector that differs from the page cache.
	sectors []sector
}

type sector struct {
	offset   int64
	contents []byte
}

// CopyWithPageCache returns what the crash of a process leaves of fs.
func CopyWithPageCache(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// CaptureUnsyncedWrite copies fs, whose file at path is about to be synced.
func CaptureUnsyncedWrite(fs *vfs.MemFS, path string) (*UnsyncedWrite, error) {
	w := &UnsyncedWrite{FS: CopyWithPageCache(fs), path: path}
	durableFile, err := fs.CrashClone(vfs.CrashCloneCfg{}).OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if w.file, err = w.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	cached, cachedError := io.ReadAll(w.file)
	durable, err := io.ReadAll(durableFile)
	durable = append(durable, make([]byte, len(cached))...)
	for offset := 0; offset < len(cached); offset += SectorBytes {
		if end := min(offset+SectorBytes, len(cached)); !bytes.Equal(cached[offset:end], durable[offset:end]) {
			w.sectors = append(w.sectors, sector{int64(offset), durable[offset:end]})
		}
	}
	return w, errors.Join(cachedError, err)
}

// DropSectors reverts each sector of the write in FS with probability lossRate. Called at once, it is a
// torn write. Called after a process has used FS, it is the power loss that follows a failed sync: neither
// a later sync nor a later write to the same file has made those sectors durable.
func (w *UnsyncedWrite) DropSectors(random *rand.Rand, lossRate float64) error {
	for _, lost := range w.sectors {
		if random.Float64() < lossRate {
			if _, err := w.file.WriteAt(lost.contents, lost.offset); err != nil {
				return err
			}
		}
	}
	return errors.Join(w.file.Sync(), w.file.Close())
}

// CopyFileTo gives the written file of fs the contents that it has in FS.
func (w *UnsyncedWrite) CopyFileTo(fs vfs.FS) error {
	return errors.Join(vfs.CopyAcrossFS(w.FS, w.path, fs, w.path), syncParent(fs, w.path))
}
