package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20"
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
	ageNonceBytes = 16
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

// decryptUnauthenticated fills plaintext, as far as encrypted reaches, and ignores the tags of the payload's chunks.
// The age library returns no byte of a chunk that fails its tag.
func (w keyWrapper) decryptUnauthenticated(plaintext, encrypted []byte) error {
	header, err := age.ExtractHeader(bytes.NewReader(encrypted))
	if err != nil {
		return err
	}
	fileKey, err := age.DecryptHeader(header, w)
	if err != nil {
		return err
	}
	if len(encrypted) < len(header)+ageNonceBytes {
		return io.ErrUnexpectedEOF
	}
	salt, payload := encrypted[len(header):][:ageNonceBytes], encrypted[len(header)+ageNonceBytes:]
	key, err := hkdf.Key(sha256.New, fileKey, salt, "payload", chacha20.KeySize)
	if err != nil {
		return err
	}
	for number := uint64(0); len(plaintext) > 0 && len(payload) > 0; number++ {
		// The nonce is the chunk's number in 11 bytes, and a flag for the last chunk.
		var nonce [chacha20.NonceSize]byte
		if binary.BigEndian.PutUint64(nonce[3:], number); len(plaintext) <= ageChunkBytes {
			nonce[len(nonce)-1] = 1
		}
		stream, err := chacha20.NewUnauthenticatedCipher(key, nonce[:])
		if err != nil {
			return err
		}
		stream.SetCounter(1) // ChaCha20-Poly1305 uses block 0 for the key of the tag.
		length := min(ageChunkBytes, len(plaintext), len(payload))
		stream.XORKeyStream(plaintext, payload[:length])
		plaintext, payload = plaintext[length:], payload[min(ageChunkBytes+ageTagBytes, len(payload)):]
	}
	return nil
}
