package raftstore

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"AppliedState": wiretest.NewZero[AppliedState],
		"DiskRecord":   wiretest.NewZero[DiskRecord],
		"HistoryPoint": wiretest.NewZero[HistoryPoint],
		"Lineage":      wiretest.NewZero[Lineage],
		"PeerHeader":   wiretest.NewZero[PeerHeader],
		"Manifest":     wiretest.NewZero[Manifest],
	}, "AppliedState.lacksTermChecksum")
}
