package groupkey

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// An entry more than distantEntryDistance entries before its referrer may be in the archive. An honest sender refers to
// such a grant only after a long outage, but a dishonest one could do so in every entry, and stall others' feeds. Of
// those that are not local, an Opener reads at most distantReadCount for one distantReader in distantReadInterval.
const (
	distantEntryDistance = 16 * renewalDistance
	distantReadCount     = 512
	distantReadInterval  = 10 * time.Minute
)

// Chain is the shared chain as one query reads it.
type Chain struct {
	ReadEntry contract.EntryFunc
	// IsLocal, unless nil, reports whether the entry at index is on the node's disk.
	IsLocal func(index uint64) bool
	// IsRetried, unless nil, selects the failed reads of distant entries that fail the query, so that its client retries.
	IsRetried func(error) bool
}

// distantReader separates the limit on a sender's grants from that on the entries which it discloses.
type distantReader struct {
	sender       string
	isDisclosure bool
}

// ReadEarlierEntry returns the entry at index, which the sender of referrer has named. A distant one can be unavailable
// without an error.
func (o *Opener) ReadEarlierEntry(
	chain Chain, referrer *custody.HistoryEntry, index uint64,
) (entry ledger.Entry, isAvailable bool, err error) {
	isDistant := referrer.Index-index > distantEntryDistance
	isCounted := isDistant && (chain.IsLocal == nil || !chain.IsLocal(index))
	reader := distantReader{referrer.Origin, referrer.Operation.Kind == custody.KindDisclose}
	if isCounted && o.addDistantReads(reader, 0) >= distantReadCount {
		return entry, false, nil
	}
	entry, err = chain.ReadEntry(index)
	if err != nil && (!isDistant || (chain.IsRetried != nil && chain.IsRetried(err))) {
		return entry, false, err // The retries of a query must not use up the limit.
	}
	if isCounted {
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
