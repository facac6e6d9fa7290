package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
)

// MaxRequestListPlaintextBytes is the largest plaintext whose encryption fits in MaxRequestListBytes.
const MaxRequestListPlaintextBytes = MaxRequestListBytes - aes.BlockSize

// EncryptRequestList returns a Batch.RequestList: an authentication tag, then the AES-CTR encryption of plaintext
// with that tag as its IV. The plaintext is padded with zeros to a multiple of 16 bytes. contentDigest identifies the
// batch's anchor and transactions.
//
// Every node must compute the same list, so the IV is synthetic. Unlike a counter, it stays unique after a rollback.
func (s *Secret) EncryptRequestList(contentDigest Hash, plaintext []byte) string {
	blockCount := (len(plaintext) + aes.BlockSize - 1) / aes.BlockSize
	list := make([]byte, (1+blockCount)*aes.BlockSize)
	tag, text := list[:aes.BlockSize], list[aes.BlockSize:]
	copy(text, plaintext)
	copy(tag, s.computeRequestListTag(contentDigest, text))
	cipher.NewCTR(s.requestListCipher, tag).XORKeyStream(text, text)
	return string(list)
}

// DecryptRequestList returns the padded plaintext of list, or nil unless EncryptRequestList has returned list for
// contentDigest.
func (s *Secret) DecryptRequestList(contentDigest Hash, list string) []byte {
	if len(list) < aes.BlockSize {
		return nil
	}
	tag, text := []byte(list[:aes.BlockSize]), []byte(list[aes.BlockSize:])
	cipher.NewCTR(s.requestListCipher, tag).XORKeyStream(text, text)
	if !hmac.Equal(tag, s.computeRequestListTag(contentDigest, text)) {
		return nil
	}
	return text
}

func (s *Secret) computeRequestListTag(contentDigest Hash, paddedPlaintext []byte) []byte {
	mac := hmac.New(sha256.New, s.requestListMACKey[:])
	mac.Write(contentDigest[:])
	mac.Write(paddedPlaintext)
	return mac.Sum(nil)[:aes.BlockSize]
}
