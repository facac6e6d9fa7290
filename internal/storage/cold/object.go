package cold

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// An object is a table or a catalog, and consists of frames. Each is encrypted with AES-256-GCM, under a key that is
// derived from the object's random id, and with its offset as the nonce. No object is ever overwritten.
const (
	tableSuffix   = ".table"
	catalogSuffix = ".catalog"

	tagBytes = 16
)

// objectID names an object.
type objectID struct {
	// sequence is that of the first Head that can refer to the object.
	sequence uint64
	random   [16]byte
}

func newObjectID(sequence uint64) objectID {
	id := objectID{sequence: sequence}
	_, _ = rand.Read(id.random[:]) // It never fails.
	return id
}

func (id objectID) formatName(suffix string) string {
	return fmt.Sprintf("%012d-%x%s", id.sequence, id.random, suffix)
}

// parseSequence also takes the name of an interrupted upload's temporary file.
func parseSequence(name string) (sequence uint64, isValid bool) {
	digits, _, hasSeparator := strings.Cut(name, "-")
	sequence, err := strconv.ParseUint(digits, 10, 64)
	return sequence, hasSeparator && err == nil
}

func (id objectID) getHash() uint64 { return binary.LittleEndian.Uint64(id.random[:]) }

func appendObjectID(buffer []byte, id objectID) []byte {
	return append(codec.AppendUint(buffer, id.sequence), id.random[:]...)
}

func readObjectID(reader *codec.Reader) objectID {
	id := objectID{sequence: reader.ReadUint()}
	reader.ReadInto(id.random[:])
	return id
}

func (s *Store) newCipher(id objectID) cipher.AEAD {
	deriver := hmac.New(sha256.New, s.options.Key[:])
	deriver.Write(id.random[:])
	block, _ := aes.NewCipher(deriver.Sum(nil)) // 32 bytes is a valid key size.
	aead, _ := cipher.NewGCM(block)             // The block cipher is AES.
	return aead
}

func getNonce(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

// openFrame overwrites frame with its plaintext.
func openFrame(aead cipher.AEAD, frame []byte, offset int64) ([]byte, error) {
	plaintext, err := aead.Open(frame[:0], getNonce(offset), frame, nil)
	if err != nil {
		return nil, damage.Errorf("the frame at offset %d is corrupt, or belongs to another company secret", offset)
	}
	return plaintext, nil
}

// decryptFrame is openFrame for a frame from the archive.
func (s *Store) decryptFrame(id objectID, suffix string, frame []byte, offset int64) ([]byte, error) {
	plaintext, err := openFrame(s.newCipher(id), frame, offset)
	if err != nil {
		return nil, s.newReadError(id.formatName(suffix), err)
	}
	return plaintext, nil
}
