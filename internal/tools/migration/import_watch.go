package migration

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// stallCheckInterval is the initial time between two comparisons of a silent watch with etcd's revision.
const stallCheckInterval = 3 * time.Second

// sourceWatch is the import's watch of all keys.
type sourceWatch struct {
	changes clientv3.WatchChan
	cancel  context.CancelFunc
	// exclusionCount is the monitor's count when the watch was opened.
	exclusionCount int
	// checkTime is that of the last response or stall check. isBehind is set if that check found a higher revision in etcd.
	checkTime time.Time
	isBehind  bool
	// stallCount is the number of replacements since the last response. Each doubles the interval
	// of the checks, so that a large response can pass a slow link.
	stallCount int
}

func (w *sourceWatch) recordResponse() {
	w.checkTime, w.isBehind, w.stallCount = time.Now(), false, 0
}

func (i *importer) openWatch(ctx context.Context) {
	if i.watch.cancel != nil {
		i.watch.cancel()
	}
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	i.watch = sourceWatch{cancel: cancel, exclusionCount: i.monitor.getExclusionCount(), checkTime: time.Now(), stallCount: i.watch.stallCount}
	// The watches of one Watcher share a stream, and so its member.
	watcher := clientv3.NewWatcher(i.source.client.Client)
	context.AfterFunc(ctx, func() { _ = watcher.Close() })
	i.watch.changes = watcher.Watch(ctx, etcdclient.FirstKey, clientv3.WithFromKey(), clientv3.WithRev(int64(i.revision)+1), clientv3.WithPrevKV())
}

func (i *importer) reopenWatch(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	i.reporter.ReportMessage("etcd ended the watch (%v); resuming after revision %d", cause, i.revision)
	time.Sleep(time.Second)
	_, err := i.readSourceRevision(ctx)
	i.openWatch(ctx)
	return err
}

// replaceStalledWatch opens another watch if the current one may use an excluded endpoint, and has been behind
// etcd without any response from one check to the next.
func (i *importer) replaceStalledWatch(ctx context.Context) {
	if time.Since(i.watch.checkTime) < stallCheckInterval<<i.watch.stallCount || i.watch.exclusionCount == i.monitor.getExclusionCount() {
		return
	}
	if i.watch.isBehind {
		i.reporter.ReportMessage("an etcd member fails and the watch has stalled; resuming after revision %d at another member", i.revision)
		i.watch.stallCount++
		i.openWatch(ctx)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxProbeGap)
	defer cancel()
	response, err := i.source.client.GetRange(ctx, etcdclient.FirstKey)
	i.watch.checkTime, i.watch.isBehind = time.Now(), err == nil && domain.Revision(response.Header.Revision) > i.revision
}
