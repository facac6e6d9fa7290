package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
)

var test = consortiumtest.New("pbft", 4, 1)

func makeBatch() ledger.Batch {
	batch := ledger.Batch{
		BatchHeader: ledger.BatchHeader{Origin: "company1", Number: 7, Anchor: ledger.Hash{1}, TransactionCount: 1},
		Body:        ledger.AppendTransaction(nil, ledger.Transaction{Contract: "custody", Payload: []byte("payload")}),
	}
	batch.Signature = test.Signers[1].Sign(batch.ComputeStatement(test.Config))
	return batch
}

func makeCertificate(memberIndexes ...int) ledger.Certificate {
	certificate := ledger.Certificate{Checkpoint: ledger.Checkpoint{Slot: 3, Size: 90, Root: ledger.Hash{9}}}
	for _, index := range memberIndexes {
		signature := test.Signers[index].SignText(certificate.FormatText(test.ID))
		certificate.Shares = append(certificate.Shares, ledger.Share{MemberIndex: index, Signature: signature})
	}
	return certificate
}

func TestNoByteOfASignedBatchCanChange(t *testing.T) {
	batch := makeBatch()
	requireEveryByteSigned(t, batch)
	batch.RequestList = ledger.NewSecret([32]byte{1}).EncryptRequestList(ledger.Hash{}, []byte("id"))
	batch.Signature = test.Signers[1].Sign(batch.ComputeStatement(test.Config))
	requireEveryByteSigned(t, batch)
}

func TestRequestListIsLimitedByTheTransactionCount(t *testing.T) {
	batch := makeBatch()
	batch.RequestList = string(make([]byte, 208))
	_, err := ledger.DecodeBlock(ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
	require.Error(t, err)
}

func TestRequestListAndBodyShareOneLimit(t *testing.T) {
	batch := makeBatch()
	batch.Body, batch.TransactionCount = nil, 4096
	for range batch.TransactionCount {
		batch.Body = ledger.AppendTransaction(batch.Body, ledger.Transaction{Payload: make([]byte, 1000)})
	}
	maxListBytes := (ledger.MaxBatchContentBytes - len(batch.Body)) &^ 15
	require.Greater(t, maxListBytes, ledger.MaxRequestListBytes)
	for listBytes, isValid := range map[int]bool{maxListBytes: true, maxListBytes + 16: false} {
		batch.RequestList = string(make([]byte, listBytes))
		_, err := ledger.DecodeBlock(ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
		require.NoError(t, err)
		err = batch.CheckRuleVersion(consortiumtest.NewWithVersion(consortium.RuleVersion3, "pbft", 4, 1).Config)
		require.Equal(t, isValid, err == nil, "list of %d bytes: %v", listBytes, err)
	}
}

func TestBatchBodyIsLimitedByTheDecoderAndByEachRuleVersion(t *testing.T) {
	transaction := ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, 1021)})
	require.Len(t, transaction, 1024)
	const maxCount, maxEncryptedCount = 4 << 10, 6 << 10
	for _, count := range []int{maxCount, maxCount + 1, maxEncryptedCount, maxEncryptedCount + 1} {
		batch := makeBatch()
		batch.Body, batch.TransactionCount = bytes.Repeat(transaction, count), count
		_, err := ledger.DecodeBlock(ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
		require.Equal(t, count <= maxEncryptedCount, err == nil, "%d KiB: %v", count, err)
		for version, limit := range map[int]int{1: maxCount, 2: maxCount, 3: maxCount, 4: maxEncryptedCount} {
			err = batch.CheckRuleVersion(consortiumtest.NewWithVersion(version, "pbft", 4, 1).Config)
			require.Equal(t, count <= limit, err == nil, "%d KiB under rule version %d: %v", count, version, err)
		}
	}
}

