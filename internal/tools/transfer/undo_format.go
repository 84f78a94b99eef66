package transfer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// undoFormat is the state of readUndoFormatVersion.
type undoFormat struct {
	// mutex guards the fields below, and is held during a read.
	mutex   sync.Mutex
	version codec.Version
	// readTime is the start of the last successful read.
	readTime time.Time
}

// readUndoFormatVersion returns the format version for the next request of an undo. Until that is codec.Version5, which
// has the fence, each call asks a gateway. The calls that wait for one read share the next.
func (c *Cluster) readUndoFormatVersion(ctx context.Context) (codec.Version, error) {
	format, callTime := c.undoFormat, time.Now()
	format.mutex.Lock()
	defer format.mutex.Unlock()
	format.version = max(format.version, c.state.GetFormatVersion())
	if format.version >= codec.Version5 || format.readTime.After(callTime) {
		return format.version, nil
	}
	readTime := time.Now()
	reply, err := c.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
	if err != nil {
		return 0, fmt.Errorf("read the format version: %w", err)
	}
	format.version, format.readTime = max(format.version, reply.State.GetFormatVersion()), readTime
	return format.version, nil
}
