package catchup

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func (unreachableArchive) ListMissingSegments(context.Context, []chain.Segment) ([]chain.Segment, error) {
	return nil, chain.ErrArchiveUnavailable
}

func TestCopyInAnOutageSkipsTheSegmentsAfterADamagedOneButNotADeletedOne(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		company := newCompany(t, map[string]int{"source": 700, "other": 700})
		for name, numbers := range map[string][]int{"source": {0, 2, 3, 5}, "other": {0, 2, 3}} {
			node := company[name]
			node.FlipBit("current/private/0000000001.segment")
			for _, number := range numbers {
				require.NoError(t, node.FS.Remove(fmt.Sprintf("%sprivate/%010d.segment", currentPath, number)))
			}
			node.Options.Archives[storage.PrivateChain] = unreachableArchive{}
			node.Reopen()
		}
		options := storagetest.GetOptions()
		options.Archives[storage.PrivateChain] = unreachableArchive{}
		copied := storagetest.New(t, vfs.NewMem(), options)
		_, err := company.newClient(t, copied).Fetch(t.Context(), Target{
			Sources: []string{"source", "other"}, AcceptsDamagedSegments: true,
			MustCheckArchive: isBackup, MustKeepAllIntactBlocks: isBackup,
		})
		require.NoError(t, err)
		installCopy(t, copied)
		sizes, err := copied.Storage.Private.ListLocalSegments()
		require.NoError(t, err)
		for number, isLocal := range []bool{false, true, false, false, true, true, true} {
			require.Equal(t, isLocal, sizes[uint64(number)] > 0, "segment %d", number)
		}
	}
}
