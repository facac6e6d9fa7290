package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// PeekAtomicPosition returns Operation.Atomic of payload, also if a later field is malformed. It accepts any bytes.
func (Contract) PeekAtomicPosition(payload []byte) contract.AtomicPosition {
	reader := codec.NewReader(payload)
	format, _ := reader.ReadUint8(), reader.ReadUint8()
	if format != payloadFormat2 || reader.ReadUint()&hasAtomicPosition == 0 {
		return contract.AtomicPosition{}
	}
	return readAtomicPosition(reader)
}

func readAtomicPosition(reader *codec.Reader) contract.AtomicPosition {
	return contract.AtomicPosition{Index: reader.ReadUint(), Count: reader.ReadUint()}
}
