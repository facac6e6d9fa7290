package preparation

import (
	"context"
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
	p.skipsArchive = p.skipsArchive || errors.Is(err, chain.ErrArchiveUnavailable)
	p.unreadable.Indexes = append(p.unreadable.Indexes, next.offset)
}

// guardArchiveReads makes the source of the pass obey skipsArchive, and set hasArchiveTimedOut once ctx ends a read.
func (p *pass) guardArchiveReads(ctx context.Context) {
	isArchived := func(index uint64) bool {
		return index < p.query.GetProgress().Applied.Size && !p.query.IsSharedEntryLocal(index)
	}
	readEntry := p.source.ReadEntry
	p.source.ReadEntry = func(index uint64) (ledger.Entry, error) {
		if p.skipsArchive && isArchived(index) {
			return ledger.Entry{}, chain.ErrArchiveUnavailable
		}
		entry, err := readEntry(index)
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && isArchived(index) {
			p.hasArchiveTimedOut = true
		}
		return entry, err
	}
}

// listArchiveReaders returns a service.UnavailableTransactionsError with the items of input that need the archive, or
// else timeoutErr, with which a pass has timed out in a read of that archive.
func (p *Preparer) listArchiveReaders(input passInput, held *slot, timeoutErr error) error {
	ctx, cancel := context.WithTimeout(p.Lifetime, minReadTimeout)
	defer cancel()
	input.skipsArchive = true
	_, _, err := p.runPassOnce(ctx, input, held)
	if _, hasList := errors.AsType[*service.UnavailableTransactionsError](err); hasList {
		return err
	}
	return timeoutErr
}
