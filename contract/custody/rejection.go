package custody

import (
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/ledger"
)

// Rejection codes.
const (
	CodeUnknownContainer  = "unknown_container"
	CodeUnknownCompany    = extension.CodeUnknownCompany
	CodeAlreadyRegistered = "already_registered"
	CodeReservedPrefix    = "reserved_prefix"
	CodeNotHolder         = "not_holder"
	CodeNotAuthorized     = extension.CodeNotAuthorized
	CodeSameCompany       = extension.CodeSameCompany
	CodeVersionMismatch   = "version_mismatch"
	CodeDeadlinePassed    = "deadline_passed"
	CodeOnHold            = "on_hold"
	CodeOfferOpen         = "offer_open"
	CodeNoOffer           = extension.CodeNoOffer
	CodeExpired           = "expired"
	CodeNoHold            = "no_hold"
	CodeTooManyHolds      = "too_many_holds"
	CodeNoCorrection      = "no_correction"
	CodeNotCorrectable    = "not_correctable"
	CodeNotAnnullable     = "not_annullable"
	CodeAlreadyApproved   = "already_approved"
	CodeStaleEvent        = "stale_event"
	CodeFutureEvent       = "future_event"
	CodeNoAgreement       = "no_agreement"
	CodeRegistrationLimit = "registration_limit"
	CodeTooManyEntries    = extension.CodeTooManyEntries
	CodeLostReference     = "lost_reference"
	CodeReadersChanged    = "readers_changed"
	CodeNotDisclosable    = "not_disclosable"
	CodeAlreadyDisclosed  = "already_disclosed"
	CodeInspectQuota      = "inspect_quota"
)

// getPosition returns the position of the shared entry at index, for the reason of a rejection.
func (e *execution) getPosition(index uint64) ledger.Position {
	return ledger.GetSharedPosition(e.Config, index)
}
