package replica

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// sealFillCommand makes the shard refuse all later writes with wire.FillRoutingVersion.
type sealFillCommand struct{}

// Code implements codec.Coder.
func (*sealFillCommand) Code(c *codec.Codec) { c.RequireVersion(codec.Version4, true) }

func (*sealFillCommand) getKind() uint8 { return kindSealFill }

func (*sealFillCommand) apply(a *applier, _ *mvcc.Writer, result *applyResult) error {
	if failpoint.IsEnabled("only-gateway-checks-fill") {
		return nil
	}
	spans := slices.Clone(a.state.Spans)
	for index := range spans {
		spans[index].RoutingVersion = max(spans[index].RoutingVersion, wire.FillRoutingVersion+1)
	}
	a.state.Spans, result.hasNewOwnership = spans, true
	return nil
}

func (l *leader) handleSealFill(caller eventloop.Caller, _ *wire.SealFillRequest) {
	done := func(result *applyResult) { l.refuse(caller, getResultStatus(result)) }
	if !l.proposals.propose(&sealFillCommand{}, done) {
		l.refuse(caller, wire.StatusBusy)
	}
}
