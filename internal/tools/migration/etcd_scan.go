package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	etcdPageBytes = 32 << 20
	// slowPageBytes applies once a larger page has not arrived within etcdclient.OutageTimeout.
	slowPageBytes = 1 << 20
	// sampleInterval is the number of keys from one sample of a scan to the next.
	sampleInterval = 256
)

type rangeReader func(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error)

// etcdScan reads all keys of an etcd once, in ascending order and without their TTLs. Its pages may
// have different revisions, so it can outlast etcd's history.
type etcdScan struct {
	getRange rangeReader
	// root precedes the type in the keys of the API servers, and ends in a slash.
	root       string
	isKeysOnly bool
	// nextKey is the lowest key that no page has covered. It is empty after the last page.
	nextKey   string
	limit     int64
	pageBytes int64
	window    keyWindow
	// samples holds one in sampleInterval of the keyCount keys read so far.
	samples  []string
	keyCount int
	// earlierSamples, unless nil, are those of an earlier scan. They replace window, and let etcd visit each key once.
	earlierSamples []string
}

func newEtcdScan(getRange rangeReader, keyPrefix string, isKeysOnly bool) *etcdScan {
	return &etcdScan{getRange: getRange, root: keyPrefix + "/", isKeysOnly: isKeysOnly, nextKey: etcdclient.FirstKey, limit: 100, pageBytes: etcdPageBytes}
}

// newFollowingScan returns another scan of all keys. s must have finished.
func (s *etcdScan) newFollowingScan(isKeysOnly bool) *etcdScan {
	following := newEtcdScan(s.getRange, strings.TrimSuffix(s.root, "/"), isKeysOnly)
	if following.earlierSamples = s.samples; s.pageBytes == slowPageBytes {
		following.limit, following.pageBytes = 1, slowPageBytes
	}
	return following
}

func (s *etcdScan) isFinished() bool { return s.nextKey == "" }

func (s *etcdScan) hasPassedKey(key string) bool { return s.isFinished() || key < s.nextKey }

// readLatestPages returns all remaining pages, each at etcd's current revision.
func (s *etcdScan) readLatestPages(ctx context.Context) paging.Pages {
	return s.readPages(ctx, 0, func() bool { return true })
}

// readSection returns the next pages at revision, until duration has passed or etcd has compacted revision.
func (s *etcdScan) readSection(ctx context.Context, revision domain.Revision, duration time.Duration) paging.Pages {
	deadline := time.Now().Add(duration)
	return s.readPages(ctx, revision, func() bool { return time.Now().Before(deadline) })
}

// readPages uses the scan from another goroutine until the iteration ends.
func (s *etcdScan) readPages(ctx context.Context, revision domain.Revision, shouldContinue func() bool) paging.Pages {
	return paging.PrefetchPages(ctx, func(ctx context.Context) paging.Pages {
		return func(yield func([]domain.KeyValue, error) bool) {
			for !s.isFinished() {
				page, err := s.readPage(ctx, revision)
				if (revision != 0 && errors.Is(err, etcdclient.ErrSourceCompacted)) || !yield(page, err) || err != nil || !shouldContinue() {
					return
				}
			}
		}
	})
}

// getPageEnd also confines a page to the types with one initial. etcd blocks writes while it counts,
// which for all keys takes longer than its request timeout. The API servers count single types too.
func (s *etcdScan) getPageEnd() string {
	if s.earlierSamples != nil {
		index, _ := slices.BinarySearch(s.earlierSamples, s.nextKey+"\x00")
		if index += max(int(s.limit)/sampleInterval-1, 0); index < len(s.earlierSamples) {
			return s.earlierSamples[index]
		}
		return ""
	}
	var types keyspace.Span
	if s.nextKey < s.root {
		types.End = s.root
	} else if strings.HasPrefix(s.nextKey, s.root) {
		types.End = (&keyWindow{prefixLength: len(s.root) + 1, step: 1}).getEnd(s.nextKey)
	}
	return types.Intersect(keyspace.Span{End: s.window.getEnd(s.nextKey)}).End
}

func (s *etcdScan) readPage(ctx context.Context, revision domain.Revision) ([]domain.KeyValue, error) {
	end := s.getPageEnd()
	options := []clientv3.OpOption{clientv3.WithRange(cmp.Or(end, etcdclient.UnboundedEnd)), clientv3.WithRev(int64(revision)), clientv3.WithLimit(s.limit)}
	if s.isKeysOnly {
		options = append(options, clientv3.WithKeysOnly())
	}
	response, err := s.getRange(ctx, s.nextKey, options...)
	if status.Code(err) == codes.ResourceExhausted && s.limit > 1 {
		s.limit = (s.limit + 7) / 8
		return nil, nil
	} else if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && s.limit > 1 {
		s.limit, s.pageBytes = 1, slowPageBytes
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	page := make([]domain.KeyValue, len(response.Kvs))
	for index, source := range response.Kvs {
		page[index] = etcdclient.ConvertKeyValue(source)
		if s.keyCount++; s.keyCount%sampleInterval == 0 {
			s.samples = append(s.samples, page[index].Key)
		}
	}
	s.nextKey = end
	if response.More {
		s.nextKey = page[len(page)-1].Key + "\x00"
	}
	s.adaptBounds(page, response.Count)
	return page, nil
}

// adaptBounds chooses the next window and limit after page, whose window held windowKeyCount keys.
func (s *etcdScan) adaptBounds(page []domain.KeyValue, windowKeyCount int64) {
	if windowKeyCount > windowGrowth*max(s.limit, sampleInterval) {
		s.earlierSamples = nil // Many keys have been created between two samples.
	}
	if windowKeyCount <= s.limit/windowGrowth {
		s.window.increaseWidth()
	} else if windowKeyCount > windowGrowth*s.limit && len(page) > 1 {
		s.window.setWidth(page[0].Key, page[len(page)-1].Key)
	}
	var totals paging.Totals
	totals.AddPage(page)
	if totals.ObjectCount > 0 {
		// A short page says little about the size of the following values, so it never raises the limit.
		ceiling := min(max(s.limit, 4*totals.ObjectCount), etcdclient.MaxPageKeyCount)
		s.limit = max(min(ceiling, totals.ObjectCount*s.pageBytes/totals.ByteCount), 1)
	}
}
