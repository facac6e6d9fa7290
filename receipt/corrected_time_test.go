package receipt

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

func TestCompletenessEndsAtALaterTimeCorrection(t *testing.T) {
	genesis, err := os.ReadFile("testdata/version2/genesis.json")
	require.NoError(t, err)
	document, err := os.ReadFile("testdata/version2/history.json")
	require.NoError(t, err)
	parsed, err := Parse(document)
	require.NoError(t, err)
	verified, err := Verify(genesis, document)
	require.NoError(t, err)
	claimed := *verified.Completeness
	for correction, expected := range map[consortium.TimeCorrection]int64{
		{Index: claimed.Size, From: claimed.Time + 1, To: 1000}:     1000,
		{Index: claimed.Size - 2, From: claimed.Time, To: 1000}:     1000,
		{Index: claimed.Size - 2, From: claimed.Time + 1, To: 1000}: claimed.Time,
	} {
		verified.Config.TimeCorrections = []consortium.TimeCorrection{correction}
		require.NoError(t, verified.checkHistory(custody.HistoryAll, verified.Container, parsed.State))
		require.Equal(t, expected, verified.Completeness.Time)
	}
}

func TestHistoryIsCorrectedUpToTheEndOfTheEpochOfATimeCorrection(t *testing.T) {
	genesis, err := os.ReadFile("testdata/version2/genesis.json")
	require.NoError(t, err)
	document, err := os.ReadFile("testdata/version2/history.json")
	require.NoError(t, err)
	verified, err := Verify(genesis, document)
	require.NoError(t, err)
	last := verified.Entries[len(verified.Entries)-1]
	verified.endedEpochs = []endedEpoch{{verified.Config, last.Index + 1}}
	verified.Config.TimeCorrections = []consortium.TimeCorrection{
		{Epoch: 1, Index: last.Index - 1, From: last.Time, To: 1000},
	}
	verified.Completeness.Time = 1000
	require.EqualValues(t, 1000, verified.ProjectHistory().FindRecord(last.Index).GetEffectiveTime())
}
