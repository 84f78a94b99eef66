package ingest

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func FuzzRequest(f *testing.F) {
	f.Add(codec.Append(nil, &Request{Operation: Store, ID: 1, HistoryFloor: -1, KeyValues: []domain.KeyValue{{Key: "a", Value: []byte{0}}}}))
	f.Fuzz(func(t *testing.T, data []byte) { wiretest.CheckRoundTrip[Request](t, data) })
}
