package shim

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	"k8s.io/client-go/util/workqueue"

	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

const (
	// converterCount is the number of concurrent calls of a conversion webhook for one list.
	converterCount = 16
	// conversionBatchLength is the number of objects after which a list checks its limit and its time.
	conversionBatchLength = 8 * converterCount
	// maxPageTime is the time after which a list with a limit returns what it has, unless its timeout is short.
	maxPageTime = 20 * time.Second
)

type converterKey struct{}

// listConverter prepares the responses of the store for upstream's list with a selector, or of a custom resource. Upstream requests
// pages until it has filled its limit, so the converter ends a list that is slow. A webhook can change labels and fields,
// so no hint excludes an object that is stored in another version, and upstream would convert those in series.
type listConverter struct {
	objectType *storedobject.Type
	filter     *selector.Selector
	// keyLimit is 0 unless the list has a limit and a selector, so that the limit does not bound its work.
	keyLimit int64
	deadline time.Time

	hasConverted atomic.Bool
	matchCount   int64
	// lastKey is set if the list was cut short at the deadline.
	lastKey []byte
	// converted maps a convertedKey to the selected runtime.Object that upstream has yet to decode.
	converted sync.Map
}

type convertedKey struct {
	revision  uint64
	plaintext string
}

func newListConverter(ctx context.Context, objectType *storedobject.Type, predicate storage.SelectionPredicate) *listConverter {
	c := &listConverter{objectType: objectType, filter: selector.New(predicate), deadline: time.Now().Add(maxPageTime)}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		c.deadline = time.Now().Add(min(maxPageTime, time.Until(deadline)/3))
	}
	if !predicate.Empty() {
		c.keyLimit = predicate.Limit
	}
	return c
}

// prepareResponse converts objects concurrently, and removes those that the selector rejects. It keeps the last key that
// it has examined, after which upstream continues.
func (c *listConverter) prepareResponse(ctx context.Context, response *pb.RangeResponse) {
	var kept []*mvccpb.KeyValue
	isPastDeadline := false
	for remaining := response.Kvs; len(remaining) > 0; {
		batch := remaining[:min(len(remaining), conversionBatchLength)]
		remaining = remaining[len(batch):]
		isRejected := c.convertBatch(ctx, batch)
		isPastDeadline = c.keyLimit > 0 && time.Now().After(c.deadline)
		isLastBatch := len(remaining) == 0 || c.keyLimit > 0 && c.hasConverted.Load() && (isPastDeadline || c.matchCount >= c.keyLimit)
		for index, keyValue := range batch {
			if isRejected == nil || !isRejected[index] || isLastBatch && index == len(batch)-1 {
				kept = append(kept, keyValue)
			} else {
				response.Count--
			}
		}
		if isLastBatch {
			break
		}
	}
	// Upstream ends a list when Count has no further keys.
	if response.Kvs = kept; isPastDeadline && response.Count > int64(len(kept)) {
		c.lastKey, response.Count = kept[len(kept)-1].Key, int64(len(kept))
	}
}

// convertBatch returns nil if no object needs a conversion. Upstream repeats a failed one, and reports its error.
func (c *listConverter) convertBatch(ctx context.Context, batch []*mvccpb.KeyValue) (isRejected []bool) {
	if c.objectType.GetCustomAPIVersion() == "" {
		return nil
	}
	objects, plaintexts := make([]*storedobject.Object, len(batch)), make([][]byte, len(batch))
	for index, keyValue := range batch {
		objects[index] = storedobject.New(ctx, c.objectType, keyValue.Key, keyValue.Value, keyValue.ModRevision)
		if plaintexts[index] = objects[index].GetUnconvertedValue(); plaintexts[index] != nil && isRejected == nil {
			isRejected = make([]bool, len(batch))
			c.hasConverted.Store(true)
		}
	}
	isSelected := make([]bool, len(isRejected))
	workqueue.ParallelizeUntil(ctx, converterCount, len(isRejected), func(index int) {
		if plaintexts[index] == nil {
			return
		}
		decoded, err := objects[index].Decode()
		if err != nil {
			return
		}
		isSelected[index], _ = c.filter.MatchObject(objects[index]) // It fails only if Decode does.
		if isRejected[index] = !isSelected[index]; isSelected[index] {
			c.converted.Store(convertedKey{uint64(batch[index].ModRevision), string(plaintexts[index])}, decoded.Object)
		}
	})
	for _, isMatch := range isSelected {
		if isMatch {
			c.matchCount++
		}
	}
	return isRejected
}

// convertedDecoder takes the results of the listConverter of a context.
type convertedDecoder struct{ etcd3.Decoder }

func (d convertedDecoder) DecodeListItem(ctx context.Context, plaintext []byte, revision uint64, newItem func() runtime.Object) (runtime.Object, error) {
	if c, exists := ctx.Value(converterKey{}).(*listConverter); exists && c.hasConverted.Load() {
		if object, isConverted := c.converted.LoadAndDelete(convertedKey{revision, string(plaintext)}); isConverted {
			return object.(runtime.Object), nil
		}
	}
	return d.Decoder.DecodeListItem(ctx, plaintext, revision, newItem)
}
