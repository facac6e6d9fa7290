package agentlog_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// Release 0.4.0 ignores both writes, because each is a window write of slot 0.
func TestTimeFloorAndRemovalProofKeepTheirStoredEncoding(t *testing.T) {
	hash := bytes.Repeat([]byte{9}, tlog.HashSize)
	proof := agentlog.RemovalProof{
		Certificate: ledger.Certificate{
			Checkpoint: ledger.Checkpoint{Slot: 2, Size: 8}, Shares: []ledger.Share{{MemberIndex: 1}},
		},
		Size: 7, Hashes: []tlog.Hash{tlog.Hash(hash)},
	}
	stored := []global.Write{
		{Slot: math.MaxUint64, Key: 5, Value: []byte{0, 6}},
		{
			Slot: math.MaxUint64, Key: 4,
			Value: slices.Concat(ledger.AppendCertificate([]byte{0}, proof.Certificate), []byte{7, 1}, hash),
		},
	}
	require.Equal(t, stored, []global.Write{agentlog.NewTimeFloorWrite(3), agentlog.NewRemovalProofWrite(proof)})
	require.EqualValues(t, 3, agentlog.GetTimeFloor(stored))
	require.Equal(t, &proof, agentlog.GetRemovalProof(stored))
}
