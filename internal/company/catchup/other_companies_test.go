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
	"github.com/nerova-freight/ledger/test/knownbug"
)

// otherCompany is a chain.EntrySource that calls onFetch before it sends entries.
type otherCompany struct {
	shared  *chain.Chain
	onFetch func()
}

func (o otherCompany) FetchEntries(
	ctx context.Context, start, size uint64, _ chain.Hash, visit func(uint64, []byte) error,
) error {
	o.onFetch()
	return o.shared.Read(ctx, start, size, visit)
}

func (o otherCompany) FetchProof(ctx context.Context, start, size uint64, _ chain.Hash) ([]chain.Hash, error) {
	return o.shared.ProveRange(ctx, start, start+1, size)
}

func TestActiveSharedSegmentIsRepairedFromOtherCompanies(t *testing.T) {
	for writeCount, number := range map[int]int{40: 0, 120: 1} {
		for _, isDeleted := range []bool{false, true} {
			company := newCompany(t, map[string]int{"damaged": writeCount, "other": 300})
			node, name := company["damaged"], fmt.Sprintf("shared/%010d.segment", number)
			if node.FlipBit("current/" + name); isDeleted {
				require.NoError(t, node.FS.Remove(currentPath+name))
			}
			node.Reopen()
			node.repairer.OtherCompanies = otherCompany{
				shared: company["other"].Storage.Shared, onFetch: func() { node.Write(writeCount + 20) },
			}
			node.repairer.repairSegments(t.Context(), node, company.newClient(t, node.Fixture), func() []string { return nil })
			require.Zero(t, node.repairer.GetDamagedCount())
			node.WriteAndFlush(writeCount + 21)
			node.Reopen()
			node.WriteAndFlush(300)
			node.RequireWrites(300)
			require.NoError(t, runFullCheck(t.Context(), node.Storage))
		}
	}
}

func TestLedgerWithABlockOfItsActiveSharedSegmentThatNoCompanyHasCanBeCopied(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 50})
	source := company["source"]
	source.FlipBit("current/shared/0000000000.segment")
	source.Reopen()
	source.repairer.SealSegment = source.Storage.GetChain(storage.PrivateChain).SealSegment
	source.repairer.repairSegments(t.Context(), source, company.newClient(t, source.Fixture),
		func() []string { return nil })
	source.WriteAndFlush(51)
	copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	_, err := company.newClient(t, copied).Fetch(t.Context(),
		Target{Sources: []string{"source"}, AcceptsDamagedSegments: true})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
