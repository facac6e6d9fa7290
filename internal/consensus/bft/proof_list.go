package bft

import (
	"bytes"
	"iter"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// The claims of one view can have proofs that differ only in their first signature, and whose common rest grows with
// the window. In a list, such a proof is abbreviated to that signature and two zero bytes, if its rest equals the
// previous proof's. No whole proof has that length.
const (
	signatureBytes        = len(consortium.Signature{})
	abbreviatedProofBytes = signatureBytes + 2
)

func abbreviateProofs(proofs [][]byte) [][]byte {
	abbreviated := slices.Clone(proofs)
	for index := 1; index < len(proofs); index++ {
		proof := proofs[index]
		if len(proof) > abbreviatedProofBytes && bytes.Equal(proof[signatureBytes:], proofs[index-1][signatureBytes:]) {
			abbreviated[index] = append(proof[:signatureBytes:signatureBytes], 0, 0)
		}
	}
	return abbreviated
}

// expandProofs yields the whole proofs one at a time, so that an invalid one stops the copying.
func expandProofs(abbreviated [][]byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var rest []byte
		for index, proof := range abbreviated {
			if len(proof) == abbreviatedProofBytes {
				proof = slices.Concat(proof[:signatureBytes], rest)
			}
			rest = proof[signatureBytes:]
			if !yield(index, proof) {
				return
			}
		}
	}
}
