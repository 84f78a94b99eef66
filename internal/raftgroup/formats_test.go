package raftgroup

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"suspicionRecord":    wiretest.NewZero[suspicionRecord],
		"drainedReplicaList": wiretest.NewZero[drainedReplicaList],
	}, "raftMessage.deferral")
}
