package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormulaPrefilterAcceptsEveryMatch(t *testing.T) {
	parts := []string{"", "a", "7", "{", "=", "-", "@", `"`, " ", "\u00a0", "\f", ";", "\t", "\r", "\n", "\xff"}
	for _, first := range parts {
		for _, second := range parts {
			for _, third := range parts {
				cell := first + second + third
				require.True(t, mayContainFormula(cell) || !formulaPattern.MatchString(cell), "%q", cell)
			}
		}
	}
}
