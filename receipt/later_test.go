package receipt

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestLaterReceiptExposesAFalseCompletenessTime(t *testing.T) {
	genesis, err := os.ReadFile("testdata/version2/genesis.json")
	require.NoError(t, err)
	document, err := os.ReadFile("testdata/version2/history.json")
	require.NoError(t, err)
	earlier, err := Verify(genesis, document)
	require.NoError(t, err)
	later := *earlier
	later.Checkpoint.Epoch++
	later.Config = earlier.Config.Clone()
	later.Config.TimeCorrections = []consortium.TimeCorrection{
		{Epoch: later.Checkpoint.Epoch, To: earlier.Completeness.Time},
	}
	require.NoError(t, earlier.CheckTimes(&later))
	require.ErrorContains(t, later.CheckTimes(earlier), "earlier epoch")
	later.Config.TimeCorrections[0].To--
	require.ErrorContains(t, earlier.CheckTimes(&later), "set the shared time back")
}
