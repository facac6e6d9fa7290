package docs_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/nerova-freight/ledger/"

// unlistedPattern matches the directories of tests, test support and other modules.
var unlistedPattern = regexp.MustCompile(`^(e2e|test|benchmarks|examples)\b|test$`)

// readLayers returns the row index of each directory in the package table.
func readLayers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../../docs/internals/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "## Packages")
	layers, directoryPattern := map[string]int{}, regexp.MustCompile("`(.+?)`")
	for index, row := range regexp.MustCompile(`(?m)^\|.*$`).FindAllString(section, -1) {
		for _, match := range directoryPattern.FindAllStringSubmatch(row, -1) {
			assert.DirExists(t, path.Join("../..", match[1]))
			layers[match[1]] = index
		}
	}
	return layers
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	layers := readLayers(t)
	findLayer := func(directory string) int {
		for ancestor := directory; ancestor != "."; ancestor = path.Dir(ancestor) {
			if layer, isListed := layers[ancestor]; isListed {
				return layer
			}
		}
		require.FailNow(t, "docs/internals/architecture.md does not list "+directory)
		return 0
	}
	forEachFile(t, ".go", func(_ fs.FS, name, text string) {
		if strings.HasSuffix(name, "_test.go") || unlistedPattern.MatchString(path.Dir(name)) {
			return
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		require.NoError(t, err)
		layer := findLayer(path.Dir(name))
		for _, specification := range file.Imports {
			imported, isOwn := strings.CutPrefix(strings.Trim(specification.Path.Value, `"`), modulePrefix)
			if isOwn && !unlistedPattern.MatchString(imported) {
				assert.GreaterOrEqual(t, findLayer(imported), layer, "%s imports %s, which is in a higher row", name, imported)
			}
		}
	})
}

// A contract may import the packages below its own directory, which may not import it.
func TestContractsDoNotImportEachOther(t *testing.T) {
	forEachFile(t, ".go", func(_ fs.FS, name, text string) {
		if strings.HasPrefix(name, "contract/") && !strings.HasSuffix(name, "_test.go") {
			prefix := `"` + modulePrefix + "contract/"
			text = strings.ReplaceAll(text, prefix+strings.Split(name, "/")[1]+"/", "")
			assert.False(t, strings.Contains(text, prefix), "%s imports another contract", name)
		}
	})
}
