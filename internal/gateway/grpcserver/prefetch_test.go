package grpcserver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
)

// A release of Go may rename the fields that findRegions follows.
func TestStateOfTLSConnectionIsFound(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		_, held := f.holdCall(f.ctx, t, f.newClient(t))
		if session := held.connection.session; session != nil {
			require.NotContains(t, slices.Concat(session.inputRegions[:], session.outputRegions[:]), cpucache.Region{})
		}
	})
}
