package server

import (
	"math/rand/v2"
	"testing"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/test/parsercost"
)

func TestFiltersTakeLinearTimeAndMemory(t *testing.T) {
	random, source := rand.New(rand.NewPCG(3, 4)), &custodyquery.Source{}
	source.Clock.Config = &consortium.Config{}
	parseChanges := func(query string) {
		if request := (&nerovav1.WatchRequest{View: nerovav1.View_EVENTS}); parseQuery(query, request) == nil {
			_, _ = parseChangeFilter(source, request)
		}
	}
	parseContainers := func(query string) {
		if request := (&nerovav1.ListContainersRequest{}); parseQuery(query, request) == nil {
			_, _ = parseContainerFilter(request, 0)
		}
	}
	for _, filter := range []struct {
		name  string
		parse func(query string)
	}{
		{"action", parseChanges}, {"party", parseChanges}, {"owner", parseChanges}, {"holder", parseContainers},
		{"state", parseContainers}, {"location", parseContainers}, {"held_longer_than", parseContainers},
	} {
		for _, value := range []string{"held", "1d", "#", "_"} {
			unit := value + []string{"", ",", "%20", "&" + filter.name + "="}[random.IntN(4)]
			parsercost.RequireLinearCost(t, filter.name+"="+unit, 256<<10, func(byteCount int) func() {
				query := filter.name + "=" + parsercost.RepeatText(unit, byteCount) + value
				return func() { filter.parse(query) }
			})
		}
	}
}
