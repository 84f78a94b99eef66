package frontend

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// No group is light if the mean of its pool's groups is below lightGroupDivisor calls.
func TestFloodFromThousandsOfConnectionsLeavesOneCallToAnother(t *testing.T) {
	checkOtherConnection := func(connectionCount int) (violation error) {
		const callCount = 20_000
		f := startFixture(t, Options{Memory: flowcontrol.NewBudget(callCount * callOverheadBytes)})
		var charges []charge
		tryAdmitList := func(connection int, key string) bool {
			held := f.pending.tryAcquire(f.findFlow(&callOrigin{kindList, "List", key, uint64(connection)}), key, callOverheadBytes)
			charges = append(charges, held)
			return held.cost > 0
		}
		f.runOnLoop(func() {
			for index := range callCount {
				tryAdmitList(index%connectionCount, fmt.Sprint("/registry/configmaps/n", index, "/"))
			}
			assert.False(t, tryAdmitList(0, "/registry/configmaps/other/"), "list of the flood")
			if !tryAdmitList(connectionCount, "/registry/controllers/other/") {
				violation = errors.New("the first list of another connection and type was refused")
			}
			for index := range charges {
				f.pending.release(&charges[index])
			}
			assert.Empty(t, f.pending.reservedBytes)
		})
		return violation
	}
	require.NoError(t, checkOtherConnection(10))
	require.NoError(t, checkOtherConnection(5000))
}
