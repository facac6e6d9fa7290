package importfile

import (
	"math/rand/v2"
	"testing"

	"github.com/nerova-freight/ledger/test/parsercost"
)

func TestFileTakesLinearTimeAndMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	formats := []struct{ starts, parts []string }{{
		[]string{"", "container", "container,seal,note\n", "container,seal,note\nCSQU3054383,"},
		[]string{"container\n", "CSQU3054383,#,#\n", "\n", ",", ",h#", `"`, `""`, "Total #\n", "# ", ";"},
	}, {
		[]string{"UNB+UNOA:2+A+B+260701:1200+1'UNH+1+CODECO:D:95B:UN'BGM+34+1+9'", "UNB+UNOA:2+A+B+260701:1200+1'"},
		[]string{"EQD+CN+CSQU3054383'", "UNH+#+CODECO:D:95B:UN'", "UNT+2+#'", "RFF+BN:#'", "SEL+#'", "TDT+20+#'", "+", "?"},
	}}
	for index := range 40 {
		format := formats[index%len(formats)]
		start := format.starts[random.IntN(len(format.starts))]
		unit := format.parts[random.IntN(len(format.parts))] + format.parts[random.IntN(len(format.parts))]
		parsercost.RequireLinearCost(t, start+unit, 256<<10, func(byteCount int) func() {
			request := &options{File: []byte(start + parsercost.RepeatText(unit, byteCount))}
			return func() { _, _ = Parse(t.Context(), request, readEmptySource, func(int) error { return nil }) }
		})
	}
}
