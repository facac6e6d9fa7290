package custody

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/nerova-freight/ledger/internal/codec"
)

const payloadVersion = 1

// maxCompanyBytes bounds a company name in a payload. Apply checks membership.
const maxCompanyBytes = 32

// Kind selects what an Operation does. Each comment names the sender and the
// fields that the kind uses.
type Kind uint8

const (
	// KindRegister claims Container for the sender. AsMarked, Event.
	KindRegister Kind = iota + 1
	// KindHandoff is sent by the holder. It completes at once under a standing
	// agreement of Company, the receiver, and is an offer otherwise.
	// ExpectedVersion, Deadline, OfferExpiry, Event.
	KindHandoff
	// KindAccept is sent by the receiver of the open offer. ExpectedVersion, Deadline, Event.
	KindAccept
	// KindDecline is sent by the receiver of the open offer. ExpectedVersion, Event.
	KindDecline
	// KindCancel is sent by the holder, and withdraws its offer. ExpectedVersion, Event.
	KindCancel
	// KindAgree lets Company hand containers to the sender with no offer.
	KindAgree
	// KindRevoke ends the sender's standing agreement to receive from Company.
	KindRevoke
	// KindHold is sent by a customs company, and blocks handoffs. Event.Remark
	// is the reason. The hold's identifier is the index of its entry.
	KindHold
	// KindRelease is sent by the issuer of the hold at Reference. Reference may
	// be 0 if the sender has exactly one hold on Container. Event.
	KindRelease
	// KindRemark is sent by any member, and blocks nothing. Event.Remark is required.
	KindRemark
	// KindMovement is sent by the holder. It records Event, and sets the outside
	// party that has the container; an empty one means the holder itself. ExpectedVersion.
	KindMovement
	// KindCorrect proposes to Company, the other party of the handoff at
	// Reference, that Event replaces that handoff's. With Reverse, custody also
	// returns to the giver. For the latest handoff, Reference and Company may be omitted.
	KindCorrect
	// KindConfirmCorrection is sent by the other party of the correction proposed at Reference.
	KindConfirmCorrection
	// KindDeclineCorrection is sent by either party of the correction proposed at Reference.
	KindDeclineCorrection
	// KindAnnul approves the annulment of a claim that was never handed off, or
	// whose holder has left the consortium. n - f approvals in one epoch annul it.
	// ExpectedVersion, Event.
	KindAnnul
)

// Presence bits of an encoded Operation.
const (
	hasContainer = 1 << iota
	hasCompany
	hasExpectedVersion
	hasEvent
	hasDeadline
	hasOfferExpiry
	hasReference
	hasAsMarked
	hasReverse
)

// fieldNames lists the fields in the order of their presence bits.
var fieldNames = []string{"container", "company", "expected version", "event", "deadline", "offer expiry", "reference", "as marked", "reverse"}

// kindSpecs gives each kind's name and its required and optional fields.
var kindSpecs = [...]struct {
	name               string
	required, optional uint64
}{
	KindRegister:          {"register", hasContainer, hasAsMarked | hasEvent},
	KindHandoff:           {"handoff", hasContainer | hasCompany, hasExpectedVersion | hasDeadline | hasOfferExpiry | hasEvent},
	KindAccept:            {"accept", hasContainer, hasExpectedVersion | hasDeadline | hasEvent},
	KindDecline:           {"decline", hasContainer, hasExpectedVersion | hasEvent},
	KindCancel:            {"cancel", hasContainer, hasExpectedVersion | hasEvent},
	KindAgree:             {"agree", hasCompany, 0},
	KindRevoke:            {"revoke", hasCompany, 0},
	KindHold:              {"hold", hasContainer, hasEvent},
	KindRelease:           {"release", hasContainer, hasReference | hasEvent},
	KindRemark:            {"remark", hasContainer, hasEvent},
	KindMovement:          {"movement", hasContainer, hasExpectedVersion | hasEvent},
	KindCorrect:           {"correct", hasContainer, hasCompany | hasReference | hasReverse | hasEvent},
	KindConfirmCorrection: {"confirm_correction", hasContainer | hasReference, 0},
	KindDeclineCorrection: {"decline_correction", hasContainer | hasReference, hasEvent},
	KindAnnul:             {"annul", hasContainer, hasExpectedVersion | hasEvent},
}

func (k Kind) isValid() bool { return k >= KindRegister && int(k) < len(kindSpecs) }

// String returns the kind's lower-case name, such as "handoff".
func (k Kind) String() string {
	if !k.isValid() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindSpecs[k].name
}

