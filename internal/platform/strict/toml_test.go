package strict

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsNameTheLineAndQuoteNoValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile.toml")
	for line, expected := range map[string]string{
		"tokn = 'nrv_secret'":       "profile.toml:2: unknown field tokn",
		"token = 'nrv_secret":       "profile.toml:2: token: ",
		"token =\u00a0'nrv_secret'": "no-break space",
		"token = nrv_secret":        "profile.toml:2: token: ",
		"token 'nrv_secret'":        "profile.toml:2: ",
	} {
		require.NoError(t, os.WriteFile(path, []byte("\uFEFF# comment\n"+line), 0o600))
		err := DecodeTOMLFile(path, &struct{ Token string }{})
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "nrv_secret")
	}
}
