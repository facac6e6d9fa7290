// Package groupkey manages the keys of custody's confidential details. A Sealer creates a key for each set of readers
// and publishes it in a grant, and an Opener recovers it from the chain. See docs/use/confidential-details.md.
package groupkey

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// wrappedKeyBytes is the length of an X25519 encapsulation, a group key and an AES-GCM tag.
const wrappedKeyBytes = 32 + len(custody.GroupKey{}) + 16

// wrappedKey is one element of a grant, which is a list of the reader's name and wrappedKeyBytes bytes.
type wrappedKey struct {
	reader string
	data   []byte
}

// encodeInfo returns HPKE's info parameter. It stops another sender from presenting the wrapped key as its own.
func encodeInfo(sender custody.Sender, reader string) []byte {
	info := append([]byte("nerova group key v1"), sender.Consortium[:]...)
	return codec.AppendString(codec.AppendString(info, sender.Company), reader)
}

// encodeGrant wraps key for each of readers, which are members in config.
func encodeGrant(
	config *consortium.Config, sender custody.Sender, readers []string, key *custody.GroupKey,
) ([]byte, error) {
	grant := codec.AppendCount(nil, len(readers))
	for _, reader := range readers {
		member := config.GetAnyMember(reader)
		if member == nil {
			return nil, fmt.Errorf("reader %.40q is not a member of the consortium", reader)
		}
		publicKey, err := member.GetEncryptionKey()
		if err != nil {
			return nil, err
		}
		data, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), encodeInfo(sender, reader), key[:])
		if err != nil {
			return nil, err
		}
		grant = append(codec.AppendString(grant, reader), data...)
	}
	return grant, nil
}

// decodeGrant returns nothing for a malformed grant, which any member can commit.
func decodeGrant(grant []byte) []wrappedKey {
	reader := codec.NewReader(grant)
	wrapped := codec.ReadList(reader, consortium.MaxMemberCount, func(reader *codec.Reader) wrappedKey {
		element := wrappedKey{reader.ReadString(), reader.ReadFixed(wrappedKeyBytes)}
		if err := consortium.ValidateCompanyName(element.reader); err != nil {
			reader.Fail("%v", err)
		}
		return element
	})
	if reader.Finish() != nil {
		return nil
	}
	return wrapped
}

// unwrap returns the group key, or nil if none of privateKeys opens it.
func (w wrappedKey) unwrap(sender custody.Sender, privateKeys []*ecdh.PrivateKey) *custody.GroupKey {
	for _, privateKey := range privateKeys {
		converted, err := hpke.NewDHKEMPrivateKey(privateKey)
		if err != nil {
			continue
		}
		key, err := hpke.Open(converted, hpke.HKDFSHA256(), hpke.AES256GCM(), encodeInfo(sender, w.reader), w.data)
		if err == nil {
			return (*custody.GroupKey)(key)
		}
	}
	return nil
}
