package replica

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestEventDoesNotScanTheFeedsOfItsNamespace(t *testing.T) {
	w := world.New(1)
	t.Cleanup(w.Close)
	s := feedSet{
		feedEnvironment: feedEnvironment{loop: w.StartNode(1).Loop, closed: new(domain.Revision), hasFeeds: &atomic.Bool{}, memory: &feedMemory{gatewayBytes: map[domain.NodeID]int64{}}},
		feeds:           map[feedKey]*feed{},
	}
	for id := range uint64(100) {
		f := s.addFeed(eventloop.Caller{}, feedKey{id: id}, keyspace.NewPrefixSpan(fmt.Sprintf("/registry/pods/a/%02d-", id)))
		f.span = keyspace.Span{} // A scan would match this with any key.
	}
	listFeedIDs := func(key string) (ids []uint64) {
		s.visitFeeds(key, func(f *feed) { ids = append(ids, f.id) })
		return ids
	}
	require.Equal(t, []uint64{42}, listFeedIDs("/registry/pods/a/42-x"))
	s.removeFeed(s.feeds[feedKey{id: 42}])
	require.Empty(t, listFeedIDs("/registry/pods/a/42-x"))
	require.Equal(t, []uint64{43}, listFeedIDs("/registry/pods/a/43-x"))
}
