package mvcc

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

var nodeHint = &selector.Hint{Requirements: []selector.Requirement{selector.NewFieldRequirement("spec.nodeName", "n0", false)}}

// writePods updates keyCount keys. It deletes one in 11, makes one in 13 opaque, and spreads the others over nodeCount nodes.
// It returns the keys that nodeHint matches.
func (h *historyWriter) writePods(keyCount, nodeCount int) (matchingKeys []string) {
	for index := range keyCount {
		key, number := formatEventKey(index), index+nodeCount
		value := payload.EncodeWithChecksum(key, fmt.Appendf(nil,
			`{"apiVersion":"v1","kind":"Pod","metadata":{},"spec":{"nodeName":"n%d","padding":"%0*d"}}`, number%nodeCount, index%3*500, 0))
		if number%13 == 0 {
			value = payload.EncodeWithChecksum(key, []byte("opaque"))
		}
		if number%11 == 0 && h.revision >= domain.Revision(keyCount) {
			value = nil
		} else if number%13 == 0 || number%nodeCount == 0 {
			matchingKeys = append(matchingKeys, key)
		}
		h.revision++
		h.runWriter(func(w *Writer) error { return appendValue(w, key, h.revision, value, 0) })
	}
	return matchingKeys
}

func TestFilteredScanReturnsMatchesInBoundedSteps(t *testing.T) {
	const keyCount, blockKeyCount = 400, 16
	h := &historyWriter{testStore: openTestStore(t, blockKeyCount)}
	matchingKeys := map[domain.Revision][]string{}
	for _, nodeCount := range []int{1, 50, 3} {
		keys := h.writePods(keyCount, nodeCount)
		matchingKeys[h.revision] = keys
	}
	for revision, expectedKeys := range matchingKeys {
		for _, request := range []wire.ScanRequest{{Limit: 1}, {Limit: 3, KeysOnly: true}, {Limit: keyCount}, {Limit: keyCount, MaxBytes: 200}} {
			request.Span, request.Revision, request.Hint = keyspace.NewPrefixSpan("/r/events/"), revision, nodeHint
			var keys []string
			for stepCount := 1; ; stepCount++ {
				reply, err := h.Scan(&request)
				require.NoError(t, err)
				require.LessOrEqual(t, int64(len(reply.KeyValues)), request.Limit)
				require.True(t, slices.IsSorted(reply.SplitKeys))
				for _, keyValue := range reply.KeyValues {
					require.Equal(t, request.KeysOnly, keyValue.Value == nil)
					keys = append(keys, keyValue.Key)
				}
				if !reply.HasMore {
					require.GreaterOrEqual(t, stepCount, keyCount/blockKeyCount-1)
					break
				}
				require.Greater(t, reply.ResumeKey, request.Span.Start)
				request.Span.Start = reply.GetNextKey()
			}
			require.Equal(t, expectedKeys, keys, "revision %d, limit %d", revision, request.Limit)
		}
	}
}

func TestFilteredScanOfCompressibleValuesEndsAtItsLimit(t *testing.T) {
	const keyCount, valueSize = 12, 1 << 20
	h := &historyWriter{testStore: openTestStore(t, 0)}
	object := fmt.Appendf(nil, `{"apiVersion":"v1","kind":"Pod","metadata":{},"spec":{"nodeName":"n0","padding":"%s"}}`, make([]byte, valueSize))
	for index := range keyCount {
		key := formatEventKey(index)
		h.revision++
		h.runWriter(func(w *Writer) error {
			return appendValue(w, key, h.revision, payload.EncodeWithChecksum(key, object), 0)
		})
	}
	hint := &selector.Hint{Requirements: slices.Repeat(nodeHint.Requirements, selector.MaxRequirementCount)}
	request, matchCount := wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/events/"), Revision: h.revision, Hint: hint, Limit: keyCount}, 0
	for hasMore := true; hasMore; {
		reply, err := h.Scan(&request)
		require.NoError(t, err)
		require.NotEmpty(t, reply.KeyValues)
		require.LessOrEqual(t, (len(reply.KeyValues)-1)*valueSize*selector.MaxRequirementCount, requirementsPerExamination*maxExaminedBytes)
		hasMore, matchCount, request.Span.Start = reply.HasMore, matchCount+len(reply.KeyValues), reply.ResumeKey
	}
	require.Equal(t, keyCount, matchCount)
}
