// Package custody is the shared contract that records which company holds each
// container. Custody moves only with the consent of both holder and receiver:
// the holder sends the handoff, and the receiver has a standing agreement or
// accepts the offer.
//
// Each committed entry points at its container's previous entry, so history
// needs no index. One that changes the holder also points at the previous such
// entry, so no number of remarks can slow a search for the holders.
// An offer expires by the shared chain's time, with no entry.
package custody

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// Name is the contract's name in a transaction.
const Name = "custody"

const (
	// DefaultOfferLifetime applies to an offer with no OfferExpiry.
	DefaultOfferLifetime = 7 * 24 * time.Hour
	// CorrectionLifetime is how long a proposed correction can be confirmed.
	CorrectionLifetime = 30 * 24 * time.Hour
	// MaxHoldCount limits one issuer's open holds on one container.
	MaxHoldCount = 16
)

// Rejection codes.
const (
	CodeUnknownContainer  = "unknown_container"
	CodeUnknownCompany    = "unknown_company"
	CodeAlreadyRegistered = "already_registered"
	CodeReservedPrefix    = "reserved_prefix"
	CodeNotHolder         = "not_holder"
	CodeNotAuthorized     = "not_authorized"
	CodeSameCompany       = "same_company"
	CodeVersionMismatch   = "version_mismatch"
	CodeDeadlinePassed    = "deadline_passed"
	CodeOnHold            = "on_hold"
	CodeOfferOpen         = "offer_open"
	CodeNoOffer           = "no_offer"
	CodeExpired           = "expired"
	CodeNoHold            = "no_hold"
	CodeTooManyHolds      = "too_many_holds"
	CodeNoCorrection      = "no_correction"
	CodeNotCorrectable    = "not_correctable"
	CodeNotAnnullable     = "not_annullable"
	CodeAlreadyApproved   = "already_approved"
)

// Contract implements contract.Contract.
type Contract struct{}

// Name returns Name.
func (Contract) Name() string { return Name }

// Scope returns contract.Shared.
func (Contract) Scope() contract.Scope { return contract.Shared }

// execution is the working state of one Apply. It stays on the stack.
type execution struct {
	*contract.Context
	operation Operation
	container Container
	output    Output
	// scratch is the unused rest of Context.Scratch.
	scratch []byte
}

// Apply executes an encoded Operation.
func (Contract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	e := execution{Context: ctx, scratch: ctx.Scratch}
	if err := e.operation.decode(payload, false); err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	if e.operation.Container == "" {
		return e.setAgreement()
	}
	key := e.reserve(appendContainerKey(e.scratch, e.operation.Container))
	if row, found := ctx.State.Get(key); found {
		// The copy outlives the writes that invalidate row.
		assertDecoded(decodeContainer(e.reserve(append(e.scratch, row...)), &e.container))
	}
	e.container.Number = e.operation.Container
	e.output.PreviousIndex, e.container.LastIndex = e.container.LastIndex, ctx.Index
	if outcome := e.dispatch(); !outcome.IsCommitted() {
		return outcome
	}
	ctx.State.Put(key, appendContainer(e.scratch, &e.container))
	e.output.Version, e.output.Holder = e.container.Version, e.container.Holder
	return contract.Outcome{Output: appendOutput(e.scratch, &e.output)}
}

// reserve keeps data, which was appended to e.scratch, from being overwritten.
func (e *execution) reserve(data []byte) []byte {
	e.scratch = data[len(data):]
	return data[:len(data):len(data)]
}

// assertDecoded panics on a row that only this contract can have written.
func assertDecoded(err error) {
	if err != nil {
		panic("custody: state row is corrupt: " + err.Error())
	}
}

