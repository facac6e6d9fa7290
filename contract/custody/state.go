package custody

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/codec"
)

// The state's keys start with one of these bytes, and each row with rowVersion.
const (
	// containerPrefix + number: a Container.
	containerPrefix = "c"
	// offerPrefix + receiver + 0 + number: the Container as it was offered.
	offerPrefix = "o"
	// agreementPrefix + receiver + 0 + giver: whether the agreement stands.
	agreementPrefix = "a"
	// correctionPrefix + the proposal's index in 8 big-endian bytes: a Correction.
	correctionPrefix = "x"
	// annulmentPrefix + number: an annulment.
	annulmentPrefix = "n"

	rowVersion = 1
)

// Container is the current state of one container.
type Container struct {
	Number string
	// Holder is empty if the claim was annulled.
	Holder string
	// Version is 1 after the first registration, and grows by 1 with each change
	// of the holder, the offer or the outside party. Remarks, holds and proposals
	// leave it alone, so a third company cannot fail a handoff's ExpectedVersion.
	Version uint64
	// LastIndex is the container's latest entry on the shared chain.
	LastIndex uint64
	// HolderIndex is the entry that last changed Holder: a registration, a
	// transfer or an annulment.
	HolderIndex uint64
	// TransferIndex is the entry that moved custody from PreviousHolder to
	// Holder; 0 if the claim was never handed off. After an annulment,
	// PreviousHolder is the company whose claim was annulled.
	TransferIndex  uint64
	PreviousHolder string
	AsMarked       bool
	OutsideParty   string
	// Offer is the latest unanswered offer, which may have expired.
	Offer Offer
	Holds []Hold
}

// Offer is a handoff that awaits its receiver. The zero value means none.
type Offer struct {
	// Index is the offer's entry on the shared chain.
	Index    uint64
	Receiver string
	// Expiry is the last commit time that can accept it, in Unix milliseconds.
	Expiry int64
}

// IsOpen reports whether the offer exists and has not expired at now, in Unix milliseconds.
func (o Offer) IsOpen(now int64) bool { return o.Index != 0 && now <= o.Expiry }

// Hold is an open customs hold.
type Hold struct {
	// Index is the hold's entry on the shared chain.
	Index  uint64
	Issuer string
	Reason string
}

// Correction is a proposed correction that awaits Counterparty.
type Correction struct {
	// Index is the proposal's entry, and HandoffIndex the entry that it corrects.
	Index        uint64
	HandoffIndex uint64
	Container    string
	Proposer     string
	Counterparty string
	Reverse      bool
	// Expiry is the last commit time that can confirm it, in Unix milliseconds.
	Expiry int64
}

// annulment collects the approvals that one claim received in one epoch.
type annulment struct {
	epoch uint64
	// holder and transferIndex identify the claim.
	holder        string
	transferIndex uint64
	approvers     []string
}

// Presence bits of a container row.
const (
	rowAsMarked = 1 << iota
	rowHasOutsideParty
	rowHasOffer
	rowHasHolds
	// rowHasNoTransfer means that TransferIndex is 0; otherwise it is HolderIndex.
	rowHasNoTransfer
)

// appendContainer appends rowVersion, presence bits, Holder, Version,
// LastIndex, LastIndex - HolderIndex, PreviousHolder, and the present fields.
func appendContainer(buffer []byte, container *Container) []byte {
	bitsIndex := len(buffer) + 1
	buffer = codec.AppendString(append(buffer, rowVersion, 0), container.Holder)
	buffer = codec.AppendUint(codec.AppendUint(buffer, container.Version), container.LastIndex)
	buffer = codec.AppendString(codec.AppendUint(buffer, container.LastIndex-container.HolderIndex), container.PreviousHolder)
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
		buffer = codec.AppendInt(codec.AppendString(codec.AppendUint(buffer, offer.Index), offer.Receiver), offer.Expiry)
	}
	if len(container.Holds) > 0 {
		buffer[bitsIndex] |= rowHasHolds
		buffer = codec.AppendList(buffer, container.Holds, func(buffer []byte, hold Hold) []byte {
			return codec.AppendString(codec.AppendString(codec.AppendUint(buffer, hold.Index), hold.Issuer), hold.Reason)
		})
	}
	return buffer
}

