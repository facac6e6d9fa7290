package custody

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseNumberNormalisesSpellings(t *testing.T) {
	for _, input := range []string{"CSQU3054383", "csqu 305438 3", " CSQU-305438/3\t", "CSQU\u00a0305.438\u20133",
		"\ufeffCSQU3054383"} {
		number, err := ParseNumber(input)
		require.NoError(t, err, "input %q", input)
		require.Equal(t, "CSQU3054383", number)
	}
}

func TestParseNumberAcceptsILUAndRemainderTen(t *testing.T) {
	// 10 + 10*2 + 10*4 + 10*8 = 150 and 150 mod 11 = 7; a first digit of 5 adds 80, and 230 mod 11 = 10.
	for _, number := range []string{"AAAA0000007", "AAAA5000000"} {
		_, err := ParseNumber(number)
		require.NoError(t, err)
	}
}

func TestParseNumberNamesTheCause(t *testing.T) {
	for input, expected := range map[string]string{
		"CSQU3054384":            "has check digit 4, expected 3",
		"CSQU305438":             "has no check digit, expected 3",
		"CSQU30543833":           "is not 4 letters, 6 digits and a check digit",
		"CSQI3054383":            "category letter I",
		"CSQU3.05E+06":           `contains '+'`,
		"ÇSQU3054383":            `contains 'Ç'`,
		" - ":                    "is empty",
		strings.Repeat("A", 25):  "limit is 24",
		strings.Repeat(" ", 200): "limit is 128",
	} {
		_, err := ParseNumber(input)
		require.ErrorContains(t, err, expected, "input %q", input)
	}
}

func TestParseLocation(t *testing.T) {
	location, err := ParseLocation("nl rtm")
	require.NoError(t, err)
	require.Equal(t, "NLRTM", location)
	for _, input := range []string{"NLRT", "N1RTM", "NLRT1", "Rotterdam"} {
		_, err := ParseLocation(input)
		require.ErrorContains(t, err, "UN/LOCODE")
	}
}
