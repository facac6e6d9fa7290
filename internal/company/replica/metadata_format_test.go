package replica_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

// The fixture has three final refusals in rows, two more in the outbox, and a started journal.
func TestMetadataKeepsVersion7(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	data, err := os.ReadFile("testdata/metadata-version7")
	require.NoError(t, err)
	require.EqualValues(t, 7, data[0])
	encoded, rowCount, queuedCount, err := h.replica.ReencodeMetadata(data)
	require.NoError(t, err)
	require.Equal(t, data, encoded)
	require.EqualValues(t, 3, rowCount)
	require.Equal(t, 2, queuedCount)
}
