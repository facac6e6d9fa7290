package server

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// Each correction of a holder is a record of one projection, which has at most custody.MaxScannedEntryCount.
func TestHolderWithTheMostCorrectionsFitsIntoAResponse(t *testing.T) {
	config := &consortium.Config{Recoveries: []consortium.Recovery{{ID: math.MaxInt64}}}
	newRecord := func() *custody.Record {
		entry := custody.HistoryEntry{Index: math.MaxInt64, Origin: strings.Repeat("x", 32), Time: 1<<47 - 1}
		entry.Output.Action = custody.ActionCorrected
		return &custody.Record{HistoryEntry: entry}
	}
	eventTime := custody.EventTime{UnixMilli: 1<<47 - 1}
	correction := describeAppliedCorrection(config, &custody.AppliedCorrection{
		Entry: newRecord(), Proposal: newRecord(), Move: newRecord(), PreviousTime: eventTime, Time: eventTime,
		ChangesOutsideParty: true,
	})
	holder := &nerovav1.Holder{Corrections: []*nerovav1.AppliedCorrection{correction}}
	require.Less(t, custody.MaxScannedEntryCount*holder.SizeVT(), nerovav1.MaxResponseBytes/2)
}
