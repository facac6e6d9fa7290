package replica

import (
	"crypto/ed25519"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

func makeRetiredKey(key ed25519.PublicKey) []byte { return append([]byte{tableRetiredKeys}, key...) }

// RetireKeys records that no node of the company may sign with keys again, nor
// with the company's key in any configuration that the replica knows. It is
// called before StartGeneration, since a restored company has forgotten what
// those keys signed.
func (r *Replica) RetireKeys(keys []ed25519.PublicKey) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	for _, config := range []*consortium.Config{r.keyring.Config, r.getAppliedPosition().Config} {
		if member := config.GetMember(r.options.Company); member != nil {
			keys = append(keys, member.SigningKey)
		}
	}
	for _, key := range keys {
		r.writer.State.Put(makeRetiredKey(key), nil)
	}
}

// IsKeyRetired reports whether RetireKeys has covered key.
func (q *Query) IsKeyRetired(key ed25519.PublicKey) bool {
	_, isRetired := q.getRow(contract.Private, makeRetiredKey(key))
	return isRetired
}

// UnknownBatch is a batch in the shared chain that has the company's name, but that its log did not create.
// That is expected of a retired key. With a key that is still in use, the company's disks were rolled back.
type UnknownBatch struct {
	Number     uint64
	SigningKey ed25519.PublicKey
}

// recordUnknownBatch remembers the first unknown batch of each signing key.
func (r *Replica) recordUnknownBatch(number uint64) {
	member := r.marked.Config.GetMember(r.options.Company)
	hasKey := func(known UnknownBatch) bool { return known.SigningKey.Equal(member.SigningKey) }
	if member != nil && !slices.ContainsFunc(r.unknownBatches, hasKey) {
		r.unknownBatches = append(r.unknownBatches, UnknownBatch{number, member.SigningKey})
	}
}

func appendUnknownBatch(buffer []byte, batch UnknownBatch) []byte {
	return codec.AppendBytes(codec.AppendUint(buffer, batch.Number), batch.SigningKey)
}

func readUnknownBatch(reader *codec.Reader) UnknownBatch {
	return UnknownBatch{Number: reader.ReadUint(), SigningKey: reader.ReadBytes()}
}