// decodeContainer sets all fields of container but Number. Strings alias row.
func decodeContainer(row []byte, container *Container) error {
	reader := codec.NewReader(row)
	reader.ReadVersion("container row", rowVersion)
	bits := reader.ReadUint8()
	container.Holder, container.Version, container.LastIndex = readText(reader), reader.ReadUint(), reader.ReadUint()
	container.HolderIndex, container.PreviousHolder = container.LastIndex-reader.ReadUint(), readText(reader)
	if bits&rowHasNoTransfer == 0 {
		container.TransferIndex = container.HolderIndex
	}
	container.AsMarked = bits&rowAsMarked != 0
	if bits&rowHasOutsideParty != 0 {
		container.OutsideParty = readText(reader)
	}
	if bits&rowHasOffer != 0 {
		container.Offer = Offer{Index: reader.ReadUint(), Receiver: readText(reader), Expiry: reader.ReadInt()}
	}
	if bits&rowHasHolds != 0 {
		for range reader.ReadCount(len(row)) {
			container.Holds = append(container.Holds, Hold{Index: reader.ReadUint(), Issuer: readText(reader), Reason: readText(reader)})
		}
	}
	return reader.Finish()
}

// encodeCorrection returns rowVersion and the fields in order.
func encodeCorrection(correction *Correction) []byte {
	buffer := codec.AppendUint(codec.AppendUint([]byte{rowVersion}, correction.Index), correction.HandoffIndex)
	buffer = codec.AppendString(codec.AppendString(buffer, correction.Container), correction.Proposer)
	return codec.AppendInt(codec.AppendBool(codec.AppendString(buffer, correction.Counterparty), correction.Reverse), correction.Expiry)
}

func decodeCorrection(row []byte) (Correction, error) {
	reader := codec.NewReader(row)
	reader.ReadVersion("correction row", rowVersion)
	correction := Correction{
		Index: reader.ReadUint(), HandoffIndex: reader.ReadUint(), Container: reader.ReadString(),
		Proposer: reader.ReadString(), Counterparty: reader.ReadString(), Reverse: reader.ReadBool(), Expiry: reader.ReadInt(),
	}
	return correction, reader.Finish()
}

// encodeAnnulment returns rowVersion and the fields in order.
func encodeAnnulment(approvals *annulment) []byte {
	buffer := codec.AppendString(codec.AppendUint([]byte{rowVersion}, approvals.epoch), approvals.holder)
	return codec.AppendList(codec.AppendUint(buffer, approvals.transferIndex), approvals.approvers, codec.AppendString)
}

func decodeAnnulment(row []byte) (annulment, error) {
	reader := codec.NewReader(row)
	reader.ReadVersion("annulment row", rowVersion)
	approvals := annulment{epoch: reader.ReadUint(), holder: reader.ReadString(), transferIndex: reader.ReadUint()}
	approvals.approvers = codec.ReadList(reader, consortium.MaxMemberCount, (*codec.Reader).ReadString)
	return approvals, reader.Finish()
}

// Rows of an agreement.
var (
	agreedRow  = []byte{rowVersion, 1}
	revokedRow = []byte{rowVersion, 0}
	// configuredRow means the same as no row: the receiver's AcceptsFrom decides.
	// That list changes if the receiver is removed and added again.
	configuredRow = []byte{rowVersion, 2}
)

func appendContainerKey(buffer []byte, number string) []byte {
	return append(append(buffer, containerPrefix...), number...)
}

// appendPairKey appends the key of an offer or an agreement.
func appendPairKey(buffer []byte, prefix, receiver, suffix string) []byte {
	return append(append(append(append(buffer, prefix...), receiver...), 0), suffix...)
}

func encodeCorrectionKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(correctionPrefix), index)
}
