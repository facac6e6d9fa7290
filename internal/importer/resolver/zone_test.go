package resolver_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// Each case has an original, a change without an event time, and a later change. Their source has no zone.
func TestLocalIssueTimesThatCanBeMisorderedNeedAZone(t *testing.T) {
	for name, test := range map[string]struct {
		offsets, issueTimes [3]string
		isLegacy            bool
		expected            string
	}{
		"the original is issued in UTC": {
			offsets: [3]string{"+09:00", "", "+09:00"}, issueTimes: [3]string{"1000+0000", "2000", "2100"},
			expected: "unordered",
		},
		"the clocks can have gone back, and all events have one offset": {
			offsets: [3]string{"+02:00", "", "+02:00"}, issueTimes: [3]string{"0030", "0250", "0210"}, expected: "unordered",
		},
		"the changes are over an hour apart at night": {
			offsets: [3]string{"+02:00", "", "+02:00"}, issueTimes: [3]string{"0030", "0050", "0210"}, expected: "3",
		},
		"the clocks can have gone back": {
			offsets: [3]string{"+02:00", "", "+01:00"}, issueTimes: [3]string{"0030", "0250", "0210"}, expected: "unordered",
		},
		"the clocks have gone forward": {
			offsets: [3]string{"+01:00", "", "+02:00"}, issueTimes: [3]string{"0100", "1000", "1030"}, expected: "3",
		},
		"a change corrects the offset": {
			offsets: [3]string{"+02:00", "", "+00:00"}, issueTimes: [3]string{"1000", "1030", "1100"}, expected: "3",
		},
		"release 0.3.0 has imported the original, and the change without a time is the last": {
			offsets: [3]string{"-05:00", "", "-05:00"}, issueTimes: [3]string{"1000", "1100", "1030"}, isLegacy: true,
			expected: "2",
		},
	} {
		for rotation := range 3 {
			facts := parseFacts("O doc=A seal=1; C doc=A seal=2; C doc=A seal=3")
			for index, fact := range facts {
				fact.ID, fact.IssueTime = fmt.Sprint((index+rotation)%3), "20260701"+test.issueTimes[index]
				if offset := test.offsets[index]; offset != "" {
					fact.Values.EventTime = "2026-07-01T00:30:00" + offset
				}
			}
			if test.isLegacy {
				facts[0].Legacy = resolver.LegacyState
			}
			moves, err := resolver.ResolveMoves(t.Context(), facts,
				map[string]*importfile.Source{"terminal": {Identity: "document"}})
			require.NoError(t, err)
			require.Len(t, moves, 1, name)
			actual := moves[0].Values.Seals
			if moves[0].Hold != nil {
				actual = moves[0].Hold.Code
			}
			require.Equal(t, test.expected, actual, name)
		}
	}
}
