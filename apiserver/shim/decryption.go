package shim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/server/healthz"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/klog/v2"

	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

const (
	maxDecryptionKeyLimit, maxDecryptionPageBytes = 512, 8 << 20
	decryptionRetryInterval                       = time.Second
)

// StartDecryptionCheck returns a check that passes once the server has decrypted each Secret, and each object of the
// resources that it encrypts. That verifies its keys, and fills the caches that outlast an outage of a KMS plugin. In
// kube-apiserver, the informers of those core resources have both effects.
func (f *Factory) StartDecryptionCheck(ctx context.Context, resources []string) healthz.HealthChecker {
	var lastError atomic.Pointer[error]
	lastError.Store(new(errors.New("the stored objects have not all been decrypted yet")))
	go func() {
		for _, resource := range resources {
			store, err := f.FindStore(corev1.Resource(resource))
			if err != nil {
				continue // The resource is disabled.
			}
			startKey := ""
			_ = wait.PollUntilContextCancel(ctx, decryptionRetryInterval, true, func(ctx context.Context) (isDone bool, _ error) {
				err := store.decryptObjects(ctx, &startKey)
				if err != nil {
					klog.ErrorS(err, "The server is not ready, because it cannot decrypt the stored objects", "resource", resource)
					lastError.Store(&err)
				}
				return err == nil, nil
			})
		}
		lastError.Store(new(ctx.Err()))
	}()
	return healthz.NamedCheck("kshard-decryption", func(*http.Request) error { return *lastError.Load() })
}

// decryptObjects continues at startKey, which it advances.
func (s *Store) decryptObjects(ctx context.Context, startKey *string) error {
	objectType := s.Config.ObjectType
	keys, err := s.convertKey(s.Config.ResourcePrefix, true)
	if err != nil {
		return err
	}
	if objectType.Resource.Resource != "secrets" {
		plaintext := []byte("probe")
		if stored, err := objectType.Transformer.TransformToStorage(ctx, bytes.Clone(plaintext), value.DefaultContext(keys.Start)); err != nil || bytes.Equal(stored, plaintext) {
			return err
		}
	}
	for keyLimit := maxDecryptionKeyLimit; ; {
		maxBytes := maxDecryptionPageBytes
		if keys.Start = max(keys.Start, *startKey); keyLimit == 1 {
			maxBytes = math.MaxInt32
		}
		page, err := s.reader.ReadPage(ctx, keys, 0, keyLimit, maxBytes)
		if errors.Is(err, storeclient.ErrTooLarge) {
			keyLimit = max(keyLimit/8, 1)
			continue
		} else if err != nil {
			return fmt.Errorf("read the keys from %q: %w", keys.Start, err)
		}
		for _, event := range page.Events {
			if _, _, err := objectType.Transformer.TransformFromStorage(ctx, event.Kv.Value, value.DefaultContext(event.Kv.Key)); err != nil {
				return fmt.Errorf("decrypt key %q: %w", event.Kv.Key, err)
			}
			*startKey = string(event.Kv.Key) + "\x00"
		}
		if !page.HasMore {
			return nil
		}
		if page.GetByteCount() < maxDecryptionPageBytes/4 {
			keyLimit = min(2*keyLimit, maxDecryptionKeyLimit)
		}
	}
}
