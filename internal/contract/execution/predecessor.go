package execution

import (
	"bytes"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// anchorKeyTag follows RateLimitKeyPrefix in the key of a company's anchor row, and its name ends the key. The row
// holds the ledger.AnchorPrefix of its last batch under rule version 5, which is zero if that was discarded.
const anchorKeyTag = 2

func appendAnchorKey(buffer []byte, origin string) []byte {
	return append(append(buffer, RateLimitKeyPrefix, anchorKeyTag), origin...)
}

// FollowsLastBatch reports whether header names the last batch of its origin as its predecessor. It is also true if
// header names none, or if that batch precedes rule version 5.
func (e *Executor) FollowsLastBatch(header *ledger.BatchHeader) bool {
	if !header.HasPredecessor() {
		return true
	}
	row, found := e.buffer.store.Get(appendAnchorKey(e.scratch, header.Origin))
	return !found || bytes.Equal(row, header.Predecessor[:])
}

func (e *Executor) storeAnchorPrefix(header *ledger.BatchHeader) {
	if e.keyring.Config.HasRuleVersion(consortium.RuleVersion5) {
		key, prefix := appendAnchorKey(e.scratch, header.Origin), header.GetAnchorPrefix()
		e.buffer.store.Put(key, append(key[len(key):], prefix[:]...))
	}
}
