package custody

import (
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	maxProofHashCount = 64
	// maxProvedSize keeps tlog's int64 arithmetic from overflowing.
	maxProvedSize = math.MaxInt64 / 2
)

// EncodeProof returns an Operation.Proof, which shows the contract an entry that it cannot read: a certificate of the
// current epoch, the encoded entry, and the list of hashes that prove its inclusion under that certificate. The
// certificate is cut to f + 1 signatures, since one honest signer proves the root.
func EncodeProof(config *consortium.Config, certificate ledger.Certificate, entry []byte, hashes []tlog.Hash) []byte {
	certificate.Shares = certificate.Shares[:config.FaultCount+1]
	buffer := codec.AppendBytes(ledger.AppendCertificate(nil, certificate), entry)
	return codec.AppendList(buffer, hashes, func(buffer []byte, hash tlog.Hash) []byte {
		return append(buffer, hash[:]...)
	})
}

// certificateVerifier is implemented by the contract.Host of a node.
type certificateVerifier interface {
	VerifyCertificate(certificate ledger.Certificate) (isValid, isAdmitted bool)
}

// verifyProof returns the encoded entry that Operation.Proof shows at index, or a rejection.
func (e *execution) verifyProof(index uint64) ([]byte, contract.Outcome) {
	entry, certificate := verifyInclusion(e.operation.Proof, index)
	if entry != nil && len(certificate.Shares) == e.Config.FaultCount+1 {
		verifier, _ := e.Host.(certificateVerifier)
		if isValid, isAdmitted := verifier.VerifyCertificate(certificate); isValid {
			return entry, contract.Outcome{}
		} else if !isAdmitted {
			return nil, contract.Reject(contract.CodeRateLimited,
				"the company exceeds the rate limit of proofs with different certificates; send a new request later")
		}
	}
	return nil, contract.Reject(CodeNotCorrectable,
		"the request has no proof of %s that is valid in epoch %d; if that entry exists, send a new request",
		e.getPosition(index), e.Config.Epoch)
}

// verifyInclusion returns the encoded entry that proof shows at index, or nil, with the unverified certificate.
func verifyInclusion(proof []byte, index uint64) ([]byte, ledger.Certificate) {
	reader := codec.NewReader(proof)
	certificate := ledger.ReadCertificate(reader)
	entry := reader.ReadBytes()
	hashes := codec.ReadList(reader, maxProofHashCount, func(reader *codec.Reader) (hash tlog.Hash) {
		reader.ReadInto(hash[:])
		return hash
	})
	size := certificate.Size
	if reader.Finish() != nil || certificate.IsRecovery || size > maxProvedSize || index >= size ||
		tlog.CheckRecord(hashes, int64(size), certificate.Root, int64(index), tlog.RecordHash(entry)) != nil {
		return nil, certificate
	}
	return entry, certificate
}

// NeedsProof reports whether a correction or a retraction of the entry at index needs Operation.Proof, because the
// state does not tell enough about that entry.
func (c *Container) NeedsProof(index uint64) bool {
	isCurrentMovement := index == c.movementIndex && index > c.HolderIndex
	return index != c.TransferIndex && (!isCurrentMovement || c.flags.has(flagHolds))
}
