package preparation_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRemarkIsNotUndecryptableWhileItsDisclosureCommits(t *testing.T) {
	const roundCount, remarkCount = 10, 100
	newScenario := startConsortium(t, consortium.DefaultRuleVersion)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	for range roundCount {
		s := newScenario(t)
		request := &nerovav1.ListEntriesRequest{
			View: nerovav1.View_SHARED, After: s.startAtPort().Position, PageSize: 2 * remarkCount,
		}
		remarks := make([]*nerovav1.Transaction, remarkCount)
		for index := range remarks {
			remarks[index] = client.Remark(&client.Custody{Container: s.number, Remark: "dent"})
		}
		_, err := s.clients[customs].Submit(ctx, remarks...)
		require.NoError(t, err)
		for decryptedCount := 0; decryptedCount < remarkCount; {
			page, err := s.clients[port].ListEntries(ctx, request)
			require.NoError(t, err)
			decryptedCount = 0
			for _, entry := range page.Entries {
				require.NotEqual(t, nerovav1.DetailsAccess_UNDECRYPTABLE, entry.DetailsAccess, entry.Position)
				if entry.DetailsAccess == nerovav1.DetailsAccess_DECRYPTED {
					decryptedCount++
				}
			}
		}
	}
}
