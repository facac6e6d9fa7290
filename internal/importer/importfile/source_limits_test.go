package importfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func TestSourceNameAndIdentityAreLimitedInCharacters(t *testing.T) {
	require.NoError(t, CheckSourceName(strings.Repeat("é", 64)))
	require.Error(t, CheckSourceName(strings.Repeat("a", 65)))
	require.Error(t, CheckSourceName("a\tb"))

	request := &nerovav1.ImportRequest{}
	require.NoError(t, checkPlainOptions(request, &Source{Identity: "column:" + strings.Repeat("é", 128)}))
	require.ErrorContains(t, checkPlainOptions(request, &Source{Identity: "column:" + strings.Repeat("a", 129)}),
		"--identity")
}
