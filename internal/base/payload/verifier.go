package payload

import (
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Verifier also refuses a value whose checksum is missing. IsIntact cannot, because zeroed memory is a valid
// value of format version 3. A zero or nil Verifier requires no checksum.
type Verifier struct {
	firstRevision atomic.Int64
}

// RequireChecksums makes v require a checksum of each value from firstRevision on, or of none if that is zero.
func (v *Verifier) RequireChecksums(firstRevision domain.Revision) {
	v.firstRevision.Store(int64(firstRevision))
}

// IsVersionIntact is IsIntact for the key and the value of version, which must have a checksum if v requires one.
func (v *Verifier) IsVersionIntact(version *domain.KeyValue) bool {
	if v != nil && LacksChecksum(version.Value) {
		firstRevision := domain.Revision(v.firstRevision.Load())
		return firstRevision == 0 || version.ModRevision < firstRevision
	}
	return IsIntact(version.Key, version.Value)
}