func TestRequestListPartIsNotMistakenForAWriteDigest(t *testing.T) {
	for _, digest := range [][]byte{nil, make([]byte, ledger.WriteDigestBytes)} {
		for _, partBytes := range []int{0, 16, 192} {
			entry := ledger.Entry{Kind: ledger.KindShared, WriteDigest: digest, RequestListPart: string(make([]byte, partBytes))}
			decoded, err := ledger.DecodeEntry(ledger.AppendEntry(nil, &entry))
			require.NoError(t, err)
			require.Equal(t, entry.WriteDigest, decoded.WriteDigest)
			require.Equal(t, entry.RequestListPart, decoded.RequestListPart)
		}
	}
	// The entry of such a list would end with exactly WriteDigestBytes.
	batch := makeBatch()
	batch.RequestList = string(make([]byte, 14))
	_, err := ledger.DecodeBlock(ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
	require.Error(t, err)
}

func TestRequestListRevealsNoPlaintextWithoutTheSecret(t *testing.T) {
	secret, digest := ledger.NewSecret([32]byte{1}), ledger.Hash{1}
	list := secret.EncryptRequestList(digest, []byte("booking-1"))
	require.Equal(t, []byte("booking-1\x00\x00\x00\x00\x00\x00\x00"), secret.DecryptRequestList(digest, list))
	require.Nil(t, ledger.NewSecret([32]byte{2}).DecryptRequestList(digest, list))
	require.Nil(t, secret.DecryptRequestList(ledger.Hash{2}, list))
	// A common prefix must not show, even under the same digest.
	require.NotEqual(t, list[16:24], secret.EncryptRequestList(digest, []byte("booking-2"))[16:24])
}

func requireEveryByteSigned(t *testing.T, batch ledger.Batch) {
	data := ledger.Block{Batches: []ledger.Batch{batch}}.Encode()
	block, err := ledger.DecodeBlock(data)
	require.NoError(t, err)
	require.True(t, block.Batches[0].Verify(test.Keyring))
	const blockHeaderBytes = 3
	for index := blockHeaderBytes; index < len(data); index++ {
		data[index] ^= 1
		block, err := ledger.DecodeBlock(data)
		require.True(t, err != nil || !block.Batches[0].Verify(test.Keyring), "byte %d", index)
		data[index] ^= 1
	}
}

func TestCertificateNeedsAQuorumOfDistinctMembers(t *testing.T) {
	require.NoError(t, makeCertificate(0, 1, 3).Verify(test.Keyring))
	require.Error(t, makeCertificate(0, 1).Verify(test.Keyring))
	require.Error(t, makeCertificate(0, 1, 1).Verify(test.Keyring))
	altered := makeCertificate(0, 1, 3)
	altered.Size++
	require.Error(t, altered.Verify(test.Keyring))
}

func TestCertificateIsASignedNote(t *testing.T) {
	certificate := makeCertificate(0, 1, 3)
	data, err := certificate.FormatNote(test.ID, test.Config)
	require.NoError(t, err)
	var verifiers []note.Verifier
	for index := range test.Config.Members {
		verifier, err := ledger.NewNoteVerifier(&test.Config.Members[index])
		require.NoError(t, err)
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open(data, note.VerifierList(verifiers...))
	require.NoError(t, err)
	require.Len(t, opened.Sigs, 3)
	checkpoint, err := ledger.ParseCheckpointText(test.ID, opened.Text)
	require.NoError(t, err)
	require.Equal(t, certificate.Checkpoint, checkpoint)
	_, err = ledger.ParseCheckpointText(consortiumtest.New("pbft", 5, 1).ID, opened.Text)
	require.Error(t, err)
}

func TestParsePosition(t *testing.T) {
	for _, text := range []string{"shared:0", "carrier1:42", "carrier1.3:42"} {
		position, err := ledger.ParsePosition(text)
		require.NoError(t, err)
		require.Equal(t, text, position.String())
	}
	for _, text := range []string{"", "shared", ":1", "shared:-1", "shared.1:1", "shared.0:1", "carrier1.0:1",
		"Carrier:1", "a:1:2"} {
		_, err := ledger.ParsePosition(text)
		require.Error(t, err, text)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(ledger.Block{Time: 5, Batches: []ledger.Batch{makeBatch()}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, err := ledger.DecodeBlock(data); err == nil && len(data) > 0 {
			require.Equal(t, data, block.Encode())
		}
	})
}

func FuzzDecodeCertificate(f *testing.F) {
	f.Add(ledger.AppendCertificate(nil, makeCertificate(0, 1, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if certificate, err := ledger.DecodeCertificate(data); err == nil {
			require.Equal(t, data, ledger.AppendCertificate(nil, certificate))
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	for kind := ledger.KindConfiguration; kind <= ledger.KindAnchor; kind++ {
		data := ledger.AppendEntry(nil, &ledger.Entry{
			Kind:        kind,
			Origin:      "company1",
			Time:        1,
			Config:      []byte("{}"),
			Epoch:       2,
			Slot:        3,
			SharedSize:  4,
			SharedStart: 5,
			Generation:  6,
			BatchNumber: 7,
			Batches:     []ledger.BatchHeader{makeBatch().BatchHeader},
			Transaction: ledger.Transaction{Contract: "custody", Payload: []byte{8}},
			Outcome:     ledger.Outcome{Code: "code", Reason: "reason", Output: []byte{9}},
		})
		_, err := ledger.DecodeEntry(data)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry, err := ledger.DecodeEntry(data); err == nil {
			require.Equal(t, data, ledger.AppendEntry(nil, &entry))
		}
	})
}

func TestAnotherEntryAtALostIndexHasAnotherSalt(t *testing.T) {
	secret := ledger.NewSecret([32]byte{1})
	disclosedSalt := secret.AppendLeafSalt(nil, 7, []byte("lost entry"))
	require.Len(t, disclosedSalt, ledger.LeafSaltBytes)
	require.Equal(t, disclosedSalt, ledger.NewSecret([32]byte{1}).AppendLeafSalt(nil, 7, []byte("lost entry")))
	require.NotEqual(t, disclosedSalt, secret.AppendLeafSalt(nil, 7, []byte("next entry")))
	require.NotEqual(t, disclosedSalt, secret.AppendLeafSalt(nil, 8, []byte("lost entry")))
}
