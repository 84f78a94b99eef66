package restore

import (
	"context"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// UpdateIndexes repeats the changes by which the source's indexes went from previous to current, and keeps all other indexes.
// It only reports a failure, because an index affects no answer.
func UpdateIndexes(ctx context.Context, c *clusterclient.Cluster, previous, current cluster.IndexSettings, reporter paging.Reporter) {
	callForNewIndexes := func(method string, indexes, known []domain.Index) {
		for _, index := range indexes {
			if slices.Contains(known, index) {
				continue
			}
			request := admin.IndexRequest{Resource: index.Prefix, Field: index.Name}
			if index.IsLabel {
				request.Label, request.Field = index.Name, ""
			}
			if err := c.CallController(ctx, method, request, nil); err != nil {
				reporter.ReportMessage("warning: %s of %v failed, so `kshard index list` differs from the backup: %v", method, index, err)
			}
		}
	}
	// The removals come first, since the number of indexes is limited.
	callForNewIndexes(admin.MethodRemoveIndex, previous.Added, current.Added)
	callForNewIndexes(admin.MethodRemoveIndex, current.Removed, previous.Removed)
	callForNewIndexes(admin.MethodAddIndex, previous.Removed, current.Removed)
	callForNewIndexes(admin.MethodAddIndex, current.Added, previous.Added)
}
