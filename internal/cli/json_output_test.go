package cli

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONOutputGrowsLinearlyWithTheNesting(t *testing.T) {
	var output strings.Builder
	nested := strings.Repeat("[", 9000) + strings.Repeat("]", 9000)
	require.NoError(t, writeJSON(&output, json.RawMessage(nested)))
	require.Equal(t, nested+"\n", output.String())

	output.Reset()
	require.NoError(t, writeJSON(&output, []string{`"` + nested}))
	require.Equal(t, "[\n  "+strconv.Quote(`"`+nested)+"\n]\n", output.String())
}
