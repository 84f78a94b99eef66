package transfer

import (
	"context"
	"slices"

	"github.com/rovana-cloud/kshard/internal/ingest"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// fillCallKeyCount keeps a call with small objects far below the timeout of an attempt.
const fillCallKeyCount = 1024

// FillShard writes the objects of file in spans to the successor of the lost shard, and returns their number.
// It may be repeated until FinishFill.
func (c *Cluster) FillShard(ctx context.Context, shard wire.ShardID, spans []keyspace.Span, file *File, reporter Reporter) (objectCount int, err error) {
	selection, layout := Selection{Spans: spans}, c.state.GetLayout()
	selected := func(yield func([]wire.KeyValue, error) bool) {
		for page, err := range file.readPages() {
			if err != nil {
				yield(nil, err)
				return
			}
			page = slices.DeleteFunc(slices.Clone(page), func(object wire.KeyValue) bool { return !selection.containsKey(layout, object.Key) })
			objectCount += len(page)
			for chunk := range slices.Chunk(page, fillCallKeyCount) {
				if !yield(chunk, nil) {
					return
				}
			}
		}
	}
	_, err = visitPages(ctx, selected, maxCallCount, reporter, "restoring", func(ctx context.Context, page []wire.KeyValue) error {
		return c.sendVersions(ctx, ingest.Request{Operation: ingest.Fill, Shard: shard}, page)
	})
	return objectCount, err
}

// FinishFill opens the keys of the lost shard to clients.
func (c *Cluster) FinishFill(ctx context.Context, shard wire.ShardID) error {
	_, err := c.callGateway(ctx, ingest.Request{Operation: ingest.FinishFill, Shard: shard})
	return err
}
