package process

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorTableGrowsBeforeItsUse(t *testing.T) {
	const descriptorCount = 1024
	growDescriptorTable(descriptorCount)
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	tableSize, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s+(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	require.GreaterOrEqual(t, tableSize, descriptorCount)
}
