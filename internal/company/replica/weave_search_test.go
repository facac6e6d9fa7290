package replica

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// archivedWeaves is a private chain whose entry i is a weave of the shared size 10 * i.
type archivedWeaves struct {
	ChainReader
	firstLocalIndex uint64
	isArchiveDown   bool
}

func (c archivedWeaves) IsLocal(index uint64) (bool, error) { return index >= c.firstLocalIndex, nil }

func (c archivedWeaves) Get(_ context.Context, index uint64) ([]byte, error) {
	if c.isArchiveDown && index < c.firstLocalIndex {
		return nil, chain.ErrArchiveUnavailable
	}
	return ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindWeave, SharedSize: 10 * index}), nil
}

func TestWeaveSearchNeedsTheArchiveOnlyUpToTheFirstLocalEntry(t *testing.T) {
	const privateSize = 12
	for firstLocalIndex := range uint64(privateSize + 1) {
		for index := uint64(1); index <= privateSize; index++ {
			for _, isArchiveDown := range []bool{false, true} {
				search := weaveSearch{private: archivedWeaves{nil, firstLocalIndex, isArchiveDown}, privateSize: privateSize}
				search.advanceTo(10*index - 5)
				expected := 10 * index
				if index == privateSize || isArchiveDown && index <= firstLocalIndex {
					expected = 0
				}
				require.Equal(t, expected, search.found.size, "%+v", search.private)
			}
		}
	}
}
