package docs_test

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
	// pageReferencePattern matches a page that a comment names.
	pageReferencePattern = regexp.MustCompile(`\b(?:docs|journal)/[a-z/-]+\.md`)
)

// listAnchors returns the fragments that GitHub derives from a page's headings.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors,
			strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolve(t *testing.T) {
	forEachFile(t, ".md", func(repository fs.FS, name, text string) {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(text, -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if _, err := fs.Stat(repository, target); assert.NoError(t, err, "link in %s", name) && anchor != "" {
				page, err := fs.ReadFile(repository, target)
				require.NoError(t, err)
				assert.Contains(t, listAnchors(string(page)), anchor, "link from %s to %s", name, target)
			}
		}
	})
}

func TestPagesThatCodeNamesExist(t *testing.T) {
	forEachFile(t, ".go", func(repository fs.FS, name, text string) {
		for _, page := range pageReferencePattern.FindAllString(text, -1) {
			_, err := fs.Stat(repository, page)
			assert.NoError(t, err, "named in %s", name)
		}
	})
}
