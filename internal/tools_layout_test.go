package internal

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// toolLayers has the layer of each package under tools. A package may import only those of lower layers.
var toolLayers = map[string]int{
	"devcluster": 1, "encryption": 1, "objectstore": 1, "objectstore/s3test": 1, "paging": 1, "recovery": 1,
	"backup": 2, "checklist": 2, "etcdclient": 2,
	"archive": 3, "clusterclient": 3,
	"clusterclient/clustertest": 4, "export": 4, "kubecheck": 4, "restore": 4,
	"continuous": 5, "migration": 5, "shardfill": 5, "standby": 5, "undo": 5,
}

func TestToolsImportOnlyLowerLayers(t *testing.T) {
	const toolsPrefix = internalPrefix + "tools/"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./tools/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer := strings.TrimPrefix(paths[0], toolsPrefix)
		require.Contains(t, toolLayers, importer)
		for _, path := range paths[1:] {
			if imported, isTool := strings.CutPrefix(path, toolsPrefix); isTool {
				assert.Less(t, toolLayers[imported], toolLayers[importer], "%s imports %s", importer, imported)
			}
		}
	}
}
