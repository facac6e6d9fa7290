package importer

import (
	"math/rand/v2"
	"testing"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/test/parsercost"
)

func TestSourceFileTakesLinearTimeAndMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, format := range [][3]string{
		{"[parties]\n", "#='a'\n", ""}, {"parties={", "#='a',", "z='a'}"}, {"", "location_codes.#='NLRTM'\n", ""},
		{"private_columns=[", "'#',", "]"}, {"ignore_rows=[", "'#',", "]"}, {"", "[k#]\n", ""}, {"parties", ".#", "=''"},
		{"timezone=", "[", ""},
	} {
		for _, separator := range []string{"", []string{" ", "\t", "\n"}[random.IntN(3)]} {
			unit := format[1] + separator
			parsercost.RequireLinearCost(t, format[0]+unit, maxSourceBytes-64, func(byteCount int) func() {
				text := format[0] + parsercost.RepeatText(unit, byteCount) + format[2]
				request := &nerovav1.ImportRequest{SetSource: true, Source: "terminal", File: []byte(text)}
				return func() { _, _ = parseRequestSource(t.Context(), request) }
			})
		}
	}
}
