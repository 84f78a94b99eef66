package wire_test

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/wire"
	"github.com/rovana-cloud/kshard/internal/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"Envelope": func() wire.Coder { return &wire.Envelope{Message: &wire.Refusal{}} },
	})
}
