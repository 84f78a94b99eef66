package wiretest

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listCoders returns the name of the package in directory, and its types that implement codec.Coder.
func listCoders(t *testing.T, directory string) (packageName string, typeNames []string) {
	source, err := build.ImportDir(directory, 0)
	require.NoError(t, err)
	for _, name := range source.GoFiles {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(directory, name), nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if method, ok := declaration.(*ast.FuncDecl); ok && method.Recv != nil && method.Name.Name == "Code" && method.Type.Results == nil {
				typeNames = append(typeNames, strings.TrimPrefix(types.ExprString(method.Recv.List[0].Type), "*"))
			}
		}
	}
	return source.Name, typeNames
}
