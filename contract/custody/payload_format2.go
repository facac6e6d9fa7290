package custody

import (
	"math"
	"unsafe"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

const (
	payloadFormat2 = 2
	// markingTag is set in the first byte of a container that is no standard number. The other bits are its length.
	markingTag = 0x80
)

// Bits of the event byte in payload format 2, after hasType and hasTime. At most one of the last four is set.
const (
	namesOutsideParty = 4 << iota
	hasPublicDetails
	hasKeyIndex
	hasKeyDistance
	hasGrant

	hasEnvelope = hasKeyIndex | hasKeyDistance | hasGrant
)

func (o *Operation) getEventBits() (bits byte) {
	if o.Event.Type != "" {
		bits |= hasType
	}
	if !o.Event.Time.IsZero() {
		bits |= hasTime
	}
	if o.Envelope.HasOutsideParty {
		bits |= namesOutsideParty
	}
	switch {
	case o.Envelope.KeyIndex != 0:
		bits |= hasKeyIndex
	case o.Envelope.KeyDistance != 0:
		bits |= hasKeyDistance
	case len(o.Envelope.Grant) > 0:
		bits |= hasGrant
	case o.Event.HasDetails():
		bits |= hasPublicDetails
	}
	return bits
}

// appendFormat2 appends the layout that docs/reference/entry-format.md specifies. The fields that repeat between a
// company's entries come first, so that they compress as one match, and the details take the rest of the payload.
func (o *Operation) appendFormat2(buffer []byte, bits uint64) []byte {
	eventBits := o.getEventBits()
	buffer = codec.AppendUint(append(buffer, payloadFormat2, byte(o.Kind)), bits)
	if bits&hasAtomicPosition != 0 {
		buffer = codec.AppendUint(codec.AppendUint(buffer, o.Atomic.Index), o.Atomic.Count)
	}
	if bits&hasEvent != 0 {
		buffer = append(buffer, eventBits)
	}
	if eventBits&hasTime != 0 {
		buffer = appendEventTime(buffer, o.Event.Time)
	}
	if bits&hasPrefixOwner != 0 {
		buffer = codec.AppendUint(buffer, uint64(o.PrefixOwnerID))
	}
	if bits&hasCompany != 0 {
		buffer = codec.AppendString(buffer, o.Company)
	}
	switch eventBits & hasEnvelope {
	case hasKeyIndex:
		buffer = codec.AppendUint(buffer, o.Envelope.KeyIndex)
	case hasKeyDistance:
		buffer = codec.AppendUint(buffer, o.Envelope.KeyDistance)
	case hasGrant:
		buffer = codec.AppendBytes(buffer, o.Envelope.Grant)
	}
	if eventBits&hasType != 0 {
		buffer = appendEventType(buffer, o.Event.Type)
	}
	buffer = o.appendArguments(buffer, bits)
	if eventBits&hasPublicDetails != 0 {
		return appendDetails(buffer, &o.Event)
	}
	return append(buffer, o.Envelope.sealed...)
}

func (o *Operation) appendArguments(buffer []byte, bits uint64) []byte {
	if packed, isStandard := packNumber(o.Container); isStandard {
		buffer = appendBigEndian(buffer, packed, packedNumberBytes)
	} else if bits&hasContainer != 0 {
		buffer = append(append(buffer, markingTag|byte(len(o.Container))), o.Container...)
	}
	if bits&hasExpectedVersion != 0 {
		buffer = codec.AppendUint(buffer, o.ExpectedVersion)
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
	if bits&hasClearedFields != 0 {
		buffer = append(buffer, byte(o.ClearedFields))
	}
	if bits&hasEarliestTime != 0 {
		buffer = codec.AppendInt(buffer, o.EarliestTime)
	}
	if bits&hasProof != 0 {
		buffer = codec.AppendBytes(buffer, o.Proof)
	}
	if bits&hasAudience != 0 {
		buffer = codec.AppendList(append(buffer, byte(o.Visibility)), o.Readers, codec.AppendString)
	}
	if bits&hasTransferDistance != 0 {
		buffer = codec.AppendUint(buffer, o.TransferDistance)
	}
	if bits&hasRecoveryID != 0 {
		buffer = codec.AppendUint(buffer, o.RecoveryID)
	}
	if bits&hasDisclosedKeys != 0 {
		buffer = codec.AppendList(buffer, o.DisclosedKeys, appendDisclosedKey)
	}
	if bits&hasReaderRole != 0 {
		buffer = append(buffer, byte(o.ReaderRole))
	}
	if bits&hasGiver != 0 {
		buffer = codec.AppendUint(buffer, uint64(o.GiverID))
	}
	if bits&hasHolderIndex != 0 {
		buffer = codec.AppendUint(buffer, o.HolderIndex)
	}
	if bits&hasEditLimits != 0 {
		buffer = codec.AppendList(buffer, o.EditLimits, appendEditLimit)
	}
	if bits&hasRemovedSender != 0 {
		buffer = codec.AppendUint(buffer, uint64(o.RemovedSenderID))
	}
	if bits&hasSubtype != 0 {
		buffer = append(buffer, o.Subtype)
	}
	if bits&hasExtensionData != 0 {
		buffer = codec.AppendString(buffer, o.ExtensionData)
	}
	if bits&hasHoldSite != 0 {
		buffer = codec.AppendString(buffer, o.HoldSite)
	}
	if bits&hasPrunedKeys != 0 {
		buffer = codec.AppendList(buffer, o.PrunedKeys, appendKeyLocation)
	}
	if bits&hasReaderIDs != 0 {
		buffer = appendReaderIDs(buffer, o.ReaderIDs)
	}
	return buffer
}

func (o *Operation) decodeFormat2(payload, numberBuffer []byte, ruleVersion int) error {
	reader := codec.NewReader(payload[1:])
	o.Kind = Kind(reader.ReadUint8())
	bits := reader.ReadUint()
	knownBits := bits
	if ruleVersion < consortium.RuleVersion3 {
		knownBits &^= version3Bits
	}
	if ruleVersion < consortium.RuleVersion4 {
		knownBits &^= version4Bits
	}
	if ruleVersion < consortium.RuleVersion5 {
		knownBits &^= version5Bits
	}
	if ruleVersion < consortium.RuleVersion6 {
		knownBits &^= version6Bits
	}
	eventBits := o.readLeadingFields(reader, knownBits)
	o.readArguments(reader, knownBits, numberBuffer)
	if o.Envelope.IsPresent() {
		o.Envelope.HasOutsideParty = eventBits&namesOutsideParty != 0
		o.Envelope.publicPart = payload[:len(payload)-reader.Len()]
		o.Envelope.sealed = readSealedDetails(reader)
	} else if eventBits&hasPublicDetails != 0 {
		readDetails(reader, &o.Event)
	}
	if eventBits != o.getEventBits() {
		reader.Fail("custody operation has event bits %#x that do not match its fields", eventBits)
	}
	return o.finishDecoding(reader, bits, ruleVersion)
}

// readLeadingFields reads the fields before the container.
func (o *Operation) readLeadingFields(reader *codec.Reader, bits uint64) (eventBits byte) {
	if bits&hasAtomicPosition != 0 {
		o.Atomic = readAtomicPosition(reader)
	}
	if bits&hasEvent != 0 {
		eventBits = reader.ReadUint8()
	}
	if eventBits&hasTime != 0 {
		o.Event.Time = readEventTime(reader)
	}
	if bits&hasPrefixOwner != 0 {
		o.PrefixOwnerID = readMemberID(reader)
	}
	if bits&hasCompany != 0 {
		o.Company = readText(reader)
	}
	switch eventBits & hasEnvelope {
	case hasKeyIndex:
		o.Envelope.KeyIndex = reader.ReadUint()
	case hasKeyDistance:
		o.Envelope.KeyDistance = reader.ReadUint()
	case hasGrant:
		o.Envelope.Grant = reader.ReadLimitedBytes(maxGrantBytes)
	}
	if eventBits&hasType != 0 {
		o.Event.Type = readEventType(reader)
	}
	return eventBits
}

func (o *Operation) readArguments(reader *codec.Reader, bits uint64, numberBuffer []byte) {
	if bits&hasContainer != 0 {
		o.Container = readContainer(reader, numberBuffer)
	}
	if bits&hasExpectedVersion != 0 {
		o.ExpectedVersion = reader.ReadUint()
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
	if bits&hasClearedFields != 0 {
		o.ClearedFields = Fields(reader.ReadUint8())
	}
	if bits&hasEarliestTime != 0 {
		o.EarliestTime = reader.ReadInt()
	}
	if bits&hasProof != 0 {
		o.Proof = reader.ReadBytes()
	}
	if bits&hasAudience != 0 {
		o.Visibility = Visibility(reader.ReadUint8())
		for range reader.ReadCount(consortium.MaxMemberCount) {
			o.Readers = append(o.Readers, readText(reader))
		}
	}
	if bits&hasTransferDistance != 0 {
		o.TransferDistance = reader.ReadUint()
	}
	if bits&hasRecoveryID != 0 {
		o.RecoveryID = reader.ReadUint()
	}
	if bits&hasDisclosedKeys != 0 {
		o.DisclosedKeys = readDisclosedKeys(reader)
	}
	if bits&hasReaderRole != 0 {
		o.ReaderRole = ReaderRole(reader.ReadUint8())
	}
	if bits&hasGiver != 0 {
		o.GiverID = readMemberID(reader)
	}
	if bits&hasHolderIndex != 0 {
		o.HolderIndex = reader.ReadUint()
	}
	if bits&hasEditLimits != 0 {
		for range reader.ReadCount(MaxEditLimitCount) {
			o.EditLimits = append(o.EditLimits, readEditLimit(reader))
		}
	}
	if bits&hasRemovedSender != 0 {
		o.RemovedSenderID = readMemberID(reader)
	}
	if bits&hasSubtype != 0 {
		o.Subtype = reader.ReadUint8()
	}
	if bits&hasExtensionData != 0 {
		o.ExtensionData = readText(reader)
	}
	if bits&hasHoldSite != 0 {
		o.HoldSite = readText(reader)
	}
	if bits&hasPrunedKeys != 0 {
		for range reader.ReadCount(MaxPrunedKeyCount) {
			o.PrunedKeys = append(o.PrunedKeys, readKeyLocation(reader))
		}
	}
	if bits&hasReaderIDs != 0 {
		o.ReaderIDs = readReaderIDs(reader)
	}
	o.DisclosesToInvolved, o.IsDepartureChecked = bits&hasDisclosesToInvolved != 0, bits&hasDepartureChecked != 0
	o.IsRejectionExpected, o.OmitsPrefixOwner = bits&hasRejectionExpected != 0, bits&hasPrefixOwnerOmitted != 0
	o.AnswersOffer, o.MayRestoreDeparture = bits&hasAnswersOffer != 0, bits&hasRestorableDeparture != 0
	if bits&hasHoldScope != 0 {
		o.HoldScope = HoldAll
	}
	o.IsRepeated = bits&hasRepeated != 0
	o.AsMarked, o.Reverse = bits&hasAsMarked != 0, bits&hasReverse != 0
	o.IsImmediate, o.ReceiverReports = bits&hasImmediate != 0, bits&hasReceiverReports != 0
}

func appendReaderIDs(buffer []byte, ids []consortium.MemberID) []byte {
	return codec.AppendList(buffer, ids, func(buffer []byte, id consortium.MemberID) []byte {
		return codec.AppendUint(buffer, uint64(id))
	})
}

// readReaderIDs avoids codec.ReadList, which would move reader to the heap.
func readReaderIDs(reader *codec.Reader) (ids []consortium.MemberID) {
	for range reader.ReadCount(MaxReaderIDCount) {
		ids = append(ids, readMemberID(reader))
	}
	return ids
}

func readMemberID(reader *codec.Reader) consortium.MemberID {
	id := reader.ReadUint()
	if id > math.MaxUint16 {
		reader.Fail("member id %d exceeds %d", id, math.MaxUint16)
	}
	return consortium.MemberID(id)
}

func startsWithMarking(reader *codec.Reader) bool {
	return reader.Len() > 0 && reader.GetUnread()[0]&markingTag != 0
}

// readContainer returns a string that aliases the reader's input, or is appended to numberBuffer.
func readContainer(reader *codec.Reader, numberBuffer []byte) string {
	var text []byte
	if startsWithMarking(reader) {
		text = reader.ReadFixed(int(reader.ReadUint8() &^ markingTag))
	} else if packed := decodeBigEndian(reader.ReadFixed(packedNumberBytes)); packed < packedNumberCount {
		text = appendUnpackedNumber(numberBuffer, packed)
	} else {
		reader.Fail("packed container number %d exceeds 4 letters and 6 digits", packed)
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}
