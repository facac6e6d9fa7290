package custody

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/nerova-freight/ledger/codec"
)

// envelopeCipher computes the keys, the tag and the keystream of one envelope, in memory that is reused.
type envelopeCipher struct {
	// header is the associated data.
	header, message []byte
	// digests are the two that one HMAC needs. takeDigest returns them in turn.
	digests    [2]hash.Hash
	takeDigest func() hash.Hash
	key, sum   [sha256.Size]byte
}

var envelopeCipherPool = sync.Pool{New: func() any {
	c := &envelopeCipher{digests: [2]hash.Hash{sha256.New(), sha256.New()}}
	c.takeDigest = func() hash.Hash {
		c.digests[0], c.digests[1] = c.digests[1], c.digests[0]
		c.digests[0].Reset()
		return c.digests[0]
	}
	return c
}}

// acquireCipher returns the cipher of a payload whose part before the nonce is publicPart.
func (s *Sender) acquireCipher(publicPart []byte) *envelopeCipher {
	c, _ := envelopeCipherPool.Get().(*envelopeCipher)
	c.header = append(codec.AppendString(append(c.header[:0], s.Consortium[:]...), s.Company), publicPart...)
	return c
}

func (c *envelopeCipher) release() { envelopeCipherPool.Put(c) }

func (c *envelopeCipher) computeMAC(key [sha256.Size]byte, parts ...[]byte) [sha256.Size]byte {
	c.key, c.message = key, c.message[:0]
	for _, part := range parts {
		c.message = append(c.message, part...)
	}
	mac := hmac.New(c.takeDigest, c.key[:])
	mac.Write(c.message)
	return [sha256.Size]byte(mac.Sum(c.sum[:0]))
}

func (c *envelopeCipher) deriveEntryKey(key *GroupKey, nonce []byte) EntryKey {
	return c.computeMAC(*key, nonce, c.header)
}

// computeTag returns a commitment to the key, the header and the padded details.
func (c *envelopeCipher) computeTag(key *EntryKey, details []byte) [tagBytes]byte {
	prefix := [5]byte{1}
	binary.BigEndian.PutUint32(prefix[1:], uint32(len(c.header)))
	sum := c.computeMAC(*key, prefix[:], c.header, details)
	return [tagBytes]byte(sum[:])
}

// applyKeystream encrypts or decrypts data in place, with the tag as a synthetic initialization vector.
func (c *envelopeCipher) applyKeystream(key *EntryKey, tag, data []byte) {
	c.key = c.computeMAC(*key, []byte{2})
	block, err := aes.NewCipher(c.key[:])
	if err != nil {
		panic(err) // 32 bytes is a valid AES key size.
	}
	cipher.NewCTR(block, tag[:aes.BlockSize]).XORKeyStream(data, data)
}
