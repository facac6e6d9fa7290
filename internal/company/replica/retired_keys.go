package replica

import (
	"crypto/ed25519"

	"github.com/nerova-freight/ledger/consortium"
)

// tableRetiredKeys starts the state key of each retired signing key.
const tableRetiredKeys byte = 'k'

func makeRetiredKey(key ed25519.PublicKey) []byte { return append([]byte{tableRetiredKeys}, key...) }

// RetireKeys records that no node of the company may sign with keys again, nor
// with the company's key in any configuration that the replica knows. It is
// called before StartGeneration, since a restored company has forgotten what
// those keys signed.
func (r *Replica) RetireKeys(keys []ed25519.PublicKey) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	for _, config := range []*consortium.Config{r.keyring.Config, r.nextConfig} {
		if config != nil && config.GetMember(r.options.Company) != nil {
			keys = append(keys, config.GetMember(r.options.Company).SigningKey)
		}
	}
	for _, key := range keys {
		r.storage.State.Put(makeRetiredKey(key), nil)
	}
}

// IsKeyRetired reports whether RetireKeys has covered key.
func (q *Query) IsKeyRetired(key ed25519.PublicKey) (isRetired bool) {
	q.readState(func() { _, isRetired = q.replica.storage.State.Get(makeRetiredKey(key)) })
	return isRetired
}
