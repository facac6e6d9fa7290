package dcsa

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func TestPeriodIncludesTheWholeSlotOfATimeCorrection(t *testing.T) {
	progress := replica.Progress{
		Keyring: consortiumtest.New("pbft", 4, 1).Keyring, EpochCertificates: make([]ledger.Certificate, 2),
	}
	progress.EpochCertificates[0].Size, progress.EpochCertificates[1].Size = 10, 60
	progress.Keyring.Config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 2, Index: 50, From: 9000, To: 1000}}
	s := &scan{sharedSize: 100, clock: custodyquery.GetClock(&progress)}
	for index, expectedEnd := range map[uint64]uint64{1: 60, 51: 60, 59: 60, 60: 100} {
		require.Equal(t, expectedEnd, s.findPeriodEnd(index), "index %d", index)
	}
}
