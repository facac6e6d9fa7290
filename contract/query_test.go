package contract

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetPrefixEnd(t *testing.T) {
	for prefix, expected := range map[string][]byte{"": nil, "\xff\xff": nil, "ab": []byte("ac"), "a\xff": []byte("b")} {
		require.Equal(t, expected, GetPrefixEnd(prefix), "prefix %q", prefix)
	}
}
