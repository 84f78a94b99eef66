package domain_test

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"Index":         wiretest.NewZero[domain.Index],
		"Event":         wiretest.NewZero[domain.Event],
		"ReplicaID":     wiretest.NewZero[domain.ReplicaID],
		"StoredVersion": wiretest.NewZero[domain.StoredVersion],
	})
}
