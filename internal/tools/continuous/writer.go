// Package continuous writes a cluster's changes and periodic bases to an archive.
//
// The command keeps no state of its own: each session continues from the archive's last segment. A session has four
// concurrent parts, which share only the sampler and a progress value:
//
//   - The sampler reads the cluster's revision every second, whatever the archive does.
//   - The publisher reads the changes through the last sample from all shards, and creates the next segment. While the
//     archive fails, it repeats that one upload, and the cluster's history is the buffer.
//   - The maintainer reads the archive back, writes bases through its own connection, and prunes.
//   - The reporter tells the catalog the lag, and the history that the others need.
//
// The publisher is in one of these states:
//
//	waiting    until the last writer has been silent for takeoverDelay; an active one refuses this command
//	starting   it publishes the first segment of a chain: in an empty archive, after a damaged head, or after a gap
//	following  each segment continues at the last revision of the previous one
//	stopping   after the stop signal it goes on, until the maintainer has read back a state that follows the signal
//	stopped    it has published a segment that records this
//
// The wait only decides which of two writers goes on. The archive's exclusive creation keeps the log consistent.
package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/export"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

const (
	segmentInterval = time.Second
	takeoverDelay   = 5 * segmentInterval / 2
	retryDelay      = time.Second
	// shutdownTimeout is the time without a new segment after which a stop fails.
	shutdownTimeout = 20 * time.Second
)

// errOtherCluster refuses an archive that may be the last copy of another cluster.
var errOtherCluster = errors.New("the location has the continuous backup of another cluster")

// Options configure Run.
type Options struct {
	Archive archive.Archive
	// Connect returns a new connection.
	Connect func(context.Context) (*clusterclient.Cluster, error)
	// Retention is how far back a restore must reach. BaseInterval is the longest time between two bases.
	Retention, BaseInterval time.Duration
	// MaxBaseByteRate is the MaxByteRate of each base.
	MaxBaseByteRate float64
	// ReportMessage must be safe for concurrent use.
	ReportMessage func(format string, arguments ...any)
}

// Run backs up the cluster until ctx ends. It then returns nil once a restore would give every write from before that.
// Once it has published a segment, it outlasts every failure except those of isFatal.
func Run(ctx context.Context, options Options) error {
	workContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	heartbeat := make(chan struct{}, 1)
	defer context.AfterFunc(ctx, func() { cancel(waitForStall(workContext, heartbeat)) })()
	verified := &verifier{Options: options}
	for hasPublished := false; ; {
		s := &session{Options: options, stopContext: ctx, heartbeat: heartbeat, verifier: verified}
		err := s.run(workContext)
		hasPublished = hasPublished || s.hasPublished
		switch {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("stopped without the last changes: %w", cmp.Or(context.Cause(workContext), err))
		case err == nil || !hasPublished || isFatal(err):
			return err
		}
		options.ReportMessage("warning: %v; starting again", err)
		time.Sleep(retryDelay)
	}
}

// isFatal reports whether this process cannot recover from err.
func isFatal(err error) bool {
	return errors.Is(err, archive.ErrOtherWriter) || errors.Is(err, errOtherCluster) || errors.Is(err, objectstore.ErrCredentialsExpired)
}

// waitForStall returns an error once heartbeat has been silent for shutdownTimeout, or ctx has ended.
func waitForStall(ctx context.Context, heartbeat <-chan struct{}) error {
	for {
		select {
		case <-heartbeat:
		case <-time.After(shutdownTimeout):
			return fmt.Errorf("no segment could be saved for %v", shutdownTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// session lasts until a call to the cluster fails.
type session struct {
	Options
	// stopContext ends with the stop signal. heartbeat signals each published segment.
	stopContext context.Context
	heartbeat   chan<- struct{}
	cluster     *clusterclient.Cluster
	sampler     *sampler
	progress    *progress
	// verifier belongs to the maintainer until that has ended.
	verifier *verifier
	// The remaining fields belong to the publisher. last is the last published segment.
	last         link
	hasPublished bool
}

func (s *session) run(ctx context.Context) (err error) {
	if s.cluster, err = s.Connect(ctx); err != nil {
		return err
	}
	defer s.cluster.Close()
	state := s.cluster.State
	if state.GetFormatVersion() < codec.Version6 {
		return fmt.Errorf("a continuous backup needs format version %d; run `kshard finish-upgrade`", codec.Version6)
	} else if state.IsIngesting {
		return export.ErrIngesting
	}
	isFollowing, err := s.waitForArchive(ctx)
	if err != nil {
		return err
	}
	s.sampler, s.progress = newSampler(s.cluster), newProgress(s.last.Header, s.Retention)
	if isFollowing {
		s.ReportMessage("continuing backup %x after revision %d", s.last.ArchiveID, s.last.Through)
		s.sampler.lastMark = s.last.GetLastMark()
	}
	s.verifier.startSession(s.last)
	group, ctx := errgroup.WithContext(ctx)
	verified := make(chan struct{})
	group.Go(func() error { return s.sampler.run(ctx, s.stopContext.Done(), verified) })
	group.Go(func() error { return s.reportProgress(ctx) })
	group.Go(func() error { return s.reportStop(ctx) })
	group.Go(func() error {
		err := (&maintainer{session: s}).run(ctx)
		if err == nil {
			close(verified)
		}
		return err
	})
	group.Go(func() error {
		if err := s.publishSegments(ctx, isFollowing); err != nil {
			return err
		}
		return cmp.Or(s.publishStop(ctx), errFinished)
	})
	err = group.Wait()
	if s.verifier.headDigest = s.last.digest; errors.Is(err, errFinished) {
		s.ReportMessage("stopped after revision %d", s.verifier.point.Revision)
		return nil
	}
	return err
}

var errFinished = errors.New("the publisher has finished")

// waitForArchive sets s.last, and reports whether the next segment may continue it.
func (s *session) waitForArchive(ctx context.Context) (isFollowing bool, err error) {
	if err := s.Archive.CheckLocation(ctx); err != nil {
		return false, err
	}
	// The upload of a killed writer may still complete, so one more segment proves nothing.
	for range 2 {
		lastSequence, head, err := s.Archive.FindHead(ctx)
		if err != nil {
			return false, fmt.Errorf("read the last segment of %q: %w", s.Archive.Store, err)
		} else if head == nil {
			s.last.ArchiveID = rand.Uint64()>>11 | 1
			return false, nil
		}
		state := s.cluster.State
		if head.ClusterID != state.ClusterID && !slices.Contains(state.FormerClusterIDs, head.ClusterID) {
			return false, fmt.Errorf("%w, %x instead of %x; pass a new location", errOtherCluster, head.ClusterID, state.ClusterID)
		}
		if err := backoff.Sleep(ctx, takeoverDelay); err != nil {
			return false, err
		}
		if added, err := s.Archive.ListSegments(ctx, lastSequence); err != nil {
			return false, err
		} else if len(added) > 0 {
			continue
		}
		s.last = link{head.Header, head.Digest}
		switch s.last.Sequence = lastSequence; {
		case head.Sequence != lastSequence:
			s.ReportMessage("warning: the segments after revision %d are damaged; taking a new base", head.Through)
		case head.ClusterID != state.ClusterID:
			s.ReportMessage("warning: the catalog was recovered after revision %d; taking a new base", head.Through)
		default:
			return true, nil
		}
		return false, nil
	}
	return false, archive.ErrOtherWriter
}
