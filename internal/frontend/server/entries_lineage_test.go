package server

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func TestPagesHaveTheGenerationOfALineageThatStartsDuringARead(t *testing.T) {
	contracts, err := execution.NewRegistry(records.Contract{}, custody.Contract{})
	require.NoError(t, err)
	secret := ledger.NewSecret([32]byte{})
	opened, err := replica.Open(replica.Options{
		Company: "company0", Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: secret, Contracts: contracts,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, opened.ActivateLatestRules())
	stamp := replica.Stamp{Time: time.Now(), Sequence: 1}
	startLineage := func() {
		stamp.Nonce++
		_, err := opened.Apply(stamp.Nonce, replica.EncodeLogEntry(stamp, nil))
		require.NoError(t, err)
	}
	for _, view := range []nerovav1.View{nerovav1.View_LEDGER, nerovav1.View_PRIVATE} {
		require.NoError(t, opened.Query(t.Context(), func(query *replica.Query) error {
			readPage := func(cursor *viewCursor, progress replica.Progress) []*nerovav1.Entry {
				page, err := cursor.readPage(query, &describer{progress: progress}, &nerovav1.ListEntriesRequest{}, 100, false)
				require.NoError(t, err)
				return page.Entries
			}
			earlier := query.GetProgress()
			startLineage()
			later, cursor := query.GetProgress(), &viewCursor{view: view}
			require.Len(t, later.Lineages, len(earlier.Lineages)+1)
			entries := append(readPage(cursor, earlier), readPage(cursor, later)...)
			require.Equal(t, readPage(&viewCursor{view: view}, later), entries)
			require.Equal(t, formatEndPosition(&later), cursor.position)
			return nil
		}))
	}
}
