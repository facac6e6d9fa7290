package docs_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Another module cannot name an internal type, so it could not call such a function.
func TestExportedFunctionsUseNoInternalType(t *testing.T) {
	const module = "github.com/nerova-freight/ledger/"
	const format = `{{range .GoFiles}}{{$.ImportPath}} {{$.Dir}}/{{.}}{{"\n"}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, module+"...").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), module+"ledger ")
	for line := range strings.Lines(string(output)) {
		importPath, fileName, _ := strings.Cut(strings.TrimSpace(line), " ")
		if fileName == "" || strings.Contains(importPath, "/internal/") || strings.HasPrefix(importPath, module+"test/") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), fileName, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		require.Empty(t, listFunctionsWithInternalTypes(file), fileName)
	}
}

func listFunctionsWithInternalTypes(file *ast.File) []string {
	isInternal := map[string]bool{}
	for _, imported := range file.Imports {
		if importPath := strings.Trim(imported.Path.Value, `"`); strings.Contains(importPath, "/internal/") {
			isInternal[path.Base(importPath)] = true
		}
	}
	var names []string
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || function.Recv != nil || !function.Name.IsExported() {
			continue
		}
		for node := range ast.Preorder(function.Type) {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
				if name, isName := selector.X.(*ast.Ident); isName && isInternal[name.Name] {
					names = append(names, function.Name.Name)
				}
			}
		}
	}
	return names
}
