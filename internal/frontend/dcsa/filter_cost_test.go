package dcsa

import (
	"math/rand/v2"
	"net/url"
	"testing"

	"github.com/nerova-freight/ledger/test/parsercost"
)

func TestFiltersTakeLinearTimeAndMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	names := []string{
		"eventType", "equipmentEventTypeCode", "documentTypeCode", "equipmentReference", "UNLocationCode", "cursor",
		"eventCreatedDateTime:gte", "transportCallID", "limit",
	}
	for _, name := range names {
		for range 4 {
			value := []string{"EQUIPMENT", "LOAD", "BKG", "#", "%20", "0"}[random.IntN(6)]
			unit := value + []string{"", ",", "&" + name + "=", "&#="}[random.IntN(4)]
			parsercost.RequireLinearCost(t, name+"="+unit, 64<<10, func(byteCount int) func() {
				text := name + "=" + parsercost.RepeatText(unit, byteCount) + value
				return func() {
					query, _ := url.ParseQuery(text) // It returns the valid parameters also with an error.
					_, _ = parseFilter(query)
					ListFilters(query)
				}
			})
		}
	}
}