// Operation is the payload of a custody transaction. A field that its Kind
// does not use must be zero.
type Operation struct {
	Kind      Kind
	Container string
	// Company is the other party.
	Company string
	// ExpectedVersion, unless 0, must equal the container's version.
	ExpectedVersion uint64
	// Deadline, unless 0, is the latest commit time, in Unix milliseconds.
	Deadline int64
	// OfferExpiry is when an offer expires, in Unix milliseconds. 0 means
	// DefaultOfferLifetime after the commit time.
	OfferExpiry int64
	// Reference is the shared-chain index of an earlier entry.
	Reference uint64
	// AsMarked registers an identifier that is not a valid ISO 6346 or ILU number.
	AsMarked bool
	Reverse  bool
	Event    Event
}

// Encode normalises and validates the operation, and returns its payload.
func (o Operation) Encode() ([]byte, error) { return o.Append(make([]byte, 0, 64)) }

// Append is Encode into buffer. The payload is the version byte, the kind
// byte, a varint of presence bits, and the present fields in the order of the bits.
func (o Operation) Append(buffer []byte) ([]byte, error) {
	if err := o.normalize(); err != nil {
		return nil, err
	}
	bits := o.getPresenceBits()
	if err := o.validate(bits); err != nil {
		return nil, err
	}
	buffer = codec.AppendUint(append(buffer, payloadVersion, byte(o.Kind)), bits)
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
	return buffer, nil
}

// DecodeOperation reads and validates what Operation.Encode wrote.
func DecodeOperation(payload []byte) (Operation, error) {
	var operation Operation
	if err := operation.decode(bytes.Clone(payload), true); err != nil {
		return Operation{}, err
	}
	return operation, nil
}

// decode fills the zero Operation o with strings that alias payload.
func (o *Operation) decode(payload []byte, keepSeals bool) error {
	reader := codec.NewReader(payload)
	reader.ReadVersion("custody operation", payloadVersion)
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
	if bits&^hasEvent != o.getPresenceBits()&^hasEvent {
		reader.Fail("custody operation has presence bits %#x that do not match its fields", bits)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	return o.validate(bits)
}

func (o *Operation) normalize() (err error) {
	if o.Container != "" {
		if o.Container, err = NormalizeMarking(o.Container); err != nil {
			return err
		}
	}
	return o.Event.normalize()
}

func (o *Operation) getPresenceBits() uint64 {
	event := &o.Event
	isEventEmpty := event.Type == "" && event.Time.IsZero() && event.Location == "" && event.Load == LoadUnknown &&
		len(event.Seals) == 0 && event.Remark == "" && event.OutsideParty == ""
	selectBit := func(isPresent bool, bit uint64) uint64 {
		if isPresent {
			return bit
		}
		return 0
	}
	return selectBit(o.Container != "", hasContainer) | selectBit(o.Company != "", hasCompany) |
		selectBit(o.ExpectedVersion != 0, hasExpectedVersion) | selectBit(!isEventEmpty, hasEvent) |
		selectBit(o.Deadline != 0, hasDeadline) | selectBit(o.OfferExpiry != 0, hasOfferExpiry) |
		selectBit(o.Reference != 0, hasReference) | selectBit(o.AsMarked, hasAsMarked) | selectBit(o.Reverse, hasReverse)
}

// validate checks everything that does not depend on the state.
func (o *Operation) validate(bits uint64) error {
	if !o.Kind.isValid() {
		return fmt.Errorf("custody operation has unknown kind %d", uint8(o.Kind))
	}
	spec := &kindSpecs[o.Kind]
	switch missing, unused := spec.required&^bits, bits&^(spec.required|spec.optional); {
	case missing != 0:
		return fmt.Errorf("%s requires the field %+q", spec.name, getFieldName(missing))
	case unused != 0:
		return fmt.Errorf("%s does not take the field %+q", spec.name, getFieldName(unused))
	case o.Container != "" && !isMarking(o.Container):
		return fmt.Errorf("container number %+.32q is not normalised", o.Container)
	case o.Deadline < 0 || o.Deadline > maxTime || o.OfferExpiry < 0 || o.OfferExpiry > maxTime:
		return errors.New("deadline or offer expiry is outside the years 1970 to 9999")
	case o.Reference > math.MaxInt64:
		return fmt.Errorf("reference %d is not an index of the shared chain", o.Reference)
	case o.Kind == KindRemark && o.Event.Remark == "":
		return errors.New("remark requires the field \"remark\"")
	case o.Kind == KindRegister && !o.AsMarked:
		if err := checkNumber(o.Container); err != nil {
			return err
		}
	}
	if err := checkText("company", o.Company, maxCompanyBytes, ""); err != nil {
		return err
	}
	return o.Event.validate()
}

// getFieldName returns the name of the lowest presence bit in bits.
func getFieldName(bits uint64) string {
	for index, name := range fieldNames {
		if bits&(1<<index) != 0 {
			return name
		}
	}
	return "unknown"
}
