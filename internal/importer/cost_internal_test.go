package importer

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func countAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestIndexPageRefusesFurtherEntriesWithoutDecodingThem(t *testing.T) {
	for entryCount, isValid := range map[int]bool{pageEntryCount: true, pageEntryCount + 1: false, 100_000: false} {
		value := []byte(`{"format":1,"entries":[` + strings.Repeat("{},", entryCount-1) + "{}]}")
		var page indexPage
		byteCount := countAllocatedBytes(func() {
			require.Equal(t, isValid, decodeRecord("page", value, &page, &page.Format, firstIndexFormat) == nil)
		})
		require.Less(t, byteCount, 4<<20)
	}
}

func TestSourceFileAllocatesInProportionToItsSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	starts := []string{"", "[parties]\n", "ignore_rows=[", "parties={", "[", "timezone"}
	parts := []string{
		"[[a]]\n", "k#=1\n", "\n\n\n\n", "1,", "k#='',", "a.", ".a", "[", "parties.k#=''\n", "[parties.k#]\n",
	}
	for _, start := range starts {
		for _, part := range parts {
			var text strings.Builder
			for text.WriteString(start); text.Len() < 16<<10; {
				text.WriteString(strings.ReplaceAll(part, "#", fmt.Sprint(random.Uint32())))
			}
			text.WriteString([]string{"", "]", "=1"}[random.IntN(3)] + strings.Repeat("\n", random.IntN(1024)))
			request := &nerovav1.ImportRequest{SetSource: true, Source: "terminal", File: []byte(text.String())}
			byteCount := countAllocatedBytes(func() { _, _ = parseRequestSource(t.Context(), request) })
			// A growing slice allocates up to five times its final size.
			require.Less(t, byteCount, 5*EstimateSourceMemory(request), "%q, then %q", start, part)
		}
	}
}
