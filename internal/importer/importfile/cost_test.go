package importfile

import (
	"context"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The matches of each file would take several minutes.
func TestParseStopsWithItsContext(t *testing.T) {
	const expression = `.*\pL{900}!`
	text := strings.Repeat("a", 250_000) + "\n"
	for line, request := range map[string]*options{
		text: {IgnoreRows: []string{expression}}, "CSQU3054383," + text: {Pattern: []string{"seal=" + expression}},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		request.File = []byte("container,seal\n" + strings.Repeat(line, 20))
		_, err := Parse(ctx, request, readEmptySource, func(int) error { cancel(); return nil })
		require.ErrorIs(t, err, context.Canceled)
		cancel()
	}
}

func TestOptionsThatAreCostlyForEachByteAreRefused(t *testing.T) {
	for expected, request := range map[string]*options{
		"over 16 ranges":    {IgnoreRows: []string{"[" + strings.Repeat(`B-\x{1E942}B-𞥂`, 9) + "]"}},
		"bytes, limit 8192": {IgnoreRows: strings.Fields(strings.Repeat("["+strings.Repeat(`\pL`, 600)+"] ", 5))},
		"bytes, limit 256":  {},
	} {
		_, err := tryParseText("container,seal"+strings.Repeat(".", 300)+"\nCSQU3054383,1\n", request)
		require.ErrorContains(t, err, expected)
	}
}

func TestFileAllocatesInProportionToItsSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	headers := []string{
		"container\n", "container" + strings.Repeat(",", 4000) + "\n", "container" + strings.Repeat(",status", 4000) + "\n",
		"UNB+UNOA:2+A+B+260701:1200+1'UNH+1+CODECO:D:95B:UN'BGM+34+1+9'",
	}
	parts := []string{
		"container\n", "CSQU3054383\n", "\n", ",", `"`, "Total 1\n", "x", "EQD+CN+CSQU3054383'", "UNH+1'", "UNT+2+1'", "+", "?",
	}
	for range 100 {
		unit := parts[random.IntN(len(parts))] + parts[random.IntN(len(parts))]
		request := &options{File: []byte(headers[random.IntN(len(headers))] + strings.Repeat(unit, 16<<10/len(unit)))}
		var before, after runtime.MemStats
		reservedBytes := 0
		runtime.ReadMemStats(&before)
		_, _ = Parse(t.Context(), request, readEmptySource,
			func(byteCount int) error { reservedBytes = byteCount; return nil })
		runtime.ReadMemStats(&after)
		// The sum includes garbage.
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 8<<20+16*reservedBytes, "%.20q, then %q", request.File, unit)
	}
}
