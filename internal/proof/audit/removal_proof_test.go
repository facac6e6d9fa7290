package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRemovalProofCertifiesOnlyThePrefixOfASignedChain(t *testing.T) {
	entries, tree := [][]byte{[]byte("first"), []byte("last"), []byte("later")}, chain.NewTree(nil)
	hashes := chain.HashLeaves(entries, nil)
	tree.AppendLeafHashes(chain.HashLeaves(entries, nil))
	genesis := consortiumtest.New("pbft", 1, 0)
	signed := ledger.Certificate{Checkpoint: ledger.Checkpoint{Slot: 2, Size: 3, Root: tree.GetRoot()}}
	unsigned := signed
	signed.Shares = []ledger.Share{{Signature: genesis.Signers[0].SignText(signed.FormatText(genesis.ID))}}
	checkProof := func(certificate ledger.Certificate, first, last string) (provedSize uint64, err error) {
		summary, err := decodeSummary((&Summary{RemovalProof: &agentlog.RemovalProof{
			Certificate: certificate, Size: 2, Hashes: []chain.Hash{hashes[0], hashes[2]},
		}}).encode(0), 0)
		require.NoError(t, err)
		lane := &sharedLane{auditor: &auditor{summary: summary}, keyring: genesis.Keyring, cursor: &cursor{
			readCount: 2, index: 1, data: []byte(last), tree: chain.NewTree(nil),
			page: &page{leafHashes: chain.HashLeaves([][]byte{[]byte(first), []byte(last)}, nil)},
		}}
		err = lane.checkRemovalProof()
		return lane.provedSize, err
	}
	provedSize, err := checkProof(signed, "first", "last")
	require.NoError(t, err)
	require.EqualValues(t, 2, provedSize)
	_, err = checkProof(unsigned, "first", "last")
	require.ErrorContains(t, err, "the removal proof")
	_, err = checkProof(signed, "first", "altered")
	require.ErrorContains(t, err, "the removal proof")
	_, err = checkProof(signed, "altered", "last")
	require.ErrorContains(t, err, "differs from the certificate")
}
