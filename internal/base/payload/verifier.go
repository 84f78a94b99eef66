package payload

import (
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// Verifier also refuses a value whose checksum is missing. IsIntact cannot, because zeroed memory is a valid
// value of format version 3. A zero or nil Verifier requires no checksum.
type Verifier struct {
	firstRevision atomic.Int64
	// LargeValueBytes is the total size of the verified values above largeValueSize. A node verifies
	// each value that it stores or sends, so this measures its work on large ones.
	LargeValueBytes atomic.Int64
}

const largeValueSize = 32 << 10

// RequireChecksums makes v require a checksum of each value from firstRevision on, or of none if that is zero.
func (v *Verifier) RequireChecksums(firstRevision domain.Revision) {
	v.firstRevision.Store(int64(firstRevision))
}

// IsVersionIntact is IsIntact for the key and the value of version, which must have a checksum if v requires one.
func (v *Verifier) IsVersionIntact(version *domain.KeyValue) bool {
	if v != nil && len(version.Value) > largeValueSize {
		v.LargeValueBytes.Add(int64(len(version.Value)))
	}
	if v != nil && LacksChecksum(version.Value) {
		firstRevision := domain.Revision(v.firstRevision.Load())
		return firstRevision == 0 || failpoint.IsEnabled("zeroed-checksum-is-accepted") || version.ModRevision < firstRevision
	}
	return IsIntact(version.Key, version.Value)
}
