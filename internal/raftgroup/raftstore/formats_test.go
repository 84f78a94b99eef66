package raftstore

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"AppliedState": wiretest.NewZero[AppliedState],
		"DiskRecord":   wiretest.NewZero[DiskRecord],
		"Manifest":     wiretest.NewZero[Manifest],
	}, "AppliedState.lacksTermChecksum")
}
