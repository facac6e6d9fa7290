package replica

import (
	"crypto/ed25519"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
)

// UnknownBatch is a batch in the shared chain that has the company's name, but that its log did not create.
// That is expected of a retired key. With a key that is still in use, the company's disks were rolled back.
type UnknownBatch struct {
	Number     uint64
	SigningKey ed25519.PublicKey
}

// recordUnknownBatch remembers the first unknown batch of each signing key.
func (r *Replica) recordUnknownBatch(number uint64) {
	member := r.marked.Config.GetActiveMember(r.options.Company)
	hasKey := func(known UnknownBatch) bool { return known.SigningKey.Equal(member.SigningKey) }
	if member != nil && !slices.ContainsFunc(r.unknownBatches, hasKey) {
		r.unknownBatches = append(r.unknownBatches, UnknownBatch{number, member.SigningKey})
		r.emit(agentlog.UnknownBatchFound{SigningKey: member.SigningKey})
	}
}

func (r *Replica) listUnknownBatchKeys() (keys []ed25519.PublicKey) {
	for _, batch := range r.unknownBatches {
		keys = append(keys, batch.SigningKey)
	}
	return keys
}

func appendUnknownBatch(buffer []byte, batch UnknownBatch) []byte {
	return codec.AppendBytes(codec.AppendUint(buffer, batch.Number), batch.SigningKey)
}

func readUnknownBatch(reader *codec.Reader) UnknownBatch {
	return UnknownBatch{Number: reader.ReadUint(), SigningKey: reader.ReadBytes()}
}
