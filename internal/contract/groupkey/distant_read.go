package groupkey

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// An entry more than distantEntryDistance entries before its referrer may be in the archive. An honest sender refers to
// such a grant only after a long outage, but a dishonest one could do so in every entry, and stall others' queries. Of
// those that are not local, an Opener reads at most distantReadCount for one distantReader in distantReadInterval.
//
// A feed never returns to an entry, so it reads every grant that exists. It counts only the references to an entry
// without a grant of their sender, up to missingGrantCount. An honest one has those only after an offline recovery.
const (
	distantEntryDistance = 16 * renewalDistance
	distantReadCount     = 512
	missingGrantCount    = 2 * distantReadCount
	distantReadInterval  = 10 * time.Minute
)

// Chain is the shared chain as one query reads it.
type Chain struct {
	ReadEntry contract.EntryFunc
	// IsLocal, unless nil, reports whether the entry at index is on the node's disk.
	IsLocal func(index uint64) bool
	// IsRetried is nil except for a feed. It selects the failed reads of distant entries that fail the query, so that
	// its client retries.
	IsRetried func(error) bool
	// CountArchiveRead, unless nil, is called for each distant entry that is read and is not local.
	CountArchiveRead func()
}

// distantReader separates the limits on the entries that a sender discloses, on its grants, and on those of feeds.
type distantReader struct {
	sender                    string
	isDisclosure, isFeedGrant bool
}

// ReadEarlierEntry returns the entry at index, which the sender of referrer has named. A distant one can be unavailable
// without an error.
func (o *Opener) ReadEarlierEntry(
	chain Chain, referrer *custody.HistoryEntry, index uint64,
) (entry ledger.Entry, isAvailable bool, err error) {
	isDistant := referrer.Index-index > distantEntryDistance
	isCounted := isDistant && (chain.IsLocal == nil || !chain.IsLocal(index))
	isDisclosure, limit := referrer.Operation.Kind == custody.KindDisclose, distantReadCount
	reader := distantReader{referrer.Origin, isDisclosure, chain.IsRetried != nil && !isDisclosure}
	if reader.isFeedGrant {
		limit = missingGrantCount
	}
	if isCounted && o.addDistantReads(reader, 0) >= limit {
		return entry, false, nil
	}
	entry, err = chain.ReadEntry(index)
	if err != nil && (!isDistant || (chain.IsRetried != nil && chain.IsRetried(err))) {
		return entry, false, err // The retries of a query must not use up the limit.
	}
	if isCounted && err == nil && chain.CountArchiveRead != nil {
		chain.CountArchiveRead()
	}
	// A feed's read that fails here has not reached the archive.
	if isCounted && (!reader.isFeedGrant || (err == nil && getGrant(index, &entry, referrer.Origin) == nil)) {
		o.addDistantReads(reader, 1)
	}
	return entry, err == nil, nil
}

// addDistantReads returns the count of reader in the present interval.
func (o *Opener) addDistantReads(reader distantReader, readCount int) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.distantReadsStart) >= distantReadInterval {
		o.distantReads, o.distantReadsStart = map[distantReader]int{}, time.Now()
	}
	o.distantReads[reader] += readCount
	return o.distantReads[reader]
}
