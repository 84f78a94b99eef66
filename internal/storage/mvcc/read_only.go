package mvcc

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// OpenReadOnlyDatabase opens the database in directory, which no node may be using. It changes no data.
func OpenReadOnlyDatabase(directory string) (*engine.DB, error) {
	// Pebble would create its lock file in any directory.
	if description, err := pebble.Peek(directory, vfs.Default); err != nil {
		return nil, err
	} else if !description.Exists {
		return nil, fmt.Errorf("directory %q holds no database", directory)
	}
	options := NewPebbleOptions(nil)
	options.ReadOnly, options.DisableWAL, options.Logger = true, true, errorLogger{pebble.DefaultLogger}
	return engine.Open(directory, options, engine.NewPool(0))
}

// errorLogger omits informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}
