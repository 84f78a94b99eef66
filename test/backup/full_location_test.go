package backup

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/continuous"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/test/harness"
)

// fullStore refuses the selected writes until a base is deleted.
type fullStore struct {
	objectstore.Store
	refusesSegments, refusesBases atomic.Bool
}

func (s *fullStore) CreateObject(ctx context.Context, name string, data []byte) error {
	if s.refusesSegments.Load() {
		return syscall.ENOSPC
	}
	return s.Store.CreateObject(ctx, name, data)
}

func (s *fullStore) WriteObject(ctx context.Context, name string, checkTarget func() error, produce func(io.Writer) error) error {
	if s.refusesBases.Load() {
		return syscall.ENOSPC
	}
	return s.Store.WriteObject(ctx, name, checkTarget, produce)
}

func (s *fullStore) DeleteObjects(ctx context.Context, directory string, names []string) error {
	if directory == "base" && len(names) > 0 {
		s.refusesSegments.Store(false)
		s.refusesBases.Store(false)
	}
	return s.Store.DeleteObjects(ctx, directory, names)
}

func TestFullLocationIsPruned(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	for _, name := range []string{"base", "segment", "restart"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &fullStore{Store: openArchive(t, t.TempDir(), "").Store}
			archived := archive.Archive{Store: store}
			startWriter := func(retention time.Duration) (stop func()) {
				ctx, cancel := context.WithCancel(t.Context())
				result := make(chan error, 1)
				go func() {
					result <- continuous.Run(ctx, continuous.Options{
						Archive: archived, Retention: retention, BaseInterval: time.Millisecond, ReportMessage: func(string, ...any) {},
						Connect: func(ctx context.Context) (*clusterclient.Cluster, error) {
							client, err := admin.NewClient(source.Endpoints, nil)
							if err != nil {
								return nil, err
							}
							return clusterclient.Connect(ctx, client, time.Minute)
						},
					})
				}()
				return func() {
					cancel()
					require.NoError(t, <-result)
				}
			}
			waitForBases := func(after uint64) (lastSequence uint64) {
				harness.WaitUntil(t, "two further bases exist", func() error {
					bases, err := archived.ListBases(t.Context())
					if len(bases) < 2 || bases[len(bases)-2].Sequence <= after {
						return fmt.Errorf("the bases are %v: %w", bases, err)
					}
					lastSequence = bases[len(bases)-1].Sequence
					return nil
				})
				return lastSequence
			}
			stop := startWriter(5 * time.Second)
			sequence := waitForBases(0)
			if name == "restart" {
				stop()
			}
			store.refusesBases.Store(true)
			if store.refusesSegments.Store(name != "base"); name == "restart" {
				stop = startWriter(time.Second)
			}
			waitForBases(sequence + 1)
			stop()
		})
	}
}
