package consortium

import (
	"crypto/ed25519"
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

// endorsementDomain starts with a control character, which no checkpoint text has.
const endorsementDomain = "\x00nerova key endorsement v1\x00"

// MaxEndorsementCount limits the signatures that HasEndorsedKeys checks.
const MaxEndorsementCount = 1000

func (m *Member) encodeEndorsedKeys() []byte {
	buffer := codec.AppendString([]byte(endorsementDomain), m.Name)
	return codec.AppendBytes(codec.AppendBytes(buffer, m.EncryptionKey), m.RecoveryKey)
}

// EndorseKeys returns the statement, by the holder of key, that it also holds the member's encryption and recovery key.
func (m *Member) EndorseKeys(key ed25519.PrivateKey) []byte {
	return ed25519.Sign(key, m.encodeEndorsedKeys())
}

// HasEndorsedKeys reports whether one of endorsements is successor.EndorseKeys of the member's signing or recovery key.
func (m *Member) HasEndorsedKeys(successor *Member, endorsements [][]byte) bool {
	signed := successor.encodeEndorsedKeys()
	return slices.ContainsFunc(endorsements[:min(len(endorsements), MaxEndorsementCount)], func(signature []byte) bool {
		return ed25519.Verify(m.SigningKey, signed, signature) ||
			len(m.RecoveryKey) > 0 && ed25519.Verify(m.RecoveryKey, signed, signature)
	})
}
