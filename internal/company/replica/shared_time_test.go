package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestTimeCorrectionAppliesBeforeTheFirstSlotOfItsEpoch(t *testing.T) {
	keyring := &consortium.Keyring{Config: &consortium.Config{
		Epoch: 1, TimeCorrections: []consortium.TimeCorrection{{Epoch: 1, From: 9000, To: 1000}},
	}}
	for slotTime, expected := range map[int64]int64{9000: 1000, 2000: 2000, 9001: 9001} {
		progress := Progress{Keyring: keyring, SharedTime: slotTime}
		require.Equal(t, expected, progress.GetPresentSharedTime())
	}
}
