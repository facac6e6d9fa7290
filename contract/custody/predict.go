package custody

import (
	"github.com/nerova-freight/ledger/codec"
)

// peekContainer returns the kind and the container of payload, without validating it. marking is empty if the
// container is a standard number, which packed then holds.
func peekContainer(payload []byte) (kind Kind, packed uint64, marking string) {
	reader := codec.NewReader(payload)
	format := reader.ReadUint8()
	kind = Kind(reader.ReadUint8())
	bits := reader.ReadUint()
	if bits&hasContainer == 0 {
		return 0, 0, ""
	}
	if format == payloadFormat1 {
		marking = readText(reader)
		if packed, isStandard := packNumber(marking); isStandard {
			return kind, packed, ""
		}
		return kind, 0, marking
	}
	var skipped Operation
	skipped.readLeadingFields(reader, bits)
	if startsWithMarking(reader) {
		return kind, 0, readContainer(reader, nil)
	}
	return kind, decodeBigEndian(reader.ReadFixed(packedNumberBytes)) % packedNumberCount, ""
}

// AppendPredictedKey implements contract.KeyPredictor with the first row that Apply reads.
func (Contract) AppendPredictedKey(buffer, payload []byte) []byte {
	switch kind, packed, marking := peekContainer(payload); {
	case kind == 0:
		return buffer
	case marking != "":
		return appendKey(buffer, containerPrefix, marking)
	default:
		return appendTableKey(buffer, packed)
	}
}

// DeclareKeys implements contract.KeyDeclarer with the rows outside the container table that the payload determines.
func (Contract) DeclareKeys(payload []byte, declare func(key []byte)) {
	kind, packed, number := peekContainer(payload)
	if number != "" {
		declare(appendKey(nil, containerPrefix, number))
	}
	var prefix string
	switch kind {
	case KindRegister, KindCarryOver:
		prefix = containerPrefix
	case KindAccept, KindDecline, KindCancel:
		prefix = offerPrefix
	case KindHold, KindRelease:
		prefix = holdsPrefix
	default:
		return
	}
	key := appendKey(make([]byte, 0, 1+MaxMarkingLength), prefix, number)
	if number == "" {
		key = appendUnpackedNumber(key, packed)
	}
	declare(key)
}
