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
)

// change is one write. current is nil for a deletion, and previous for a creation.
type change struct {
	revision          int64
	current, previous *storedobject.Object
	byteCount         int
}

func newChanges(ctx context.Context, objectType *storedobject.Type, events []*mvccpb.Event) []*change {
	changes := make([]*change, len(events))
	for index, event := range events {
		key, revision := event.Kv.Key, event.Kv.ModRevision
		c := &change{revision: revision, byteCount: changeOverheadBytes + len(event.Kv.Value) + len(event.PrevKv.GetValue())}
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

// decodeConcurrently calls decode for each change. The objects keep the results, including errors.
func decodeConcurrently(ctx context.Context, changes []*change, decode func(*change)) {
	if len(changes) == 1 {
		decode(changes[0])
		return
	}
	workqueue.ParallelizeUntil(ctx, decoderCount, len(changes), func(index int) { decode(changes[index]) })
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
	case errors.Is(err, storeclient.ErrRefused):
		// After this status, an informer waits and resumes without a relist.
		statusError = apierrors.NewTooManyRequests(err.Error(), 1)
	default:
		statusError = apierrors.NewInternalError(err)
	}
	return statusError.ErrStatus.DeepCopy()
}
