package agentlog

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// removalProofKey distinguishes the write that NewRemovalProofWrite returns from a window write.
	removalProofKey = 4
	// maxRemovalProofHashCount covers two compact ranges of a tree of 2^64 leaves.
	maxRemovalProofHashCount = 192
)

// RemovalProof links the Size entries of a removed participant, whose last slot has no certificate, to a later one.
type RemovalProof struct {
	Certificate ledger.Certificate
	Size        uint64
	// Hashes is the range proof of the entry Size - 1 in the tree of Certificate.
	Hashes []tlog.Hash
}

// AppendRemovalProof appends the fields of proof in order.
func AppendRemovalProof(buffer []byte, proof *RemovalProof) []byte {
	buffer = codec.AppendUint(ledger.AppendCertificate(buffer, proof.Certificate), proof.Size)
	return codec.AppendList(buffer, proof.Hashes,
		func(buffer []byte, hash tlog.Hash) []byte { return append(buffer, hash[:]...) })
}

// ReadRemovalProof reads what AppendRemovalProof wrote.
func ReadRemovalProof(reader *codec.Reader) *RemovalProof {
	proof := &RemovalProof{Certificate: ledger.ReadCertificate(reader), Size: reader.ReadUint()}
	proof.Hashes = codec.ReadList(reader, maxRemovalProofHashCount, func(reader *codec.Reader) (hash tlog.Hash) {
		reader.ReadInto(hash[:])
		return hash
	})
	return proof
}

// NewRemovalProofWrite returns the write that stores proof. It is a window write of slot 0, which moves no window.
func NewRemovalProofWrite(proof RemovalProof) global.Write {
	write := NewWindowWrite(global.Certificate{Proof: AppendRemovalProof(nil, &proof)})
	write.Key = removalProofKey
	return write
}

// GetRemovalProof returns that of the NewRemovalProofWrite in writes, those of one epoch, or nil.
func GetRemovalProof(writes []global.Write) *RemovalProof {
	for _, write := range writes {
		if window, isWindow := ParseWindowWrite(write); isWindow && write.Key == removalProofKey {
			return ReadRemovalProof(codec.NewReader(window.Proof))
		}
	}
	return nil
}
