package custody

import (
	"bytes"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// maxCompanyBytes bounds a company name in a payload. Apply checks membership.
const maxCompanyBytes = 32

// Kind selects what an Operation does. Each comment names the sender and the
// fields that the kind uses.
type Kind uint8

const (
	// KindRegister claims Container for the sender. AsMarked, Event.
	KindRegister Kind = iota + 1
	// KindHandoff is sent by the holder. It completes at once under a standing agreement of Company, the receiver,
	// and is an offer otherwise. ExpectedVersion, Deadline, OfferExpiry, IsImmediate, Event.
	KindHandoff
	// KindAccept is sent by the receiver of the open offer, or by the holder for the request of Company.
	// ExpectedVersion, Deadline, Event.
	KindAccept
	// KindDecline is sent by the company that could accept. Company, ExpectedVersion, Event.
	KindDecline
	// KindCancel withdraws the sender's offer or request. ExpectedVersion, Event.
	KindCancel
	// KindAgree lets Company hand containers to the sender with no offer. With ReceiverReports, it instead lets
	// Company take containers from the sender by KindReceive.
	KindAgree
	// KindRevoke ends the standing agreement that the same KindAgree makes.
	KindRevoke
	// KindHold is sent by a customs company. Event.Remark is the reason. The hold's identifier is the index of its
	// entry. HoldScope, HoldSite.
	KindHold
	// KindRelease is sent by the issuer of the hold at Reference. Reference may be 0 if the sender has exactly one
	// hold on Container. Event.
	KindRelease
	// KindRemark is sent by any member, and blocks nothing. Event.Remark is required.
	KindRemark
	// KindMovement is sent by the holder. It records Event, and sets the outside party that has the container; an
	// empty one means the holder itself. With Reference, it is a late movement from the giver of that transfer.
	// ExpectedVersion.
	KindMovement
	// KindCorrect proposes to the other party of the transfer at Reference that the fields set in Event replace that
	// transfer's. With Reverse, custody returns to the giver. Reference defaults to the latest transfer. The sender's
	// own registration, movement or remark is corrected at once. Company, ClearedFields.
	KindCorrect
	// KindConfirmCorrection is sent by the other party of the correction proposed at Reference.
	KindConfirmCorrection
	// KindDeclineCorrection is sent by either party of the correction proposed at Reference.
	KindDeclineCorrection
	// KindAnnul approves the annulment of a registration, which takes n - f approvals in one epoch.
	// ExpectedVersion, Event.
	KindAnnul
	// KindReceive reports that the sender received Container. It completes at once under a standing agreement or an
	// offer of the holder, and is a request otherwise. Company, if set, must be the holder. ExpectedVersion, Deadline,
	// OfferExpiry, IsImmediate, Event.
	KindReceive
	// KindRetract withdraws the sender's movement or remark at Reference. Event.
	KindRetract
	// KindCarryOver moves a container of rule version 1 into the container table, as any other committed operation
	// would. It is not part of the container's history.
	KindCarryOver
	// KindDisclose is sent by a reader of the entry at Reference, and lets Company read its details. It needs rule
	// version 4.
	KindDisclose
	// KindExtension is the operation of the extensions that Subtype selects. It needs rule version 6. ExtensionData,
	// Company, Proof, and with a Container also ExpectedVersion, Deadline, Reference and Event.
	KindExtension
	// KindPrune deletes the rows that automatic disclosures to the sender have left before rule version 6, which it needs.
	// PrunedKeys.
	KindPrune
	// KindInspect puts the image of Container into the sender's view, with the counts of the edits of the entry at
	// Reference. It changes nothing, and is not part of the container's history. It needs rule version 6.
	KindInspect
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
	// The remaining bits belong to payload format 2.
	hasImmediate
	hasHoldScope
	hasReceiverReports
	hasClearedFields
	hasEarliestTime
	hasProof
	hasAudience
	// The next bits need rule version 3.
	hasRejectionExpected
	hasPrefixOwnerOmitted
	hasTransferDistance
	hasAnswersOffer
	hasRestorableDeparture
	// The next bits need rule version 4.
	hasRecoveryID
	hasDisclosesToInvolved
	hasDisclosedKeys
	hasReaderRole
	hasDepartureChecked
	hasPrefixOwner
	hasAtomicPosition
	// The next bits need rule version 5.
	hasGiver
	hasHolderIndex
	hasEditLimits
	hasRemovedSender
	// The remaining bits need rule version 6.
	hasSubtype
	hasExtensionData
	hasHoldSite
	hasPrunedKeys
	hasRepeated
	hasReaderIDs

	version6Bits = hasSubtype | hasExtensionData | hasHoldSite | hasPrunedKeys | hasRepeated | hasReaderIDs
	version5Bits = hasGiver | hasHolderIndex | hasEditLimits | hasRemovedSender
	version4Bits = hasRecoveryID | hasDisclosesToInvolved | hasDisclosedKeys | hasReaderRole | hasDepartureChecked |
		hasPrefixOwner | hasAtomicPosition
	version3Bits = hasRejectionExpected | hasPrefixOwnerOmitted | hasTransferDistance | hasAnswersOffer |
		hasRestorableDeparture
)

// fieldNames lists the fields in the order of their presence bits.
var fieldNames = []string{
	"container", "company", "expected version", "event", "deadline", "offer expiry", "reference", "as marked",
	"reverse", "immediate", "hold scope", "receiver reports", "clear fields", "earliest time", "proof",
	"readers or visibility", "rejection expected", "prefix owner omitted", "transfer distance", "answers offer",
	"may restore departure", "recovery ID", "discloses to involved", "disclosed keys", "reader role",
	"departure checked", "prefix owner", "atomic position", "giver", "holder index", "edit limits", "removed sender",
	"subtype", "extension data", "hold site", "pruned keys", "repeated", "reader IDs",
}

const (
	versionedEvent  = hasExpectedVersion | hasEvent
	transferOptions = versionedEvent | hasDeadline | hasOfferExpiry
)

// kindSpecs gives each kind's name, its required and optional fields, and those that payload format 2 adds.
var kindSpecs = [...]struct {
	name                      string
	required, optional, added uint64
}{
	KindRegister: {"register", hasContainer, hasAsMarked | hasEvent, 0},
	KindHandoff:  {"handoff", hasContainer | hasCompany, transferOptions, hasImmediate | hasEarliestTime},
	KindAccept:   {"accept", hasContainer, versionedEvent | hasDeadline, hasCompany | hasEarliestTime},
	KindDecline:  {"decline", hasContainer, versionedEvent, hasCompany},
	KindCancel:   {"cancel", hasContainer, versionedEvent, 0},
	KindAgree:    {"agree", hasCompany, 0, hasReceiverReports},
	KindRevoke:   {"revoke", hasCompany, 0, hasReceiverReports},
	KindHold:     {"hold", hasContainer, hasEvent, hasHoldScope},
	KindRelease:  {"release", hasContainer, hasReference | hasEvent, 0},
	KindRemark:   {"remark", hasContainer, hasEvent, 0},
	KindMovement: {"movement", hasContainer, versionedEvent, hasEarliestTime | hasReference | hasProof},
	KindCorrect: {
		"correct", hasContainer, hasCompany | hasReference | hasReverse | hasEvent,
		hasClearedFields | hasEarliestTime | hasProof,
	},
	KindConfirmCorrection: {"confirm_correction", hasContainer | hasReference, 0, 0},
	KindDeclineCorrection: {"decline_correction", hasContainer | hasReference, hasEvent, 0},
	KindAnnul:             {"annul", hasContainer, versionedEvent, 0},
	KindReceive:           {"receive", hasContainer, transferOptions, hasCompany | hasImmediate | hasEarliestTime},
	KindRetract:           {"retract", hasContainer | hasReference, hasEvent, hasProof},
	KindCarryOver:         {"carry_over", hasContainer, 0, 0},
	KindDisclose:          {"disclose", hasContainer | hasCompany | hasReference, 0, 0},
	KindExtension: {
		"extension", hasSubtype, hasContainer | hasCompany | versionedEvent | hasDeadline | hasReference, hasProof,
	},
	KindPrune:   {"prune", hasPrunedKeys, 0, 0},
	KindInspect: {"inspect", hasContainer, hasReference, 0},
}

// GetFirstRuleVersion returns the rule version that introduced the kind.
func (k Kind) GetFirstRuleVersion() int {
	switch {
	case k <= KindAnnul:
		return consortium.RuleVersion1
	case k <= KindCarryOver:
		return consortium.RuleVersion2
	case k == KindDisclose:
		return consortium.RuleVersion4
	}
	return consortium.RuleVersion6
}

func (k Kind) isValid() bool { return k >= KindRegister && int(k) < len(kindSpecs) }

// IsInternal reports whether only nodes send operations of this kind.
func (k Kind) IsInternal() bool { return k == KindCarryOver || k == KindPrune || k == KindInspect }

// TakesEvent reports whether an operation of this kind can have an Event. Before rule version 5, only those can have
// IsRejectionExpected.
func (k Kind) TakesEvent() bool { return kindSpecs[k].optional&hasEvent != 0 }

// concernsOffer reports whether an operation of this kind can depend on the container's offer, or end it.
func (k Kind) concernsOffer() bool {
	return (k >= KindHandoff && k <= KindCancel) || k == KindConfirmCorrection || k == KindAnnul || k == KindReceive
}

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

	// The remaining fields need rule version 2.

	// IsImmediate rejects the operation if it would become an offer or a request.
	IsImmediate     bool
	HoldScope       HoldScope
	ReceiverReports bool
	// ClearedFields are the details that a correction removes.
	ClearedFields Fields
	// Readers and Visibility tell the sender's node for whom to encrypt the details. It removes both.
	Readers    []string
	Visibility Visibility

	// The sender's node sets the remaining fields.

	// Envelope holds the encrypted details. Event then has only Type and Time.
	Envelope Envelope
	// Proof is what EncodeProof returns for the entry at Reference, or for an accepted Offer that NeedsProof.
	Proof []byte
	// EarliestTime is the earliest event time of the holder's moves, in Unix milliseconds, where only the history
	// shows it: after the proposed reversal, a transfer under rule version 1, a correction of the shared time, or
	// where the row's bound is too early.
	EarliestTime int64

	// The next fields need rule version 3.

	// IsRejectionExpected means that the other party is no reader, because the node expects a rejection.
	// OmitsPrefixOwner means that the node knew of no third party that owns the prefix. The contract rejects the
	// operation if either assumption fails.
	IsRejectionExpected, OmitsPrefixOwner bool
	// TransferDistance replaces Reference in a late movement or a correction whose transfer is that many transactions
	// earlier in the same request, and so has neither an index nor a proof yet.
	TransferDistance uint64
	// AnswersOffer means that the node has set Company to the holder whose offer the operation answers. It must then not
	// answer a request of Company, even if the sender has become the holder.
	AnswersOffer bool
	// MayRestoreDeparture means that a new time or a retraction could make a departure the current move, although the
	// container's row does not show that. A hold then blocks it. On a proposed correction it counts only if the row shows
	// a departure at the confirmation.
	MayRestoreDeparture bool

	// The next fields need rule version 4.

	// DisclosesToInvolved means that the sender chose VisibilityInvolved for a kind that IsDisclosedAfterCommit, or from
	// rule version 5 on for any kind. The owner of the prefix then gets a PendingDisclosure, and PrefixOwnerID is no
	// condition: it names an owner that reads the details for another reason.
	DisclosesToInvolved bool
	// IsDepartureChecked means that the node has computed MayRestoreDeparture for this confirmation.
	IsDepartureChecked bool
	// PrefixOwnerID is the third party for which the node encrypted the details as the owner of the prefix. The
	// contract rejects the operation if that company no longer owns the prefix. The sender's own ID stands for
	// OmitsPrefixOwner, so that consecutive payloads have equal presence bits, and compress better.
	PrefixOwnerID consortium.MemberID
	// ReaderRole, unless 0, selects the PendingDisclosure of Reference that the disclosure completes.
	ReaderRole ReaderRole
	// RecoveryID is the ID of the last offline recovery before the entry at Reference, or 0 if that has none.
	RecoveryID    uint64
	DisclosedKeys []DisclosedKey
	// Atomic is zero unless the operation is part of an atomic request. The host enforces it.
	Atomic contract.AtomicPosition

	// The next fields need rule version 5.

	// GiverID is the company for which the node encrypted a movement as the holder's giver, or the sender if there is
	// none. The contract rejects the movement in a custody with another giver.
	GiverID consortium.MemberID
	// HolderIndex, unless 0, is the Container.HolderIndex up to which the node has read the history for this move. It is
	// a forecast index if that holder change is in the same request.
	HolderIndex uint64
	EditLimits  []EditLimit
	// RemovedSenderID, unless 0, is the removed company whose PendingDisclosure the ReaderRole selects.
	RemovedSenderID consortium.MemberID

	// The remaining fields need rule version 6.
	// HoldSite becomes Hold.Site.
	HoldSite   string
	PrunedKeys []KeyLocation
	// IsRepeated means that the node has found all keys of the disclosure in earlier ones, which the state can lack.
	IsRepeated bool
	// ReaderIDs, which the node sets, adds participants to the audience: those that are no party, and read the details or
	// the event that the operation concerns.
	ReaderIDs []consortium.MemberID
	// The sender sets Subtype and ExtensionData, and only the extensions interpret them.

	Subtype uint8
	// ExtensionData is any bytes, which are public. A move, or a change of one, can have it too.
	ExtensionData string
}

