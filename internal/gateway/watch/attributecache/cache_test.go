package attributecache

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

func TestAttributeCacheReturnsOnlyIntactAttributesOfTheSameValue(t *testing.T) {
	cache := New(0)
	readNodeName := func(nodeName string) string {
		version := &domain.KeyValue{Key: "key", ModRevision: 5, Version: 1, Value: payload.EncodeWithChecksum("key", []byte(nodeName))}
		parseValue := func() etcdwire.AttributeValue { return etcdwire.AttributeValue{Value: []byte(nodeName)} }
		return string(cache.LoadValue(etcdwire.AttributeKey{}, version, parseValue).Value)
	}
	longName := strings.Repeat("n", 100)
	for _, nodeName := range []string{"a", "a", "b", longName, longName, "b"} {
		require.Equal(t, nodeName, readNodeName(nodeName))
	}
	cache.entries[0].value[0] ^= 1
	require.Equal(t, "b", readNodeName("b"))
}
