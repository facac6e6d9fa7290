package replica

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// GetEpochConfig returns the configuration of the current or an earlier epoch.
func (q *Query) GetEpochConfig(epoch uint64) (*consortium.Config, error) {
	switch progress := q.GetProgress(); {
	case epoch > progress.Keyring.Config.Epoch:
		return nil, fmt.Errorf("%w: epoch %d has not started", ErrNoEntry, epoch)
	case epoch == progress.Keyring.Config.Epoch:
		return progress.Keyring.Config, nil
	case epoch == 0:
		return q.replica.options.Genesis, nil
	default:
		entry, err := q.GetEntry(contract.Shared, progress.EpochCertificates[epoch-1].Size-1)
		if err != nil {
			return nil, err
		}
		return consortium.ParseConfig(entry.Config)
	}
}
