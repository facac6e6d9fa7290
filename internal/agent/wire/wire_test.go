package wire_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

var config = consortiumtest.New("pbft", 4, 1).Config

// fuzzRoundTrip checks that sample survives encoding, and that all bytes that
// decode are the one encoding of their value.
func fuzzRoundTrip[T any](f *testing.F, sample T, encode func(T) []byte, decode func([]byte) (T, error)) {
	decoded, err := decode(encode(sample))
	require.NoError(f, err)
	require.Equal(f, sample, decoded)
	f.Add(encode(sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := decode(data); err == nil {
			require.Equal(t, data, encode(value))
		}
	})
}

func FuzzFrame(f *testing.F) {
	sample := []wire.Message{
		{Kind: wire.KindEngine, Epoch: 300, Body: []byte("vote")},
		{Kind: wire.KindShare, Body: []byte{1}},
	}
	fuzzRoundTrip(f, sample, wire.EncodeFrame, wire.DecodeFrame)
}

func FuzzHeartbeat(f *testing.F) {
	sample := wire.Heartbeat{
		Incarnation: 1, ReplacementCount: 2, IsViewActive: true, SuspectsProposer: true, AppliedSlot: 3,
		CertifiedSlot: 4, HeldBatchNumbers: ledger.BatchNumbers{5, 1 << 52}, CommitLatency: 6, Nonce: wire.Nonce{7},
	}
	fuzzRoundTrip(f, sample, wire.Heartbeat.Encode, wire.DecodeHeartbeat)
}

func FuzzClockReport(f *testing.F) {
	sample := wire.ClockReport{Time: 1, Floor: 2, StoredFloor: 3, IsPolled: true}
	require.Equal(f, []byte{2, 4, 6, 1}, sample.Encode(), "the encoding is released")
	fuzzRoundTrip(f, sample, wire.ClockReport.Encode, wire.DecodeClockReport)
}

func FuzzIdleSlot(f *testing.F) {
	sample := wire.IdleSlot{QueryID: 1, Slot: 2, Time: 3}
	require.Equal(f, []byte{1, 2, 6}, sample.Encode(), "the encoding is released")
	fuzzRoundTrip(f, sample, wire.IdleSlot.Encode, wire.DecodeIdleSlot)
}

func TestHeldBatchKeepsItsEncoding(t *testing.T) {
	sample, encoded := wire.HeldBatch{Number: 1, Digest: ledger.Hash{2}, Signature: consortium.Signature{3}}, [97]byte{}
	encoded[0], encoded[1], encoded[33] = 1, 2, 3
	require.Equal(t, encoded[:], wire.AppendHeldBatch(nil, sample))
	require.Equal(t, sample, wire.ReadHeldBatch(codec.NewReader(encoded[:])))
}

func FuzzOutline(f *testing.F) {
	sample := wire.Outline{
		Block: global.BlockID{Slot: 1, Digest: ledger.Hash{2}}, Time: 3,
		Batches: []wire.BatchReference{{Origin: 3, Number: 400, BodyBytes: 500, Digest: [24]byte{6}}},
	}
	encode := func(outline wire.Outline) []byte { return outline.Encode(config) }
	fuzzRoundTrip(f, sample, encode, func(body []byte) (wire.Outline, error) {
		return wire.DecodeOutline(config, body)
	})
}

func TestReferenceOutsideItsLimitsIsRefused(t *testing.T) {
	for version, maxBodyBytes := range map[int]int{
		consortium.RuleVersion2: ledger.MaxBatchBytes,
		consortium.RuleVersion3: ledger.MaxBatchBytes + ledger.MaxRequestListBytes,
		consortium.RuleVersion4: ledger.MaxBatchBytes + ledger.MaxRequestListBytes + ledger.MaxEncryptionBytes,
	} {
		versioned := consortiumtest.NewWithVersion(version, "pbft", 4, 1).Config
		for _, reference := range []wire.BatchReference{{Origin: 4}, {BodyBytes: maxBodyBytes + 1}} {
			_, err := wire.DecodeReferences(versioned, wire.EncodeReferences(versioned, []wire.BatchReference{reference}))
			require.ErrorContains(t, err, "exceeds the limit")
		}
	}
}

func TestReferenceCoversTheSignature(t *testing.T) {
	var first, second ledger.Batch
	second.Signature[0] = 1
	digest := first.ComputeDigest()
	require.Equal(t, digest, second.ComputeDigest())
	require.NotEqual(t,
		wire.NewBatchReference(config, 0, &first, digest), wire.NewBatchReference(config, 0, &second, digest))
}

func TestReferenceHasALongerDigestFromRuleVersion3(t *testing.T) {
	var batch ledger.Batch
	digest := sha256.Sum256(make([]byte, len(ledger.Hash{})+len(batch.Signature)))
	for version, digestBytes := range map[int]int{consortium.RuleVersion2: 16, consortium.RuleVersion3: 24} {
		versioned := *config
		versioned.Version = version
		references := []wire.BatchReference{wire.NewBatchReference(&versioned, 0, &batch, ledger.Hash{})}
		encoded := wire.EncodeReferences(&versioned, references)
		require.Equal(t, append([]byte{1, 0, 0, 0}, digest[:digestBytes]...), encoded)
		decoded, err := wire.DecodeReferences(&versioned, encoded)
		require.NoError(t, err)
		require.Equal(t, references, decoded)
	}
}

func FuzzShare(f *testing.F) {
	sample := wire.Share{
		Checkpoint: ledger.Checkpoint{Epoch: 1, Slot: 2, Size: 3, Root: ledger.Hash{4}},
		Signature:  [64]byte{5},
	}
	fuzzRoundTrip(f, sample, wire.Share.Encode, wire.DecodeShare)
}

func FuzzFetchRequest(f *testing.F) {
	fuzzRoundTrip(
		f,
		wire.FetchRequest{Start: 1, End: 200, TreeSize: 300},
		wire.FetchRequest.Encode,
		wire.DecodeFetchRequest,
	)
}

func FuzzFetchResponse(f *testing.F) {
	sample := wire.FetchResponse{Start: 1, TreeSize: 9, Entries: [][]byte{{1}, {2, 3}}, Proof: []tlog.Hash{{4}}}
	fuzzRoundTrip(f, sample, wire.FetchResponse.Encode, wire.DecodeFetchResponse)
}

func TestFetchRequestOutsideItsLimitsIsRefused(t *testing.T) {
	for _, request := range []wire.FetchRequest{
		{Start: 5, End: 5, TreeSize: 9}, {Start: 6, End: 5, TreeSize: 9}, {Start: 5, End: 10, TreeSize: 9},
		{End: wire.MaxFetchEntryCount + 1, TreeSize: 1 << 20},
	} {
		_, err := wire.DecodeFetchRequest(request.Encode())
		require.ErrorContains(t, err, "fetch range")
	}
}
