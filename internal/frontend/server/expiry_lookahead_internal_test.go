package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestListBeyondTheLookaheadNeedsThePresentSharedTime(t *testing.T) {
	clock := custody.Clock{Time: time.Now().UnixMilli() - 1}
	require.True(t, mayHaveOverdueItem(custody.Page[custody.Correction]{Next: "more"}, clock, isCorrectionOverdue))
	require.False(t, mayHaveOverdueItem(custody.Page[custody.Correction]{}, clock, isCorrectionOverdue))
}
