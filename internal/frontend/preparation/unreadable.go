package preparation

import (
	"errors"

	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// UnreadableError refuses a request because some of its transactions need entries that cannot be read at present. An
// SDK sends the rest of an automatic batch without them.
type UnreadableError struct {
	// Indexes are those of the transactions, in ascending order.
	Indexes []int
	// cause is the error of the first.
	cause error
}

func (e *UnreadableError) Error() string { return e.cause.Error() }

// Unwrap returns the error of the first transaction.
func (e *UnreadableError) Unwrap() error { return e.cause }

func isUnreadable(err error) bool {
	return errors.Is(err, chain.ErrArchiveUnavailable) || errors.Is(err, chain.ErrPrefixUnavailable) ||
		errors.Is(err, service.ErrUnavailable)
}

// addUnreadableItem records that next has failed with err, for which isUnreadable holds. The pass then only looks for
// further such items, so it sends no more requests to the archive.
func (p *pass) addUnreadableItem(next *item, err error) {
	if p.unreadable == nil {
		p.unreadable = &UnreadableError{cause: err}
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
