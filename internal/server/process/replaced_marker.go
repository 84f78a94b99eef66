package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

// RunUnlessReplaced calls runNode unless a node has halted in directory because of a recovery. It records such a halt.
func RunUnlessReplaced(directory string, runNode func() error) error {
	path := filepath.Join(directory, raftgroup.ReplacedMarkerPath)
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
