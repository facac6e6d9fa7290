package timetext

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeOfDayWithoutAColonFollowsAnyDate(t *testing.T) {
	parser := newParser(t, "UTC", DayFirst)
	for text, expected := range map[string]string{
		"01-Jul-26 1405": "2026-07-01 14:05:00", "01/07/2026 140509": "2026-07-01 14:05:09",
		"Wed 1 July 2026 2026": "2026-07-01 20:26:00", "1 Jul 2026": "2026-07-01 00:00:00",
	} {
		parsed, err := parser.Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, parsed.Format(time.DateTime))
	}
	for _, text := range []string{"01-Jul-26 2505", "Jul 2026", "01-Jul-26 14"} {
		_, err := parser.Parse(text)
		require.Error(t, err, text)
	}
}
