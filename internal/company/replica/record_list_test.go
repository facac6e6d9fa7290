package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

func formatQueueKey(serial int) string { return fmt.Sprintf("q/%06d", serial) }

// listQueuePages returns the keys of each page of the prefix q/.
func (h *harness) listQueuePages(pageSize int) (pages [][]string) {
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) error {
		for after := ""; after != "" || pages == nil; {
			page, next, err := query.NewRecordLister().ListRecords("q/", after, pageSize)
			require.NoError(h, err)
			var keys []string
			for _, record := range page {
				keys = append(keys, record.Key)
			}
			pages, after = append(pages, keys), next
		}
		return nil
	}))
	return pages
}

func TestPageEndsAfterManyDeletedRecordsAndTheListMissesNone(t *testing.T) {
	const limit, recordCount = records.MaxSkippedCount, 50_000
	// The first two pages end at a deleted record just before a live one.
	isLive := map[int]bool{limit: true, 2*limit + 1: true, 2*limit + 2: true}
	h := newHarness(t)
	for _, isDeletion := range []bool{false, true} {
		var writes []records.Write
		for serial := range recordCount {
			if !isDeletion {
				writes = append(writes, records.Write{Key: formatQueueKey(serial), Value: []byte("1")})
			} else if !isLive[serial] {
				writes = append(writes, records.Write{Key: formatQueueKey(serial), Delete: true})
			}
			if (serial+1)%records.MaxClauseCount == 0 {
				require.Empty(t, h.executeOperation(records.Operation{Writes: writes}).Code)
				writes = nil
			}
		}
		if !isDeletion {
			h.flush()
		}
	}
	first, second, third := formatQueueKey(limit), formatQueueKey(2*limit+1), formatQueueKey(2*limit+2)
	require.Equal(t, [][]string{nil, {first}, {second, third}, nil}, h.listQueuePages(10))
	require.Equal(t, [][]string{nil, {first}, {second}, {third}, nil}, h.listQueuePages(1))

	for listCount := 0; h.replica.GetSizeDemand() < 1; listCount++ {
		require.Less(t, listCount, 25, "the lists have made no flush due")
		h.listQueuePages(10)
	}
	h.flush()
	require.Less(t, h.replica.GetSizeDemand(), 0.1)
	h.listQueuePages(10)
	require.NoError(t, h.replica.UseStorage(func(opened *storage.Storage) error {
		opened.State.GetTree().FinishMaintenance()
		return nil
	}))
	require.Equal(t, [][]string{{first, second, third}}, h.listQueuePages(10))
}
