package records

import "github.com/nerova-freight/ledger/codec"

// AppendPredictedKey implements contract.KeyPredictor with the key of the first clause on a record.
func (Contract) AppendPredictedKey(buffer, payload []byte) []byte {
	// Apply reports a malformed payload.
	reader := codec.NewReader(payload)
	reader.ReadUint8()
	for clauseKind(reader.ReadUint8()) == clauseHolder {
		reader.ReadBytes()
		reader.ReadBytes()
	}
	return append(buffer, reader.ReadLimitedBytes(MaxKeyBytes)...)
}
