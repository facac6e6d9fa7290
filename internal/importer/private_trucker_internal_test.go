package importer

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/importer/reconciler"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// TestStoredFactHidesItsPrivateTruckerFromRelease040 decodes a fact as release 0.4.0, which sends all its values.
func TestStoredFactHidesItsPrivateTruckerFromRelease040(t *testing.T) {
	fact := &resolver.Fact{
		Values: resolver.Values{EventType: "GTIN", OutsideParty: "Smit"}, ClearedFields: "outside_party",
	}
	require.True(t, fact.HasPrivateTrucker())
	var released struct{ Values map[string]string }
	require.NoError(t, json.Unmarshal(encodeJSON(fact), &released))
	require.Equal(t, "GTIN", released.Values["event_type"])
	require.Empty(t, released.Values["outside_party"])
}

// Release 0.4.0 fails the rows of a container with a page whose format is not 1.
func TestOnlyAPageWithAPrivateTruckerHasAFormatThatRelease040Refuses(t *testing.T) {
	for clearedFields, expectedFormat := range map[string]int{"": 1, "outside_party": 2} {
		entry := &reconciler.Entry{Fact: resolver.Fact{
			Values: resolver.Values{EventType: "GTIN", OutsideParty: "Smit"}, ClearedFields: clearedFields,
		}}
		var page indexPage
		require.NoError(t, json.Unmarshal(encodePage(indexPage{Entries: pageEntries{entry}}), &page))
		require.Equal(t, indexPage{Format: expectedFormat, Entries: pageEntries{entry}}, page)
	}
}
