package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestHistoryReceiptIsRefusedWhileTheSharedTimeIsAhead(t *testing.T) {
	now, progress := time.Now(), new(replica.Progress)
	progress.Keyring = consortiumtest.New("pbft", 4, 1).Keyring
	progress.SharedTime = now.Add(10 * time.Second).UnixMilli()
	require.NoError(t, checkSharedTimeLead(progress, now))
	progress.SharedTime = now.Add(48 * time.Hour).UnixMilli()
	require.ErrorContains(t, checkSharedTimeLead(progress, now), "completeness for the future")
}
