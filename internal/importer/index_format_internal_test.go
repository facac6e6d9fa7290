package importer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The fixture has every field of a page, as release 0.5.0 stores it.
func TestIndexPageKeepsItsStoredFormat(t *testing.T) {
	stored, err := os.ReadFile("testdata/index-0.5.0.json")
	require.NoError(t, err)
	var page indexPage
	require.NoError(t, decodeRecord("page", stored, &page, &page.Format, indexFormat))
	require.JSONEq(t, string(stored), string(encodePage(page)))
	require.True(t, page.Entries[0].Fact.HasPrivateTrucker())
}
