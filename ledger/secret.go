package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// LeafSaltBytes is the length of a private leaf's salt. The leaf's data is the
// salt followed by the entry.
const LeafSaltBytes = aes.BlockSize

// Secret derives a company's salts and keys. All its nodes hold the same one.
// It is safe for concurrent use.
type Secret struct {
	key        [32]byte
	leafCipher cipher.Block
	// requestListCipher and requestListMACKey encrypt and authenticate a Batch.RequestList.
	requestListCipher cipher.Block
	requestListMACKey Hash
}

// NewSecret returns the Secret with the random bytes in key.
func NewSecret(key [32]byte) *Secret {
	secret := &Secret{key: key}
	secret.leafCipher = secret.deriveCipher("leaf salt v1")
	secret.requestListCipher = secret.deriveCipher("request list cipher v1")
	secret.requestListMACKey = secret.DeriveKey("request list mac v1")
	return secret
}

func (s *Secret) deriveCipher(purpose string) cipher.Block {
	key := s.DeriveKey(purpose)
	derived, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // 32 bytes is a valid AES key size.
	}
	return derived
}

// DeriveKey returns an independent key for each purpose and list of numbers.
func (s *Secret) DeriveKey(purpose string, numbers ...uint64) Hash {
	message := append([]byte(purpose), 0)
	for _, number := range numbers {
		message = binary.BigEndian.AppendUint64(message, number)
	}
	mac := hmac.New(sha256.New, s.key[:])
	mac.Write(message)
	return Hash(mac.Sum(nil))
}

// AppendLeafSalt appends the salt of the private entry at index: the encryption
// of the entry's XXH64 and the index. One salt reveals nothing about another.
// A restored company fills lost indexes again, so the index alone would give a
// new entry the salt of one that may have been disclosed.
func (s *Secret) AppendLeafSalt(buffer []byte, index uint64, entry []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(entry)), index)
	salt := buffer[len(buffer)-LeafSaltBytes:]
	s.leafCipher.Encrypt(salt, salt)
	return buffer
}

// DeriveAnchorSalt returns the salt of the anchor in one batch.
func (s *Secret) DeriveAnchorSalt(generation, batchNumber uint64) Hash {
	return s.DeriveKey("anchor salt v1", generation, batchNumber)
}

// ComputeAnchor returns the commitment to a private chain of size entries with
// root: SHA-256("nerova anchor v1" || salt || size as 8 big-endian bytes || root).
func ComputeAnchor(salt Hash, size uint64, root Hash) Hash {
	buffer := append(append(make([]byte, 0, 96), "nerova anchor v1"...), salt[:]...)
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(buffer, size), root[:]...))
}
