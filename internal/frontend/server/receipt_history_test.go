package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestHistoryReceiptIsRefusedUntilTheSharedTimeIsCorrected(t *testing.T) {
	config := &consortium.Config{Version: consortium.RuleVersion2, Epoch: 1}
	falseTime := time.Now().Add(48 * time.Hour).UnixMilli()
	progress := &replica.Progress{Keyring: &consortium.Keyring{Config: config}, SharedTime: falseTime}
	require.ErrorContains(t, checkSharedTimeLead(progress), "correct-time")
	config.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1, From: falseTime, To: time.Now().UnixMilli()}}
	require.NoError(t, checkSharedTimeLead(progress))
}