func (e *execution) dispatch() contract.Outcome {
	operation, container := &e.operation, &e.container
	switch {
	case operation.Kind == KindRegister:
		return e.register()
	case container.Holder == "":
		return contract.Reject(CodeUnknownContainer, "%s", DescribeUnknown(container.Number))
	case operation.Deadline != 0 && e.Time > operation.Deadline:
		return contract.Reject(CodeDeadlinePassed, "the deadline %s passed before the commit time %s", formatTime(operation.Deadline), formatTime(e.Time))
	case e.Origin != container.Holder && (operation.Kind == KindHandoff || operation.Kind == KindCancel || operation.Kind == KindMovement):
		return contract.Reject(CodeNotHolder, "%s is held by %s, not by %s", container.Number, container.Holder, e.Origin)
	case operation.ExpectedVersion != 0 && operation.ExpectedVersion != container.Version:
		return contract.Reject(CodeVersionMismatch, "%s has version %d, expected %d", container.Number, container.Version, operation.ExpectedVersion)
	}
	switch operation.Kind {
	case KindHandoff:
		return e.handOff()
	case KindAccept, KindDecline, KindCancel:
		return e.resolveOffer()
	case KindHold:
		return e.placeHold()
	case KindRelease:
		return e.releaseHold()
	case KindMovement:
		container.OutsideParty = operation.Event.OutsideParty
		container.Version++
		return e.commit(ActionMoved)
	case KindCorrect:
		return e.proposeCorrection()
	case KindConfirmCorrection, KindDeclineCorrection:
		return e.resolveCorrection()
	case KindAnnul:
		return e.approveAnnulment()
	default:
		return e.commit(ActionRemarked)
	}
}

func (e *execution) commit(action Action) contract.Outcome {
	e.output.Action = action
	return contract.Outcome{}
}

func (e *execution) register() contract.Outcome {
	container := &e.container
	if container.Holder != "" {
		return contract.Reject(CodeAlreadyRegistered, "%s is registered already, and held by %s", container.Number, container.Holder)
	}
	owner := findPrefixOwner(e.Config, container.Number)
	if owner != "" && owner != e.Origin {
		return contract.Reject(CodeReservedPrefix, "the prefix of %s is reserved for %s", container.Number, owner)
	}
	if owner == "" && container.PreviousHolder == e.Origin {
		return contract.Reject(CodeNotAuthorized, "the claim of %s to %s was annulled", e.Origin, container.Number)
	}
	e.setHolder(e.Origin, "")
	container.AsMarked, container.OutsideParty = e.operation.AsMarked, e.operation.Event.OutsideParty
	container.Version++
	return e.commit(ActionRegistered)
}

func findPrefixOwner(config *consortium.Config, number string) string {
	for index := range config.Members {
		for _, prefix := range config.Members[index].Prefixes {
			if strings.HasPrefix(number, prefix) {
				return config.Members[index].Name
			}
		}
	}
	return ""
}

// checkCounterparty rejects a company that is the sender or not a member.
func (e *execution) checkCounterparty(company string) contract.Outcome {
	if company == e.Origin {
		return contract.Reject(CodeSameCompany, "%s cannot be its own counterparty", company)
	}
	if e.Config.FindMember(company) < 0 {
		return rejectNonMember(company)
	}
	return contract.Outcome{}
}

func rejectNonMember(company string) contract.Outcome {
	return contract.Reject(CodeUnknownCompany, "%+q is not a member of the consortium", company)
}

func (e *execution) checkNoHold() contract.Outcome {
	if len(e.container.Holds) == 0 {
		return contract.Outcome{}
	}
	hold := e.container.Holds[0]
	return contract.Reject(CodeOnHold, "%s is under the hold shared:%d of %s: %s", e.container.Number, hold.Index, hold.Issuer, hold.Reason)
}

// checkTransferable rejects unless the holder can give the container away now.
func (e *execution) checkTransferable() contract.Outcome {
	if offer := &e.container.Offer; offer.IsOpen(e.Time) {
		return contract.Reject(CodeOfferOpen, "%s is on offer to %s until %s", e.container.Number, offer.Receiver, formatTime(offer.Expiry))
	}
	return e.checkNoHold()
}

func (e *execution) handOff() contract.Outcome {
	operation, container := &e.operation, &e.container
	if outcome := e.checkCounterparty(operation.Company); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.checkTransferable(); !outcome.IsCommitted() {
		return outcome
	}
	if e.loadAgreement(operation.Company) {
		e.transfer(operation.Company, operation.Event.OutsideParty)
		return e.commit(ActionTransferred)
	}
	expiry := operation.OfferExpiry
	if expiry == 0 {
		expiry = e.Time + DefaultOfferLifetime.Milliseconds()
	} else if expiry < e.Time {
		return contract.Reject(CodeExpired, "the offer expiry %s passed before the commit time %s", formatTime(expiry), formatTime(e.Time))
	}
	e.clearOffer()
	container.Offer = Offer{Index: e.Index, Receiver: operation.Company, Expiry: expiry}
	container.Version++
	key := e.reserve(appendPairKey(e.scratch, offerPrefix, operation.Company, container.Number))
	e.State.Put(key, appendContainer(e.scratch, container))
	return e.commit(ActionOffered)
}

