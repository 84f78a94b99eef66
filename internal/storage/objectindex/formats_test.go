package objectindex

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"State":        wiretest.NewZero[State],
		"Definitions":  wiretest.NewZero[Definitions],
		"BackfillStep": wiretest.NewZero[BackfillStep],
	})
}
