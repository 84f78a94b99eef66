package transfer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// checkReplacement returns an error unless a backup with manifest supersedes whatever path holds,
// which may be the last copy of its data. isEmpty is true once that backup is known to have no object.
func checkReplacement(path string, manifest backup.Manifest, isEmpty bool) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() == 0) {
		return nil
	}
	if reason := findRefusalReason(path, manifest, isEmpty); reason != "" {
		return fmt.Errorf("refusing to replace %q: %s; pass another PATH, or move the file away", path, reason)
	}
	return nil
}

func findRefusalReason(path string, manifest backup.Manifest, isEmpty bool) string {
	file, err := OpenFile(path)
	if err != nil {
		return fmt.Sprintf("it is not a readable kshard backup (%v)", err)
	}
	defer file.Close()
	switch existing := file.Manifest; {
	case existing.ClusterID != manifest.ClusterID:
		return fmt.Sprintf("it is a backup of another cluster (%x, started %s), and --endpoints names cluster %x",
			existing.ClusterID, existing.StartTime.Format(time.RFC3339), manifest.ClusterID)
	case existing.Revision > manifest.Revision:
		return fmt.Sprintf("it is a newer backup, at revision %d instead of %d", existing.Revision, manifest.Revision)
	case len(keyspace.SubtractSpans(manifest.MissingSpans, existing.MissingSpans)) > 0:
		return "it covers keys that this partial backup lacks"
	case isEmpty && file.mayHaveObjects():
		return "it holds objects, and the cluster has none"
	}
	return ""
}

// mayHaveObjects reports whether anything but an intact trailer follows the manifest.
func (f *File) mayHaveObjects() bool {
	reader, err := f.newReader()
	if err == nil {
		_, err = reader.ReadObjects()
	}
	return !errors.Is(err, io.EOF)
}
