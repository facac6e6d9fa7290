package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

func TestNodeThatIsBehindPreparesEachEntryUnlessItWasOverwritten(t *testing.T) {
	preparer := entryPreparer{prepareEntry: func([]byte) *replica.PreparedEntry { return new(replica.PreparedEntry) }}
	preparer.startTask = timing.SystemScheduler.StartTask
	var entries []companylog.Entry
	for index := range uint64(5 * maxPreparationCount) {
		entries = append(entries, companylog.Entry{Index: index + 1, Data: make([]byte, minPreparedBytes)})
	}
	preparer.addEntries(entries[10:])
	preparer.addEntries(entries)
	require.Nil(t, preparer.takeEntry(companylog.Entry{Index: 1, Data: []byte("other")}))
	for _, entry := range entries[1:] {
		require.NotNil(t, preparer.takeEntry(entry))
	}
	require.Zero(t, preparer.queuedBytes)
}
