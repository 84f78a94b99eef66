package wire

import (
	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Page is a bulk reply with many values. A transport may encode and verify it off the event loop, so its
// sender must modify neither it nor its values after sending it.
type Page interface {
	ShardReply
	BulkMessage
	GetPageState() *PageState
}

// PageState is embedded in every Page. It is not encoded.
type PageState struct {
	// IsVerified is set if the receiving node has found all values intact.
	IsVerified bool
}

// GetPageState implements Page.
func (s *PageState) GetPageState() *PageState { return s }

// VerifyVersions reports whether verify accepts each version in reply. It continues after a failure.
func VerifyVersions(reply Message, verify func(*domain.KeyValue) bool) bool {
	var events []domain.Event
	isIntact := true
	switch reply := reply.(type) {
	case *ReadReply:
		return verify(&reply.KeyValue)
	case *WriteReply:
		return verify(&reply.Previous)
	case *ScanReply:
		for index := range reply.KeyValues {
			// The values of a replica's page are scattered over its cache.
			cpucache.PrefetchSlice(reply.KeyValues[min(index+2, len(reply.KeyValues)-1)].Value)
			isIntact = verify(&reply.KeyValues[index]) && isIntact
		}
	case *ChangesReply:
		events = reply.Events
	case *FeedUpdate:
		events = reply.Events
	}
	for index := range events {
		isIntact = verify(&events[index].Current) && isIntact
		isIntact = verify(&events[index].Previous) && isIntact
	}
	return isIntact
}
