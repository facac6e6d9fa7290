package preparation

import (
	"errors"

	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

func isUnreadable(err error) bool {
	return errors.Is(err, chain.ErrArchiveUnavailable) || errors.Is(err, chain.ErrPrefixUnavailable) ||
		errors.Is(err, chain.ErrDamaged) || errors.Is(err, service.ErrUnavailable)
}

// addUnreadableItem records that next has failed with err, for which isUnreadable holds. The pass then only looks for
// further such items, so it sends no more requests to an archive that has failed.
func (p *pass) addUnreadableItem(next *item, err error) {
	if p.unreadable == nil {
		p.unreadable = &service.UnavailableTransactionsError{Cause: err}
	}
	if errors.Is(err, chain.ErrArchiveUnavailable) && !p.skipsArchive {
		p.skipsArchive = true
		readEntry := p.source.ReadEntry
		p.source.ReadEntry = func(index uint64) (ledger.Entry, error) {
			if index < p.query.GetProgress().Applied.Size && !p.query.IsSharedEntryLocal(index) {
				return ledger.Entry{}, chain.ErrArchiveUnavailable
			}
			return readEntry(index)
		}
	}
	p.unreadable.Indexes = append(p.unreadable.Indexes, next.offset)
}
