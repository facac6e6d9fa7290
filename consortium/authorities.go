package consortium

import (
	"crypto/sha256"
	"encoding/pem"

	"github.com/nerova-freight/ledger/codec"
)

// ListAuthorityDigests returns, for each certificate in CACertificates, the SHA-256 of the member's name and its DER.
func (m *Member) ListAuthorityDigests() (digests [][]byte) {
	for block, rest := pem.Decode([]byte(m.CACertificates)); block != nil; block, rest = pem.Decode(rest) {
		digest := sha256.Sum256(append(codec.AppendString(nil, m.Name), block.Bytes...))
		digests = append(digests, digest[:])
	}
	return digests
}
