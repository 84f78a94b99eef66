package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

// getMarkerPath names a file that keeps a node from starting once it has met the cluster that has replaced its own. Otherwise
// a majority of such nodes would serve as soon as they restart while that cluster is unreachable.
func getMarkerPath(directory string) string { return filepath.Join(directory, "store", "REPLACED") }

// RunUnlessReplaced calls runNode unless a node has halted in directory because of a recovery. It records such a halt.
func RunUnlessReplaced(directory string, runNode func() error) error {
	path := getMarkerPath(directory)
	if cause, err := os.ReadFile(path); err == nil {
		return fmt.Errorf("%s; if that recovery was a rehearsal or has been given up, stop its nodes and delete %q", cause, path)
	}
	err := runNode()
	if errors.Is(err, catalog.ErrReplacedCluster) {
		// A gateway has no store, and joins the recovered cluster at its next start.
		if writeErr := atomicfile.Write(path, []byte(err.Error())); !errors.Is(writeErr, os.ErrNotExist) {
			return errors.Join(err, writeErr)
		}
	}
	return err
}

// removeMarker takes a disk that has joined the recovered cluster.
func (d Disk) removeMarker() error {
	if err := d.FS.Remove(getMarkerPath(d.Directory)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
