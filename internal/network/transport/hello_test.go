package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/identity"
)

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{target: "port1", versions: identity.Versions{"rules": {Min: 1, Max: 2}}}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := readHello(bytes.NewReader(data))
		var encoded bytes.Buffer
		if err != nil || writeHello(&encoded, expected) != nil {
			return
		}
		actual, err := readHello(&encoded)
		require.NoError(t, err)
		require.Equal(t, expected.identity, actual.identity)
		require.Equal(t, expected.versions, actual.versions)
	})
}
