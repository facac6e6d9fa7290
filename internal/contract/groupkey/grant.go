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

const groupKeyLabel = "nerova group key v1"

// MaxReaderCount limits the readers of a new grant. Nodes of release 0.4.0 decode no longer one.
const MaxReaderCount = 100

// CheckReaderCount returns an error if details cannot be encrypted for readerCount companies.
func CheckReaderCount(readerCount int) error {
	if readerCount > MaxReaderCount {
		return fmt.Errorf("the details have %d readers, including the sender and those that the visibility selects, "+
			"limit is %d; name fewer readers, or use the visibility parties or public", readerCount, MaxReaderCount)
	}
	return nil
}

// wrappedKey is one element of a grant, which is a list of the reader's name and custody.WrappedKeyBytes bytes.
type wrappedKey struct {
	reader string
	data   []byte
}

// encodeInfo returns HPKE's info parameter. It stops another sender from presenting the wrapped key as its own.
func encodeInfo(label string, sender custody.Sender, reader string) []byte {
	info := append([]byte(label), sender.Consortium[:]...)
	return codec.AppendString(codec.AppendString(info, sender.Company), reader)
}

// wrapKey encrypts key for the member reader.
func wrapKey(config *consortium.Config, reader string, info, key []byte) ([]byte, error) {
	member := config.GetAnyMember(reader)
	if member == nil {
		return nil, fmt.Errorf("reader %.40q is not a member of the consortium", reader)
	}
	publicKey, err := member.GetEncryptionKey()
	if err != nil {
		return nil, err
	}
	return hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), info, key)
}

// encodeGrant wraps key for each of readers, which are members in config.
func encodeGrant(
	config *consortium.Config, sender custody.Sender, readers []string, key *custody.GroupKey,
) ([]byte, error) {
	if err := CheckReaderCount(len(readers)); err != nil {
		return nil, err
	}
	grant := codec.AppendCount(nil, len(readers))
	for _, reader := range readers {
		data, err := wrapKey(config, reader, encodeInfo(groupKeyLabel, sender, reader), key[:])
		if err != nil {
			return nil, err
		}
		grant = append(codec.AppendString(grant, reader), data...)
	}
	return grant, nil
}

// decodeGrant returns nothing for a malformed grant, which any member can commit. Release 0.4.0 wrote grants for
// more than MaxReaderCount readers, so only the length of grant limits them.
func decodeGrant(grant []byte) []wrappedKey {
	reader := codec.NewReader(grant)
	wrapped := codec.ReadList(reader, len(grant)/custody.WrappedKeyBytes, func(reader *codec.Reader) wrappedKey {
		element := wrappedKey{reader.ReadString(), reader.ReadFixed(custody.WrappedKeyBytes)}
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

// unwrapKey returns the key in data, which has custody.WrappedKeyBytes, or nil if none of privateKeys opens it.
func unwrapKey(privateKeys []*ecdh.PrivateKey, info, data []byte) *[32]byte {
	for _, privateKey := range privateKeys {
		converted, err := hpke.NewDHKEMPrivateKey(privateKey)
		if err != nil {
			continue
		}
		key, err := hpke.Open(converted, hpke.HKDFSHA256(), hpke.AES256GCM(), info, data)
		if err == nil {
			return (*[32]byte)(key)
		}
	}
	return nil
}
