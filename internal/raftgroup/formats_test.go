package raftgroup

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"appliedState":         wiretest.NewZero[appliedState],
		"diskRecord":           wiretest.NewZero[diskRecord],
		"manifest":             wiretest.NewZero[manifest],
		"suspicionRecord":      wiretest.NewZero[suspicionRecord],
		"positionReply":        wiretest.NewZero[positionReply],
		"startHistory":         wiretest.NewZero[startHistory],
		"storageWitnessRecord": wiretest.NewZero[storageWitnessRecord],
		"overrideRecord":       wiretest.NewZero[overrideRecord],
		"ownerListRecord":      wiretest.NewZero[ownerListRecord],
		"drainedReplicaList":   wiretest.NewZero[drainedReplicaList],
		"markList":             wiretest.NewZero[markList],
	}, "appliedState.lacksTermChecksum", "raftMessage.deferral", "startHistory.isAccepted")
}
