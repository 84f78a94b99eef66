package promises

import (
	"slices"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// checkResidentMemory checks P9 for the current process of each node.
func (i *injector) checkResidentMemory() {
	var nodes []harness.Node
	i.cluster.WaitForStatus(i.t, "the status names the current processes", func(status harness.Status) error {
		nodes = status.Nodes
		for _, node := range nodes {
			if err := syscall.Kill(node.PID, 0); err != nil {
				return err
			}
		}
		return nil
	})
	for _, node := range nodes {
		limitBytes, err := humanize.ParseBytes(node.Command[slices.Index(node.Command, "--memory-limit")+1])
		require.NoError(i.t, err, "parse --memory-limit in %q", node.Command)
		require.LessOrEqual(i.t, harness.GetPeakResidentMiB(i.t, node.PID), int(limitBytes>>20), "P9: peak resident MiB of node %d", node.ID)
	}
}