// HasThirdPartyOwner reports whether the prefix of the container is reserved for neither sender nor Company.
func (o *Operation) HasThirdPartyOwner(config *consortium.Config, sender string) bool {
	return o.isThirdParty(FindPrefixOwner(config, o.Container), sender)
}

// isThirdParty reports whether company is neither empty, nor sender, nor Company.
func (o *Operation) isThirdParty(company, sender string) bool {
	return company != "" && company != sender && company != o.Company
}

// Encode normalises and validates the operation, and returns its payload.
func (o Operation) Encode() ([]byte, error) { return o.Append(make([]byte, 0, 64)) }

// Append is Encode into buffer. It uses payload format 1 wherever that can express the operation, so that a
// request has the same digest when it is repeated under a later rule version.
func (o Operation) Append(buffer []byte) ([]byte, error) {
	if err := o.normalize(); err != nil {
		return nil, err
	}
	bits := o.getPresenceBits()
	if err := o.validate(bits, consortium.LatestRuleVersion); err != nil {
		return nil, err
	}
	if o.needsFormat2(bits) {
		return o.appendFormat2(buffer, bits), nil
	}
	return o.appendFormat1(buffer, bits), nil
}

// DecodeOperation reads and validates what Operation.Encode wrote.
func DecodeOperation(payload []byte) (Operation, error) {
	var operation Operation
	if err := operation.decode(bytes.Clone(payload), nil, consortium.LatestRuleVersion); err != nil {
		return Operation{}, err
	}
	return operation, nil
}

