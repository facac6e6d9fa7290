package groupkey

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/custody"
)

func TestCommittedGrantBeyondTheReaderLimitIsDecoded(t *testing.T) {
	const readerCount = MaxReaderCount + 30
	grant := codec.AppendCount(nil, readerCount)
	for index := range readerCount {
		grant = append(codec.AppendString(grant, fmt.Sprint("trucker", index)), make([]byte, custody.WrappedKeyBytes)...)
	}
	require.Len(t, decodeGrant(grant), readerCount)
}
