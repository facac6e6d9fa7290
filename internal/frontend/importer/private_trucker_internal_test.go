package importer

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/frontend/importer/resolver"
	"github.com/nerova-freight/ledger/test/knownbug"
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
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, released.Values["outside_party"]) })
}
