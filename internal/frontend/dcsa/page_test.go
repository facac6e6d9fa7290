package dcsa

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestRetractionIsReportedByANodeThatCannotDecryptTheEvent(t *testing.T) {
	for access, expectedCount := range map[custody.Access]int{
		custody.AccessUndecryptable: 1, custody.AccessUnavailable: 1, custody.AccessConfidential: 0,
	} {
		filled := &page{filter: &filter{}, progress: &replica.Progress{Keyring: consortiumtest.New("pbft", 4, 1).Keyring}}
		record := &custody.Record{HistoryEntry: custody.HistoryEntry{Index: 5, Access: access}, EventAccess: access}
		require.True(t, filled.addChange(change{record: record, replacedIndex: 5}, 0))
		require.Len(t, filled.retractedIDs, expectedCount)
	}
}
