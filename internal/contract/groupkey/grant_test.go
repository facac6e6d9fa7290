package groupkey

import (
	"crypto/ecdh"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

func FuzzGrantOpensToItsOwnKeyOrNone(f *testing.F) {
	privateKey, err := ecdh.X25519().NewPrivateKey(make([]byte, consortium.EncryptionKeySize))
	require.NoError(f, err)
	reader := consortium.Member{Name: "reader", EncryptionKey: privateKey.PublicKey().Bytes()}
	config, expected := &consortium.Config{Members: []consortium.Member{reader}}, &custody.GroupKey{1}
	seed, err := encodeGrant(config, custody.Sender{}, []string{reader.Name}, expected)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, grant []byte) {
		for _, wrapped := range decodeGrant(grant) {
			info := encodeInfo(groupKeyLabel, custody.Sender{}, wrapped.reader)
			if key := (*custody.GroupKey)(unwrapKey([]*ecdh.PrivateKey{privateKey}, info, wrapped.data)); key != nil {
				require.Equal(t, expected, key)
			}
		}
	})
}
