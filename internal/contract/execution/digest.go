package execution

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/ledger"
)

// MixDigest returns a running digest that covers value too. For a fixed value it is a bijection, so
// two digests that differ once stay different.
func MixDigest(digest, value uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (bits.RotateLeft64(digest, 29) ^ value) * oddMultiplier
}

// TakeDigest returns a digest of the outcomes and the committed writes of the private transactions since
// its last call. It detects accidental differences only.
func (e *Executor) TakeDigest() uint64 {
	digest := e.buffer.digest
	e.buffer.digest = 0
	return digest
}

// TakeCustomContracts returns the names of the custom contracts that were called since its last call.
func (e *Executor) TakeCustomContracts() []string {
	names := e.customContracts
	e.customContracts = nil
	return names
}

// recordCustomContract adds name to the result of TakeCustomContracts if this node's build decides the outcome of its
// transaction. That includes a rejection by a rate limit or an activation epoch. called may be nil.
func (e *Executor) recordCustomContract(scope contract.Scope, called *binding, name []byte) {
	switch {
	case called == nil || !called.isCustom && called.version == 0:
		// Only under rule version 1 can the other companies run a contract that the configuration does not list.
		// Any member chooses such names, so one of them is kept. That version does not reserve the name commitment.
		if scope == contract.Shared && len(e.customContracts) == 0 &&
			(string(name) == commitment.Name || !Registry(nil).IsBuiltIn(string(name))) &&
			!e.keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
			e.customContracts = append(e.customContracts, fmt.Sprintf("%+q", name))
		}
	case called.isCustom && called.version != 0 && !slices.Contains(e.customContracts, called.name):
		e.customContracts = append(e.customContracts, called.name)
	}
}

// recordExecution makes the effects of a transaction comparable between nodes. Those of a private one go
// into the running digest. A certificate covers a shared one's entry, which therefore holds the digest
// of its writes, unless the rule version defines them.
func (e *Executor) recordExecution(called *binding, entry *ledger.Entry) {
	switch outcome := &entry.Outcome; {
	case called.scope == contract.Private:
		e.buffer.mixEffects(outcome)
	case called.isCustom && outcome.IsCommitted() && e.keyring.Config.HasRuleVersion(consortium.RuleVersion2):
		entry.WriteDigest = e.buffer.computeWriteDigest()
	}
	// The limit determines a row of the shared state, which even a rejected transaction writes.
	if limit := called.rateLimit; called.isCustom && limit.Interval > 0 &&
		e.keyring.Config.HasRuleVersion(consortium.RuleVersion3) {
		encoded := codec.AppendCount(codec.AppendInt(nil, limit.Interval.Milliseconds()), limit.BurstCount)
		digest := sha256.Sum256(append(encoded, entry.WriteDigest...))
		entry.WriteDigest = digest[:ledger.WriteDigestBytes]
	}
}

func (b *writeBuffer) mixEffects(outcome *ledger.Outcome) {
	digest := b.digest
	if len(outcome.Output) > 0 {
		digest = MixDigest(digest, xxhash.Sum64(outcome.Output))
	}
	if outcome.IsCommitted() {
		digest = MixDigest(digest, xxhash.Sum64(b.data))
		for _, write := range b.writes {
			digest = MixDigest(digest, uint64(write.valueStart)<<32|uint64(write.end))
			if write.isDelete {
				digest = MixDigest(digest, 1)
			}
		}
	} else {
		digest = MixDigest(MixDigest(digest, xxhash.Sum64String(outcome.Code)), xxhash.Sum64String(outcome.Reason))
	}
	b.digest = digest
}

// computeWriteDigest returns the value of ledger.Entry.WriteDigest.
func (b *writeBuffer) computeWriteDigest() []byte {
	var encoded []byte
	for index, write := range b.writes {
		encoded = codec.AppendBool(codec.AppendBytes(encoded, b.getKey(index)[len(b.prefix):]), write.isDelete)
		encoded = codec.AppendBytes(encoded, b.data[write.valueStart:write.end])
	}
	digest := sha256.Sum256(encoded)
	return digest[:ledger.WriteDigestBytes]
}
