package raftgroup

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"appliedState":       wiretest.NewZero[appliedState],
		"diskRecord":         wiretest.NewZero[diskRecord],
		"manifest":           wiretest.NewZero[manifest],
		"suspicionRecord":    wiretest.NewZero[suspicionRecord],
		"positionReply":      wiretest.NewZero[positionReply],
		"drainedReplicaList": wiretest.NewZero[drainedReplicaList],
	}, "appliedState.lacksTermChecksum", "raftMessage.deferral")
}
