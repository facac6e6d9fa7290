package archive

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"

	"filippo.io/age"

	"github.com/nerova-freight/ledger/internal/storage/chain"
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

// decrypt returns the plaintext view of object, which it takes over.
func (w keyWrapper) decrypt(ctx context.Context, object chain.SegmentFile) (chain.SegmentFile, error) {
	file := &decryptedFile{turn: make(chan struct{}, 1), object: object}
	err := file.useSource(ctx, 0, func() (err error) {
		file.plaintext, file.size, err = age.DecryptReaderAt(&file.source, object.GetSize(), w)
		return err
	})
	if err != nil {
		_ = object.Close() // It was only read.
		return nil, err
	}
	return file, nil
}

// decryptedFile is a chain.SegmentFile.
type decryptedFile struct {
	object chain.SegmentFile
	// turn is a mutex that a caller can stop waiting for. It guards source.
	turn      chan struct{}
	source    windowReader
	plaintext io.ReaderAt
	size      int64
}

func (f *decryptedFile) GetSize() int64 { return f.size }

func (f *decryptedFile) Close() error { return f.object.Close() }

func (f *decryptedFile) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	chunkCount := (offset+int64(len(buffer))-1)/ageChunkBytes - offset/ageChunkBytes + 1
	return f.useSource(ctx, chunkCount*(ageChunkBytes+ageTagBytes), func() error {
		if count, err := f.plaintext.ReadAt(buffer, offset); count < len(buffer) {
			return err
		}
		return nil
	})
}

// useSource calls read. A failure that is not the store's is damage.
func (f *decryptedFile) useSource(ctx context.Context, windowBytes int64, read func() error) error {
	select {
	case f.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-f.turn }()
	f.source = windowReader{object: f.object, ctx: ctx, windowBytes: windowBytes}
	err := read()
	f.source.window = nil
	switch {
	case f.source.err != nil:
		return f.source.err
	case err != nil:
		return fmt.Errorf("%w: decrypt the archived segment: %w", chain.ErrDamaged, err)
	}
	return nil
}

// windowReader serves age's chunk-sized reads from one larger request.
type windowReader struct {
	object      chain.SegmentFile
	ctx         context.Context
	windowBytes int64
	window      []byte
	offset      int64
	err         error
}

func (r *windowReader) ReadAt(buffer []byte, offset int64) (int, error) {
	size := r.object.GetSize()
	if offset >= size {
		return 0, io.EOF
	}
	if end := min(offset+int64(len(buffer)), size); offset < r.offset || end > r.offset+int64(len(r.window)) {
		window := make([]byte, min(max(end-offset, r.windowBytes), size-offset))
		if r.err = r.object.ReadAt(r.ctx, window, offset); r.err != nil {
			return 0, r.err
		}
		r.window, r.offset = window, offset
	}
	count := copy(buffer, r.window[offset-r.offset:])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
