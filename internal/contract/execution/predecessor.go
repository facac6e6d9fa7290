package execution

import (
	"bytes"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// anchorKeyTag follows RateLimitKeyPrefix in the key of a company's anchor row, and ledger.Sequence.GetKey ends it. The
// row holds the ledger.AnchorPrefix of its last batch under rule version 5, which is zero if that was discarded.
const anchorKeyTag = 2

func appendAnchorKey(buffer []byte, header *ledger.BatchHeader) []byte {
	return append(append(buffer, RateLimitKeyPrefix, anchorKeyTag), header.GetSequence().GetKey(header.Origin)...)
}

// FollowsLastBatch reports whether header names the last batch of its sequence as its predecessor. It is also true if
// header names none, or if that batch precedes rule version 5.
func (e *Executor) FollowsLastBatch(header *ledger.BatchHeader) bool {
	if !header.HasPredecessor() {
		return true
	}
	row, found := e.buffer.store.Get(appendAnchorKey(e.scratch, header))
	return !found || bytes.Equal(row, header.Predecessor[:])
}

func (e *Executor) storeAnchorPrefix(header *ledger.BatchHeader) {
	if e.keyring.Config.HasRuleVersion(consortium.RuleVersion5) {
		key, prefix := appendAnchorKey(e.scratch, header), header.GetAnchorPrefix()
		e.buffer.store.Put(key, append(key[len(key):], prefix[:]...))
	}
}
