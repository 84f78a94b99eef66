package rafthost

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{"drainedReplicaList": wiretest.NewZero[drainedReplicaList], "pendingDrainList": wiretest.NewZero[pendingDrainList]})
}
