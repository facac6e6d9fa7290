package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
)

// ParsePosition is ledger.ParsePosition, and fails the test on an error.
func ParsePosition(t testing.TB, text string) ledger.Position {
	t.Helper()
	position, err := ledger.ParsePosition(text)
	require.NoError(t, err)
	return position
}
