package migration

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// compareWithSource compares all objects, and collects i.leasedKeys. After an interruption of the watch it ignores
// isKeysOnly, because a restored etcd reuses revisions. It returns errCutoverDelayed once isOutdated is true.
func (i *importer) compareWithSource(ctx context.Context, isKeysOnly bool, isOutdated func() bool) (paging.Totals, error) {
	version := i.getSourceVersion()
	scan := i.lastScan.newFollowingScan(isKeysOnly && version.watchGeneration == i.compared.watchGeneration)
	i.leasedKeys = map[string]leasedKey{}
	totals, err := i.runScan(ctx, scan, func(ctx context.Context, scan *etcdScan, reporter paging.Reporter) (paging.Totals, error) {
		if isOutdated() {
			return paging.Totals{}, i.newActiveWriterError()
		}
		return i.verifySection(ctx, scan, reporter)
	})
	if err == nil {
		i.compared, i.lastScan = version, scan
	}
	return totals, err
}

// verifySection compares what the shards hold with the next section of scan.
func (i *importer) verifySection(ctx context.Context, scan *etcdScan, reporter paging.Reporter) (paging.Totals, error) {
	reply, err := i.target.CallGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: i.revision})
	if err != nil {
		return paging.Totals{}, err
	}
	request := ingest.Request{Operation: ingest.ReadStored, ID: i.ingest.ID, Span: keyspace.Span{Start: scan.nextKey}, Revision: reply.Revision, IsKeysOnly: scan.isKeysOnly}
	stored := paging.PrefetchObjects(ctx, func(ctx context.Context) paging.Pages {
		return paging.ObservePages(i.target.ReadPages(ctx, request), i.recordLeasedKeys)
	})
	totals, err := compareSnapshots(scan.readSection(ctx, i.revision, sectionDuration), stored, scan, reporter)
	if err != nil {
		err = fmt.Errorf("verify the copy at revision %d: %w", i.revision, err)
	}
	return totals, err
}

// compareSnapshots returns an error that describes the first difference. source comes from scan, and
// stored may continue beyond it.
func compareSnapshots(source, stored paging.Pages, scan *etcdScan, reporter paging.Reporter) (totals paging.Totals, err error) {
	nextPage, stop := iter.Pull2(stored)
	defer stop()
	var unread []domain.KeyValue
	// readStored returns the zero value after the last object.
	readStored := func() (object domain.KeyValue, err error) {
		for len(unread) == 0 {
			var hasMore bool
			if unread, err, hasMore = nextPage(); err != nil || !hasMore {
				return object, err
			}
		}
		object, unread = unread[0], unread[1:]
		return object, nil
	}
	for page, err := range source {
		for index := 0; err == nil && index < len(page); index++ {
			var actual domain.KeyValue
			if actual, err = readStored(); err == nil {
				err = compareObjects(&page[index], &actual, scan.isKeysOnly)
			}
		}
		if err != nil {
			return totals, err
		}
		totals.AddPage(page)
		reporter.ReportProgress("verifying", totals)
	}
	surplus, err := readStored()
	if err == nil && scan.hasPassedKey(surplus.Key) {
		err = compareObjects(&domain.KeyValue{}, &surplus, scan.isKeysOnly)
	}
	return totals, err
}

// compareObjects takes an empty key for the end of a snapshot. etcd may omit leases with the values.
func compareObjects(expected, actual *domain.KeyValue, isKeysOnly bool) error {
	switch {
	case expected.Key != actual.Key && (actual.Key == "" || (expected.Key != "" && expected.Key < actual.Key)):
		return fmt.Errorf("key %q is in etcd but not in kshard", expected.Key)
	case expected.Key != actual.Key:
		return fmt.Errorf("key %q is in kshard but not in etcd", actual.Key)
	case expected.CreateRevision != actual.CreateRevision || expected.ModRevision != actual.ModRevision || expected.Version != actual.Version:
		return fmt.Errorf("key %q has create revision, mod revision and version (%d, %d, %d) in etcd, but (%d, %d, %d) in kshard", expected.Key,
			expected.CreateRevision, expected.ModRevision, expected.Version, actual.CreateRevision, actual.ModRevision, actual.Version)
	case isKeysOnly:
		return nil
	case expected.Lease != actual.Lease || (expected.Lease != 0) != (actual.Deadline != 0):
		return fmt.Errorf("key %q has lease %x in etcd, but lease %x and TTL %v in kshard", expected.Key, expected.Lease, actual.Lease, actual.Deadline)
	case !bytes.Equal(expected.Value, actual.Value):
		return fmt.Errorf("key %q has different values in etcd and in kshard", expected.Key)
	}
	return nil
}
