package timetext

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newParser(t *testing.T, zone string, order DateOrder) Parser {
	location, err := ParseLocation(zone)
	require.NoError(t, err)
	return Parser{Location: location, DateOrder: order}
}

func TestSpellingsOfOneTime(t *testing.T) {
	const expected = "2026-07-13T14:00:00+02:00"
	for parser, texts := range map[Parser][]string{
		{}: {
			expected, "2026-07-13 14:00+0200", "2026/7/13t14:00:00.000 +02", "13/07/2026 14:00 UTC+2",
			"7/13/2026 2:00 PM GMT+02:00",
			"Mon, 13 Jul 2026 14:00:00 +0200", "July 13, 2026 at 2:00\u202fp.m. +02:00",
			"202607131400+02", "20260713T140000+0200", "13JUL2026 14:00 +02:00",
		},
		newParser(t, "Europe/Amsterdam", DayFirst): {"13.07.26 14:00", "20260713 14:00", "13-JUL-26 14:00"},
		newParser(t, "+02:00", YearFirst):          {"26-Jul-13 14:00", "26/07/13 14:00", "202607131400"},
		newParser(t, "+02:00", MonthFirst):         {"07-13-2026 14:00"},
		newParser(t, "America/New_York", ""):       {expected},
	} {
		for _, text := range texts {
			parsed, err := parser.Parse(text)
			require.NoError(t, err)
			require.Equal(t, expected, parsed.Format(time.RFC3339), text)
		}
	}
	for text, expectedHour := range map[string]int{"2026-07-13 12:05 AM Z": 0, "2026-07-13 12:05 PM Z": 12} {
		parsed, err := Parser{}.Parse(text)
		require.NoError(t, err)
		require.Equal(t, expectedHour, parsed.Hour())
	}
}

func TestNothingIsGuessed(t *testing.T) {
	amsterdam := newParser(t, "Europe/Amsterdam", DayFirst)
	for _, test := range []struct {
		parser         Parser
		text, expected string
	}{
		{Parser{}, "2026-07-01 14:00", "no UTC offset"},
		{Parser{}, "01/07/2026 14:00Z", "ambiguous date"},
		{Parser{}, "26/07/13 14:00Z", "ambiguous date"},
		{Parser{}, "27-Jan-05 10:30Z", "ambiguous date"},
		{amsterdam, "270105101000", "is not a time"},
		{amsterdam, "07/13/2026 14:00", "no valid date in the order dmy"},
		{amsterdam, "2026-10-25 02:30", "occurs twice"},
		{amsterdam, "2026-03-29 02:30", "does not exist"},
		{amsterdam, "2026-07-01 14:00 CST", "is not a time"},
		{amsterdam, "2026-02-30 14:00", "is not a time"},
		{amsterdam, "2026-07-01 24:30", "is not a time"},
		{amsterdam, "46204.58", "is not a time"},
	} {
		_, err := test.parser.Parse(test.text)
		require.ErrorContains(t, err, test.expected, test.text)
	}
}
