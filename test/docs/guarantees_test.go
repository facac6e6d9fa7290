package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGuaranteesNameExistingTests(t *testing.T) {
	isDeclared, declarationPattern := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	forEachFile(t, "_test.go", func(_ fs.FS, name, text string) {
		for _, match := range declarationPattern.FindAllStringSubmatch(text, -1) {
			isDeclared[path.Base(path.Dir(name))+"."+match[1]] = true
		}
	})
	page, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	names := regexp.MustCompile(`\w+\.Test\w+`).FindAllString(string(page), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.True(t, isDeclared[name], "test/README.md names %s, which does not exist", name)
	}
}
