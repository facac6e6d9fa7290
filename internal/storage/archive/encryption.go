package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"io"

	"filippo.io/age"
)

// An encrypted object is an age v1 file (https://age-encryption.org/v1), whose
// payload is authenticated in chunks that can be read by range. Its one stanza,
// of type stanzaType, holds the file key under AES-256-GCM with the company's
// archive key, a random nonce in front, and the object's key as associated
// data, so one object cannot be passed off as another.
const (
	stanzaType = "nerova-archive-v1"

	ageChunkBytes = 64 << 10
	ageTagBytes   = 16
)

// keyWrapper is the age recipient and identity of one object.
type keyWrapper struct {
	aead      cipher.AEAD
	objectKey string
}

func newArchiveCipher(key [32]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // 32 bytes is a valid AES key size.
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // The block cipher is AES.
	}
	return aead
}

func (w keyWrapper) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	return []*age.Stanza{{Type: stanzaType, Body: w.aead.Seal(nil, nil, fileKey, []byte(w.objectKey))}}, nil
}

func (w keyWrapper) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType {
		return nil, age.ErrIncorrectIdentity
	}
	return w.aead.Open(nil, nil, stanzas[0].Body, []byte(w.objectKey))
}

// encrypt returns the encryption of size bytes of source, and its length.
func (w keyWrapper) encrypt(source io.Reader, size int64) (io.Reader, int64, error) {
	// Every header has the same length, and an empty payload is one chunk.
	empty, err := age.EncryptReader(bytes.NewReader(nil), w)
	if err != nil {
		return nil, 0, err
	}
	emptyBytes, err := io.Copy(io.Discard, empty)
	if err != nil {
		return nil, 0, err
	}
	encrypted, err := age.EncryptReader(source, w)
	return encrypted, emptyBytes + size + max(size-1, 0)/ageChunkBytes*ageTagBytes, err
}
