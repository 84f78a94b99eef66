package sharedwatch

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/util/feature"
	"k8s.io/client-go/util/workqueue"

	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

const (
	// changeOverheadBytes is added to the size of each change, so that limits in bytes also bound the number of changes.
	changeOverheadBytes = 512
	// decoderCount is the concurrency of decoding, which may call a KMS plugin or a conversion webhook.
	decoderCount = 10
	// expansionFactor estimates the memory of a decoded object and its encodings, in multiples of its stored size.
	expansionFactor = 10
	// maxGroupBytes bounds the stored bytes that a watcher decodes and sends before it waits for its client.
	maxGroupBytes = 128 << 10
)

// change is one write. current is nil for a deletion, and previous for a creation.
type change struct {
	revision          int64
	current, previous *storedobject.Object
	// byteCount is the stored size of both values, and objectBytes that of the larger one.
	byteCount, objectBytes int
}

// estimateMemory returns the memory of changes once they have been sent.
func estimateMemory(changes ...*change) (byteCount int) {
	for _, c := range changes {
		byteCount += c.byteCount + expansionFactor*c.objectBytes
	}
	return byteCount
}

// countGroup returns the number of leading changes that fit in maxGroupBytes, and at least one unless there is none.
func countGroup(changes []*change) int {
	byteCount := 0
	for index, c := range changes {
		if byteCount += changeOverheadBytes + c.objectBytes; byteCount > maxGroupBytes && index > 0 {
			return index
		}
	}
	return len(changes)
}

// countRevisions is countGroup, but does not split a revision.
func countRevisions(changes []*change) int {
	count := countGroup(changes)
	for count < len(changes) && changes[count].revision == changes[count-1].revision {
		count++
	}
	return count
}

func newChanges(ctx context.Context, objectType *storedobject.Type, events []*mvccpb.Event) []*change {
	changes := make([]*change, len(events))
	for index, event := range events {
		key, revision := event.Kv.Key, event.Kv.ModRevision
		currentBytes, previousBytes := len(event.Kv.Value), len(event.PrevKv.GetValue())
		c := &change{revision: revision, byteCount: changeOverheadBytes + currentBytes + previousBytes, objectBytes: max(currentBytes, previousBytes)}
		if event.Type == mvccpb.PUT {
			c.current = storedobject.New(ctx, objectType, key, event.Kv.Value, revision)
		}
		if event.PrevKv != nil {
			// A DELETED event carries the previous state with the revision of the change.
			c.previous = storedobject.New(ctx, objectType, key, event.PrevKv.Value, revision)
		}
		changes[index] = c
	}
	return changes
}

// decodeConcurrently calls decode for each index below count, unless ctx ends.
func decodeConcurrently(ctx context.Context, count int, decode func(index int)) {
	if count == 1 {
		decode(0)
		return
	}
	workqueue.ParallelizeUntil(ctx, decoderCount, count, decode)
}

// selectEvent returns the event that a watch with filter gets for the change. The object is nil if it gets none.
func (c *change) selectEvent(filter *selector.Selector) (watch.EventType, *storedobject.Decoded, error) {
	isSelected, err := filter.MatchObject(c.current)
	if err != nil {
		return "", nil, err
	}
	wasSelected, err := filter.MatchObject(c.previous)
	if err != nil || !isSelected && !wasSelected {
		return "", nil, c.explainError(err)
	}
	eventType, object := watch.Modified, c.current
	if !wasSelected {
		eventType = watch.Added
	} else if !isSelected {
		eventType, object = watch.Deleted, c.previous
	}
	decoded, err := object.Decode()
	return eventType, decoded, c.explainError(err)
}

// explainError gives the deletion of a corrupt object the reason and message that clients get from kube-apiserver.
func (c *change) explainError(err error) error {
	_, isCorrupt := errors.AsType[storedobject.DecryptionError](err)
	if !isCorrupt || c.current != nil || !feature.DefaultFeatureGate.Enabled(features.AllowUnsafeMalformedObjectDeletion) {
		return err
	}
	statusError := apierrors.NewInternalError(err)
	statusError.ErrStatus.Reason, statusError.ErrStatus.Details = metav1.StatusReasonStoreReadError, nil
	statusError.ErrStatus.Message = fmt.Sprintf("saw a DELETED event, but object data is corrupt - %v", err)
	return statusError
}

// convertError returns the object of the ERROR event that ends a watch.
func convertError(err error) *metav1.Status {
	statusError, hasStatus := errors.AsType[*apierrors.StatusError](err)
	switch {
	case hasStatus:
	case errors.Is(err, storeclient.ErrCompacted):
		statusError = apierrors.NewResourceExpired("The resourceVersion for the provided watch is too old.")
	case storeclient.IsTransient(err):
		// After this status, an informer waits and resumes without a relist.
		statusError = apierrors.NewTooManyRequests(err.Error(), 1)
	default:
		statusError = apierrors.NewInternalError(err)
	}
	return statusError.ErrStatus.DeepCopy()
}
