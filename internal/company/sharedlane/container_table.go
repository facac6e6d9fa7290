package sharedlane

import (
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

var containerTableLayout = rowtable.Layout{RowBytes: custody.TableRowBytes, KeyBytes: custody.TableKeyBytes}

// LoadContainerTable makes store keep the rows of custody's container table in memory, and a filter of its sparse keys.
func LoadContainerTable(store *state.Store, contracts execution.Registry) error {
	store.TrackSparseKeys(append(contracts.GetKeyPrefix(custody.Name), custody.SparsePrefix...))
	prefix := append(contracts.GetKeyPrefix(custody.Name), custody.TablePrefix...)
	return store.KeepResident(prefix, containerTableLayout)
}
