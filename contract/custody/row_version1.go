package custody

import "github.com/nerova-freight/ledger/codec"

// Presence bits of a container row under rule version 1.
const (
	rowAsMarked = 1 << iota
	rowHasOutsideParty
	rowHasOffer
	rowHasHolds
	// rowHasNoTransfer means that TransferIndex is 0; otherwise it is HolderIndex.
	rowHasNoTransfer
)

// appendVersion1Row appends rowFormat1, presence bits, Holder, Version,
// LastIndex, LastIndex - HolderIndex, PreviousHolder, and the present fields.
func appendVersion1Row(buffer []byte, container *Container) []byte {
	bitsIndex := len(buffer) + 1
	buffer = codec.AppendString(append(buffer, rowFormat1, 0), container.Holder)
	buffer = codec.AppendUint(codec.AppendUint(buffer, container.Version), container.LastIndex)
	buffer = codec.AppendUint(buffer, container.LastIndex-container.HolderIndex)
	buffer = codec.AppendString(buffer, container.PreviousHolder)
	if container.TransferIndex == 0 {
		buffer[bitsIndex] |= rowHasNoTransfer
	}
	if container.AsMarked {
		buffer[bitsIndex] |= rowAsMarked
	}
	if container.OutsideParty != "" {
		buffer[bitsIndex] |= rowHasOutsideParty
		buffer = codec.AppendString(buffer, container.OutsideParty)
	}
	if offer := &container.Offer; offer.Index != 0 {
		buffer[bitsIndex] |= rowHasOffer
		buffer = codec.AppendString(codec.AppendUint(buffer, offer.Index), offer.Receiver)
		buffer = codec.AppendInt(buffer, offer.Expiry)
	}
	if len(container.Holds) > 0 {
		buffer[bitsIndex] |= rowHasHolds
		buffer = codec.AppendList(buffer, container.Holds, func(buffer []byte, hold Hold) []byte {
			buffer = codec.AppendString(codec.AppendUint(buffer, hold.Index), hold.Issuer)
			return codec.AppendString(buffer, hold.Reason)
		})
	}
	return buffer
}

// decodeVersion1Row sets all fields of container but Number. Strings alias row.
func decodeVersion1Row(row []byte, container *Container) error {
	reader := codec.NewReader(row)
	reader.ReadVersion("container row", rowFormat1)
	bits := reader.ReadUint8()
	container.Holder = readText(reader)
	container.Version = reader.ReadUint()
	container.LastIndex = reader.ReadUint()
	container.HolderIndex = container.LastIndex - reader.ReadUint()
	container.PreviousHolder = readText(reader)
	container.movementIndex = container.HolderIndex
	// Rule version 1 ignored event times and corrections, and lost the outside party in acceptances and reversals.
	isOnlyRegistered := bits&rowHasNoTransfer != 0 && container.LastIndex == container.HolderIndex
	container.flags.set(flagAmended|flagWasOutside, !isOnlyRegistered)
	container.flags.set(flagOffer, bits&rowHasOffer != 0)
	container.flags.set(flagHolds, bits&rowHasHolds != 0)
	if bits&rowHasNoTransfer == 0 {
		container.TransferIndex = container.HolderIndex
	}
	container.AsMarked = bits&rowAsMarked != 0
	if bits&rowHasOutsideParty != 0 {
		container.OutsideParty = readText(reader)
		container.flags |= flagOutside | flagWasOutside
	}
	if bits&rowHasOffer != 0 {
		container.Offer = Offer{Index: reader.ReadUint(), Receiver: readText(reader), Expiry: reader.ReadInt()}
		container.Offer.event.isUnknown = true
	}
	if bits&rowHasHolds != 0 {
		for range reader.ReadCount(len(row)) {
			hold := Hold{Index: reader.ReadUint(), Issuer: readText(reader), Reason: readText(reader)}
			container.Holds = append(container.Holds, hold)
		}
	}
	return reader.Finish()
}