// decode fills the zero Operation o with strings that alias payload, or are appended to numberBuffer. It refuses
// the fields of a version after ruleVersion, which is at least 2. Before rule version 3, it may drop the seals.
func (o *Operation) decode(payload, numberBuffer []byte, ruleVersion int) error {
	if !NeedsRuleVersion2(payload) {
		return o.decodeFormat1(payload, ruleVersion >= consortium.RuleVersion3)
	}
	return o.decodeFormat2(payload, numberBuffer, ruleVersion)
}

// NeedsRuleVersion2 reports whether payload has the format that rule version 1 rejects as malformed.
func NeedsRuleVersion2(payload []byte) bool { return len(payload) > 0 && payload[0] == payloadFormat2 }

func (o *Operation) needsFormat2(bits uint64) bool {
	spec := &kindSpecs[o.Kind]
	return o.Kind > KindAnnul || bits&^(spec.required|spec.optional) != 0 || o.Envelope.IsPresent() ||
		o.Event.getDetailFields()&(FieldVessel|FieldVoyage|FieldFacility) != 0
}

// HasOutsideParty reports whether the details name an outside party, also if they are encrypted.
func (o *Operation) HasOutsideParty() bool {
	return o.Event.OutsideParty != "" || o.Envelope.HasOutsideParty
}

// finishDecoding checks the fields that reader gave against the presence bits.
func (o *Operation) finishDecoding(reader *codec.Reader, bits uint64, ruleVersion int) error {
	if bits&^hasEvent != o.getPresenceBits()&^hasEvent {
		reader.Fail("custody operation has presence bits %#x that do not match its fields", bits)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	return o.validate(bits, ruleVersion)
}

func (o *Operation) normalize() (err error) {
	if o.Container != "" {
		if o.Container, err = NormalizeMarking(o.Container); err != nil {
			return err
		}
	}
	return o.Event.normalize()
}
