package strict

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type flatDocument struct {
	Format  int               `toml:"-"`
	Zone    string            `toml:"zone"`
	Names   []string          `toml:"names"`
	Parties map[string]string `toml:"parties"`
}

func TestFlatTOMLErrorsNameTheirLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"zon = 'a'":                       "file:2: unknown field zon",
		"format = 1":                      "file:2: unknown field format",
		"zone.a = 'a'":                    "file:2: unknown field zone.a",
		"zone = 1":                        "file:2: zone has a value of type Integer, expected a string",
		"zone = 'a'\nZone = 'b'":          "file:3: zone is defined twice",
		"names = ['a', 1]":                "file:2: names has a value of type Integer, expected an array of strings",
		"[[parties]]":                     "file:2: parties has a value of type ArrayTable, expected a table of strings",
		"[parties]\nA = 'a'\n'A' = 'b'":   "file:4: parties.A is defined twice",
		"parties = {A = 'a', A = 'b'}":    "file:2: parties.A is defined twice",
		"parties = {A = 'a'}\n[parties]":  "file:3: parties is defined twice",
		"zone =\u00a0'a'":                 "no-break space",
		"zone = 'a'\nnames = ['a\nb = 1":  "file:3: names: ",
		"zone = 'a'\nnames = ['a', 'b', ": "file:3: names: ",
	} {
		err := ParseFlatTOML(t.Context(), "file", []byte("\uFEFF# comment\n"+text), &flatDocument{})
		require.ErrorContains(t, err, expected, text)
	}
}

func TestFlatTOMLReadsEachDocumentThatTheLibraryReads(t *testing.T) {
	lines := []string{
		`zone = "a\tb" # comment`, "Zone = '''\na\nb'''", "names = []", "names = [\n'a', # comment\n\"\\u00e9\",\n]",
		"[parties]", "[ 'parties' ]", "parties = {A = 'a', 'b.c' = ''}", "parties.D = 'd'", `"E" = 'e'`, "F = 'f'", "\r",
		"[parties.G]", "parties.H.I = 'h'", "names = [['a']]", "zone = ", "[", "'",
	}
	random, readCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		var parts []string
		for _, index := range random.Perm(len(lines))[:1+random.IntN(4)] {
			parts = append(parts, lines[index])
		}
		text := strings.Join(parts, "\n")
		expected := flatDocument{Parties: map[string]string{}}
		actual := flatDocument{Parties: map[string]string{}}
		err := ParseFlatTOML(t.Context(), "file", []byte(text), &actual)
		// The library lets a key replace one that differs only in its letter case.
		hasTwoZones := strings.Count(strings.ToLower(text), "zone") > 1
		if ParseTOML("file", []byte(text), &expected) != nil || hasTwoZones {
			continue
		}
		require.NoError(t, err, text)
		require.Equal(t, expected.Zone+strings.Join(expected.Names, "|"), actual.Zone+strings.Join(actual.Names, "|"), text)
		require.Equal(t, expected.Parties, actual.Parties, text)
		readCount++
	}
	require.Greater(t, readCount, 1000)
}
