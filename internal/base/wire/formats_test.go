package wire_test

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"Envelope": func() codec.Coder { return &wire.Envelope{Message: &wire.Refusal{}} },
	}, "ScanReply.PageState", "ChangesReply.PageState")
}
