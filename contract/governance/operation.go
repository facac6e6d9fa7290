package governance

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// The first byte of a payload, output or state row. Rule version 1 knows only baseFormat.
const (
	baseFormat        = 1
	extendedFormat    = 2
	restoreFormat     = 3
	participantFormat = 4
	// engineFormat appends Change.GlobalEngine to participantFormat.
	engineFormat = 5
	// scopeFormat appends Change.Scopes and Change.InspectQuotas to engineFormat.
	scopeFormat = 6
)

// getMaxFormat returns the highest format of a payload under the rules of config.
func getMaxFormat(config *consortium.Config) byte {
	if config.HasRuleVersion(consortium.RuleVersion6) {
		return scopeFormat
	}
	if config.HasRuleVersion(consortium.RuleVersion4) {
		return engineFormat
	}
	return byte(min(config.Version, extendedFormat))
}

// readFormat reads a format byte of at most maxFormat.
func readFormat(reader *codec.Reader, name string, maxFormat byte) byte {
	format := reader.ReadUint8()
	if format < baseFormat || format > maxFormat {
		reader.Fail("%s has version %d, expected %d", name, format, maxFormat)
	}
	return format
}

// ProposalID is the SHA-256 of an epoch and a Change, so an approval by ID
// covers exactly that change in exactly that epoch.
type ProposalID [sha256.Size]byte

// ComputeProposalID returns the ID of change, proposed in epoch.
func ComputeProposalID(epoch uint64, change *Change) ProposalID {
	return sha256.Sum256(appendChange(codec.AppendUint([]byte{change.getFormat()}, epoch), change))
}

// String returns the ID in hexadecimal.
func (id ProposalID) String() string { return hex.EncodeToString(id[:]) }

// ParseProposalID reads what ProposalID.String wrote.
func ParseProposalID(text string) (ProposalID, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != sha256.Size {
		return ProposalID{}, fmt.Errorf("proposal id %.80q is not %d hexadecimal digits", text, 2*sha256.Size)
	}
	return ProposalID(data), nil
}

// Kind selects what an Operation does.
type Kind uint8

const (
	// KindPropose publishes Change and approves it. If the same change is
	// proposed already, it adds an approval.
	KindPropose Kind = iota + 1
	// KindApprove approves the proposal ID.
	KindApprove
	// KindWithdraw removes the sender's approval of the proposal ID.
	KindWithdraw
	// KindReady records that Company is ready for the approved proposal ID. It needs rule version 2.
	KindReady
)

// Operation is the payload of a governance transaction.
type Operation struct {
	Kind Kind
	// Epoch must be the current epoch when the operation commits.
	Epoch  uint64
	Change Change
	ID     ProposalID
	// Company and Signature belong to KindReady; see Proposal.SignReadiness.
	Company   string
	Signature consortium.Signature
}

// Encode validates the operation and returns its payload: the version byte, the
// kind byte, the epoch, then Change for KindPropose and ID otherwise. KindReady adds
// Company and Signature.
func (o Operation) Encode() ([]byte, error) {
	payload := codec.AppendUint([]byte{o.Change.getFormat(), byte(o.Kind)}, o.Epoch)
	if o.Kind == KindPropose {
		payload = appendChange(payload, &o.Change)
	} else {
		payload = append(payload, o.ID[:]...)
	}
	if o.Kind == KindReady {
		payload[0] = extendedFormat
		payload = append(codec.AppendString(payload, o.Company), o.Signature[:]...)
	}
	if len(payload) > ledger.MaxSharedPayloadBytes {
		return nil, fmt.Errorf("governance change has %d bytes, limit is %d", len(payload),
			ledger.MaxSharedPayloadBytes)
	}
	if _, err := DecodeOperation(payload); err != nil {
		return nil, err
	}
	return payload, nil
}

// DecodeOperation reads what Operation.Encode wrote. It sets ID for every kind.
func DecodeOperation(payload []byte) (Operation, error) {
	return decodeOperation(payload, scopeFormat)
}

func decodeOperation(payload []byte, maxFormat byte) (Operation, error) {
	reader := codec.NewReader(payload)
	format := readFormat(reader, "governance operation", maxFormat)
	operation := Operation{Kind: Kind(reader.ReadUint8()), Epoch: reader.ReadUint()}
	switch kind := operation.Kind; {
	case kind == KindPropose:
		operation.Change = readChange(reader, format)
		operation.ID = ComputeProposalID(operation.Epoch, &operation.Change)
	case format == baseFormat && (kind == KindApprove || kind == KindWithdraw):
		reader.ReadInto(operation.ID[:])
	case format == extendedFormat && kind == KindReady:
		reader.ReadInto(operation.ID[:])
		operation.Company = readString(reader)
		reader.ReadInto(operation.Signature[:])
	default:
		reader.Fail("governance operation has unknown kind %d", operation.Kind)
	}
	return operation, reader.Finish()
}

// Output is the Outcome.Output of a committed governance transaction.
type Output struct {
	ID            ProposalID
	ApprovalCount uint64
	// RequiredCount is n - f.
	RequiredCount uint64
	// IsAwaitingReadiness is set if the proposal has its approvals, but too few readiness statements.
	IsAwaitingReadiness bool
	// KeepsEpoch is set if the transaction enacted a change that concerns only participants.
	KeepsEpoch bool
	// PreviousPrefixOwners maps each prefix that the transaction has given to a participant, or taken from one, to the
	// participant that had it, or to "". If there are too many, its only key is "".
	PreviousPrefixOwners map[string]string
	// PreviousRowVersions maps each participant whose row the transaction has changed to the Version that the row had,
	// or to 0 for a new one. It is empty before rule version 6.
	PreviousRowVersions map[string]uint64
}

// IsEnacted reports whether the transaction enacted the change. That ends the epoch, unless KeepsEpoch is set.
func (o Output) IsEnacted() bool { return o.ApprovalCount >= o.RequiredCount && !o.IsAwaitingReadiness }

// encode returns the format, ID, the two counts, and the two maps up to the last that is not empty. extendedFormat
// stands for IsAwaitingReadiness, and participantFormat for KeepsEpoch.
func (o Output) encode() []byte {
	format := byte(baseFormat)
	if o.IsAwaitingReadiness {
		format = extendedFormat
	} else if o.KeepsEpoch {
		format = participantFormat
	}
	data := codec.AppendUint(codec.AppendUint(append([]byte{format}, o.ID[:]...), o.ApprovalCount), o.RequiredCount)
	if len(o.PreviousPrefixOwners)+len(o.PreviousRowVersions) > 0 {
		data = codec.AppendMap(data, o.PreviousPrefixOwners, codec.AppendString)
	}
	if len(o.PreviousRowVersions) > 0 {
		data = codec.AppendMap(data, o.PreviousRowVersions, codec.AppendUint)
	}
	return data
}

// DecodeOutput reads the Outcome.Output of a committed governance transaction.
func DecodeOutput(data []byte) (Output, error) {
	reader := codec.NewReader(data)
	format := readFormat(reader, "governance output", participantFormat)
	output := Output{IsAwaitingReadiness: format == extendedFormat, KeepsEpoch: format == participantFormat}
	reader.ReadInto(output.ID[:])
	output.ApprovalCount, output.RequiredCount = reader.ReadUint(), reader.ReadUint()
	if reader.Len() > 0 {
		output.PreviousPrefixOwners = codec.ReadMap(reader, (*codec.Reader).ReadString)
	}
	if reader.Len() > 0 {
		output.PreviousRowVersions = codec.ReadMap(reader, (*codec.Reader).ReadUint)
	}
	return output, reader.Finish()
}
