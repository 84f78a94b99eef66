package catalog

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{"membershipRecord": func() codec.Coder { return catalogstate.NewVersionedValue(&membershipRecord{}) }})
}
