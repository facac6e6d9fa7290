package token

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMistakenScopeIsRefused(t *testing.T) {
	for cause, scope := range map[string]Scope{
		"expected one of":    {Operations: []string{"hand_off"}},
		"empty list":         {Operations: []string{}},
		"match every key":    {Prefixes: []string{""}},
		"cannot be combined": {Prefixes: []string{"a"}, Operations: []string{ReadAll}},
	} {
		_, err := Issue(filepath.Join(t.TempDir(), "tokens.toml"), Grant{Name: "gate", Level: LevelRead, Scope: scope})
		require.ErrorContains(t, err, cause)
	}
}

func TestDamagedFileNeverWidensAScope(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	scope := Scope{Prefixes: []string{"gate/"}, Operations: []string{Put}}
	_, err := Issue(path, Grant{Name: "gate", Level: LevelWrite, Scope: scope})
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	text := string(data)
	variants := []string{
		strings.Replace(text, "['gate/']", "[]", 1), strings.Replace(text, "prefixes", "prefix", 1),
		"invalid\n" + strings.Replace(text, "prefixes", "# prefixes", 1),
	}
	for length := range text {
		variants = append(variants, text[:length])
	}
	for _, variant := range variants {
		reader := &loader{path: path, logger: slog.New(slog.DiscardHandler), readFile: os.ReadFile}
		result, err := reader.loadFile()
		require.NoError(t, err)
		require.Len(t, result.grants, 1)
		reader.readFile = func(string) ([]byte, error) { return []byte(variant), nil }
		result, err = reader.loadFile()
		require.NoError(t, err)
		for _, grant := range result.grants {
			require.Equal(t, scope, grant.Scope, variant)
		}
	}
}

func TestDenialOfAKeyHasABoundedSize(t *testing.T) {
	grant := Grant{Name: "gate", Scope: Scope{Prefixes: []string{"north/", "south/"}}}
	require.ErrorContains(t, grant.CheckKey("office/1"), `["north/" "south/"]`)
	for range 1000 {
		grant.Prefixes = append(grant.Prefixes, "terminal/")
	}
	err := grant.CheckKey("office/1")
	require.ErrorIs(t, err, ErrDenied)
	require.Less(t, len(err.Error()), 400)
}
