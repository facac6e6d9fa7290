package docs_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameExactlyTheTestsThatAreExpectedToFail(t *testing.T) {
	var expected []string
	forEachFile(t, "_test.go", func(_ fs.FS, name, text string) {
		if strings.Contains(text, `/test/knownbug"`+"\n") {
			file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
			require.NoError(t, err)
			expected = append(expected, findTestsThatReach(file, "ExpectFailure", "ExpectFailureIf")...)
		}
	})
	var names []string
	for _, path := range []string{"docs/known-issues.md", "docs/guarantees.md", "test/knownbug/README.md"} {
		page, err := os.ReadFile("../../" + path)
		require.NoError(t, err)
		names = append(names, regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1)...)
	}
	slices.Sort(names)
	assert.ElementsMatch(t, expected, slices.Compact(names))
}

// findTestsThatReach returns the tests of file that use one of targets, directly or through functions of file.
func findTestsThatReach(file *ast.File, targets ...string) []string {
	reachesTarget := map[string]bool{}
	for _, target := range targets {
		reachesTarget[target] = true
	}
	for previousCount := 0; previousCount < len(reachesTarget); {
		previousCount = len(reachesTarget)
		for _, declaration := range file.Decls {
			function, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction {
				continue
			}
			for node := range ast.Preorder(function.Body) {
				if identifier, isIdentifier := node.(*ast.Ident); isIdentifier && reachesTarget[identifier.Name] {
					reachesTarget[function.Name.Name] = true
				}
			}
		}
	}
	maps.DeleteFunc(reachesTarget, func(name string, _ bool) bool { return !strings.HasPrefix(name, "Test") })
	return slices.Collect(maps.Keys(reachesTarget))
}

func TestReadmeCountsTheKnownIssues(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	rowCount := strings.Count(string(page), "\n| ") - strings.Count(string(page), "\n| Bug |")
	assert.Contains(t, string(readme), fmt.Sprintf("list the %d open bugs", rowCount))
}