// transfer moves custody to receiver, whose consent the caller has checked.
func (e *execution) transfer(receiver, outsideParty string) {
	container := &e.container
	e.clearOffer()
	e.setHolder(receiver, container.Holder)
	container.TransferIndex, container.OutsideParty = e.Index, outsideParty
	container.Version++
}

func (e *execution) setHolder(holder, previousHolder string) {
	container := &e.container
	container.Holder, container.PreviousHolder = holder, previousHolder
	e.output.PreviousHolderIndex, container.HolderIndex = container.HolderIndex, e.Index
}

func (e *execution) clearOffer() {
	if offer := &e.container.Offer; offer.Index != 0 {
		e.State.Delete(appendPairKey(e.scratch, offerPrefix, offer.Receiver, e.container.Number))
		*offer = Offer{}
	}
}

func (e *execution) resolveOffer() contract.Outcome {
	container, offer := &e.container, e.container.Offer
	switch {
	case offer.Index == 0:
		return contract.Reject(CodeNoOffer, "%s is not on offer", container.Number)
	case e.operation.Kind != KindCancel && offer.Receiver != e.Origin:
		return contract.Reject(CodeNoOffer, "%s is not on offer to %s", container.Number, e.Origin)
	case !offer.IsOpen(e.Time):
		return contract.Reject(CodeExpired, "the offer of %s expired at %s", container.Number, formatTime(offer.Expiry))
	}
	e.output.Reference, e.output.Counterparty = offer.Index, container.Holder
	if e.operation.Kind == KindAccept {
		if outcome := e.checkNoHold(); !outcome.IsCommitted() {
			return outcome
		}
		e.transfer(e.Origin, e.operation.Event.OutsideParty)
		return e.commit(ActionAccepted)
	}
	e.clearOffer()
	container.Version++
	if e.operation.Kind == KindDecline {
		return e.commit(ActionDeclined)
	}
	e.output.Counterparty = offer.Receiver
	return e.commit(ActionCancelled)
}

// loadAgreement reports whether the member receiver has a standing agreement
// to receive from the sender. An agreement from the configuration gets a row on
// first use, so that later handoffs look up a present key, which the state caches.
func (e *execution) loadAgreement(receiver string) bool {
	key := appendPairKey(e.scratch, agreementPrefix, receiver, e.Origin)
	row, found := e.State.Get(key)
	isAgreed := resolveAgreement(row, e.Config.GetMember(receiver), e.Origin)
	if isAgreed && !found {
		e.State.Put(key, configuredRow)
	}
	return isAgreed
}

// resolveAgreement reports whether receiver has a standing agreement to receive
// from giver, given their agreement row, which may be nil.
func resolveAgreement(row []byte, receiver *consortium.Member, giver string) bool {
	if len(row) == 0 || bytes.Equal(row, configuredRow) {
		return slices.Contains(receiver.AcceptsFrom, giver)
	}
	return bytes.Equal(row, agreedRow)
}

func (e *execution) setAgreement() contract.Outcome {
	giver := e.operation.Company
	outcome := e.checkCounterparty(giver)
	// An agreement with a non-member applies once that company is added, so it must be revocable before.
	isNonMemberAgreed := outcome.Code == CodeUnknownCompany && isAgreementRecorded(e.State, e.Config, e.Origin, giver)
	if !outcome.IsCommitted() && (!isNonMemberAgreed || e.operation.Kind != KindRevoke) {
		return outcome
	}
	row, action := agreedRow, ActionAgreed
	if e.operation.Kind == KindRevoke {
		row, action = revokedRow, ActionRevoked
	}
	e.State.Put(appendPairKey(e.scratch, agreementPrefix, e.Origin, giver), row)
	return contract.Outcome{Output: appendOutput(e.scratch, &Output{Action: action})}
}

func formatTime(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}
