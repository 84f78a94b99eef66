package paging

import (
	"cmp"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

// ValueForm selects what the Value of a domain.KeyValue holds.
type ValueForm uint8

const (
	// StoredValues are those of package payload, as shards and backups hold them.
	StoredValues ValueForm = iota
	// DecodedValues are as clients see them.
	DecodedValues
)

// EncodeValues converts the live versions of page to StoredValues.
func EncodeValues(page []domain.KeyValue) {
	for index := range page {
		if version := &page[index]; version.IsLive() {
			version.Value = payload.EncodeWithChecksum(version.Key, version.Value)
		}
	}
}

// DecodeValues verifies the live versions of page, and converts them to DecodedValues.
func DecodeValues(page []domain.KeyValue) (err error) {
	for index := range page {
		if version := &page[index]; version.IsLive() {
			if version.Value, err = payload.AppendVerified(nil, version.Key, version.Value); err != nil {
				return fmt.Errorf("key %q: %w", version.Key, err)
			}
		}
	}
	return nil
}

// GetDecodedLength returns the length that clients see of a value in form f. It is zero for a malformed one, which a Reader and a Writer refuse.
func (f ValueForm) GetDecodedLength(object *domain.KeyValue) int {
	if f == DecodedValues {
		return len(object.Value)
	}
	length, _ := payload.GetDecodedLength(object.Value)
	return length
}

// VerifyValues checks the StoredValues of the live versions of page without decompression. Each must have a checksum.
func VerifyValues(page []domain.KeyValue) error {
	for index := range page {
		if version := &page[index]; version.IsLive() {
			_, err := payload.GetDecodedLength(version.Value)
			if lacksChecksum(version) || !payload.IsIntact(version.Key, version.Value) {
				err = cmp.Or(err, payload.ErrAltered)
			}
			if err != nil {
				return fmt.Errorf("key %q: %w", version.Key, err)
			}
		}
	}
	return nil
}

// AddChecksums gives a checksum to those StoredValues of page that an earlier format has written without one.
func AddChecksums(page []domain.KeyValue) error {
	for index := range page {
		if version := page[index : index+1]; lacksChecksum(&version[0]) {
			if err := DecodeValues(version); err != nil {
				return err
			}
			EncodeValues(version)
		}
	}
	return nil
}

func lacksChecksum(version *domain.KeyValue) bool {
	return len(version.Value) == 0 || payload.LacksChecksum(version.Value)
}
