package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestHistoryReceiptIsRefusedWhileTheSharedTimeIsAhead(t *testing.T) {
	now, progress := time.Now(), new(replica.Progress)
	progress.Keyring = consortiumtest.New("pbft", 4, 1).Keyring
	progress.SharedTime = now.Add(10 * time.Second).UnixMilli()
	require.NoError(t, checkSharedTimeLead(progress, now))
	progress.SharedTime = now.Add(48 * time.Hour).UnixMilli()
	require.ErrorContains(t, checkSharedTimeLead(progress, now), "completeness for the future")
}

// The node's inputs equal those that it has two days later, when the receipt is true.
func TestHistoryReceiptIsRefusedWhileTheSharedTimeAndTheNodeClockAreAhead(t *testing.T) {
	nodeTime, progress := time.Now().Add(48*time.Hour), new(replica.Progress)
	progress.Keyring, progress.SharedTime = consortiumtest.New("pbft", 4, 1).Keyring, nodeTime.UnixMilli()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Error(t, checkSharedTimeLead(progress, nodeTime)) })
}
