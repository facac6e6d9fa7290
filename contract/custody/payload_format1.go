package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

const payloadFormat1 = 1

// appendFormat1 appends the format byte, the kind byte, a varint of presence bits, and the present fields in the
// order of the bits.
func (o *Operation) appendFormat1(buffer []byte, bits uint64) []byte {
	buffer = codec.AppendUint(append(buffer, payloadFormat1, byte(o.Kind)), bits)
	if bits&hasContainer != 0 {
		buffer = codec.AppendString(buffer, o.Container)
	}
	if bits&hasCompany != 0 {
		buffer = codec.AppendString(buffer, o.Company)
	}
	if bits&hasExpectedVersion != 0 {
		buffer = codec.AppendUint(buffer, o.ExpectedVersion)
	}
	if bits&hasEvent != 0 {
		buffer = appendEvent(buffer, &o.Event)
	}
	if bits&hasDeadline != 0 {
		buffer = codec.AppendInt(buffer, o.Deadline)
	}
	if bits&hasOfferExpiry != 0 {
		buffer = codec.AppendInt(buffer, o.OfferExpiry)
	}
	if bits&hasReference != 0 {
		buffer = codec.AppendUint(buffer, o.Reference)
	}
	return buffer
}

func (o *Operation) decodeFormat1(payload []byte, keepSeals bool) error {
	reader := codec.NewReader(payload)
	reader.ReadVersion("custody operation", payloadFormat1)
	o.Kind = Kind(reader.ReadUint8())
	bits := reader.ReadUint()
	if bits&hasContainer != 0 {
		o.Container = readText(reader)
	}
	if bits&hasCompany != 0 {
		o.Company = readText(reader)
	}
	if bits&hasExpectedVersion != 0 {
		o.ExpectedVersion = reader.ReadUint()
	}
	if bits&hasEvent != 0 {
		readEvent(reader, &o.Event, keepSeals)
	}
	if bits&hasDeadline != 0 {
		o.Deadline = reader.ReadInt()
	}
	if bits&hasOfferExpiry != 0 {
		o.OfferExpiry = reader.ReadInt()
	}
	if bits&hasReference != 0 {
		o.Reference = reader.ReadUint()
	}
	o.AsMarked, o.Reverse = bits&hasAsMarked != 0, bits&hasReverse != 0
	return o.finishDecoding(reader, bits, consortium.RuleVersion1)
}

// Presence bits of an encoded Event.
const (
	hasType = 1 << iota
	hasTime
	hasLocation
	hasLoad
	hasSeals
	hasRemark
	hasOutsideParty
)

// appendEvent appends a byte of presence bits, then the present fields in the
// order of the bits.
func appendEvent(buffer []byte, event *Event) []byte {
	bitsIndex := len(buffer)
	buffer = append(buffer, 0)
	if event.Type != "" {
		buffer[bitsIndex] |= hasType
		buffer = appendEventType(buffer, event.Type)
	}
	if !event.Time.IsZero() {
		buffer[bitsIndex] |= hasTime
		buffer = appendEventTime(buffer, event.Time)
	}
	if event.Location != "" {
		buffer[bitsIndex] |= hasLocation
		buffer = codec.AppendString(buffer, event.Location)
	}
	if event.Load != LoadUnknown {
		buffer[bitsIndex] |= hasLoad
		buffer = append(buffer, byte(event.Load))
	}
	if len(event.Seals) > 0 {
		buffer[bitsIndex] |= hasSeals
		buffer = codec.AppendList(buffer, event.Seals, codec.AppendString)
	}
	if event.Remark != "" {
		buffer[bitsIndex] |= hasRemark
		buffer = codec.AppendString(buffer, event.Remark)
	}
	if event.OutsideParty != "" {
		buffer[bitsIndex] |= hasOutsideParty
		buffer = codec.AppendString(buffer, event.OutsideParty)
	}
	return buffer
}

// readEvent reads what appendEvent wrote.
func readEvent(reader *codec.Reader, event *Event, keepSeals bool) {
	bits := reader.ReadUint8()
	if bits >= hasOutsideParty<<1 {
		reader.Fail("event has unknown presence bits %#x", bits)
	}
	if bits&hasType != 0 {
		event.Type = readEventType(reader)
	}
	if bits&hasTime != 0 {
		event.Time = readEventTime(reader)
	}
	if bits&hasLocation != 0 {
		event.Location = readText(reader)
	}
	if bits&hasLoad != 0 {
		event.Load = LoadStatus(reader.ReadUint8())
	}
	if bits&hasSeals != 0 {
		event.Seals = readSeals(reader, keepSeals)
	}
	if bits&hasRemark != 0 {
		event.Remark = readText(reader)
	}
	if bits&hasOutsideParty != 0 {
		event.OutsideParty = readText(reader)
	}
}
