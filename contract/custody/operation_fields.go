package custody

import (
	"errors"
	"fmt"
	"math"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/ledger"
)

// This file says which fields an operation has, and which of them its kind may have under each rule version.

func (o *Operation) getPresenceBits() uint64 {
	event := &o.Event
	isEventEmpty := event.Type == "" && event.Time.IsZero() && !o.Envelope.IsPresent() && !event.HasDetails()
	selectBit := func(isPresent bool, bit uint64) uint64 {
		if isPresent {
			return bit
		}
		return 0
	}
	return selectBit(o.Container != "", hasContainer) | selectBit(o.Company != "", hasCompany) |
		selectBit(o.ExpectedVersion != 0, hasExpectedVersion) | selectBit(!isEventEmpty, hasEvent) |
		selectBit(o.Deadline != 0, hasDeadline) | selectBit(o.OfferExpiry != 0, hasOfferExpiry) |
		selectBit(o.Reference != 0, hasReference) | selectBit(o.AsMarked, hasAsMarked) |
		selectBit(o.Reverse, hasReverse) | selectBit(o.IsImmediate, hasImmediate) |
		selectBit(o.HoldScope != HoldDeparture, hasHoldScope) | selectBit(o.ReceiverReports, hasReceiverReports) |
		selectBit(o.ClearedFields != 0, hasClearedFields) | selectBit(o.EarliestTime != 0, hasEarliestTime) |
		selectBit(len(o.Proof) > 0, hasProof) |
		selectBit(len(o.Readers) > 0 || o.Visibility != VisibilityInvolved, hasAudience) |
		selectBit(o.IsRejectionExpected, hasRejectionExpected) | selectBit(o.OmitsPrefixOwner, hasPrefixOwnerOmitted) |
		selectBit(o.TransferDistance != 0, hasTransferDistance) | selectBit(o.AnswersOffer, hasAnswersOffer) |
		selectBit(o.MayRestoreDeparture, hasRestorableDeparture) | selectBit(o.RecoveryID != 0, hasRecoveryID) |
		selectBit(o.DisclosesToInvolved, hasDisclosesToInvolved) | selectBit(o.ReaderRole != 0, hasReaderRole) |
		selectBit(len(o.DisclosedKeys) > 0, hasDisclosedKeys) | selectBit(o.IsDepartureChecked, hasDepartureChecked) |
		selectBit(o.PrefixOwnerID != 0, hasPrefixOwner) | selectBit(o.GiverID != 0, hasGiver) |
		selectBit(o.HolderIndex != 0, hasHolderIndex) | selectBit(len(o.EditLimits) > 0, hasEditLimits) |
		selectBit(o.RemovedSenderID != 0, hasRemovedSender) | selectBit(o.Subtype != 0, hasSubtype) |
		selectBit(o.ExtensionData != "", hasExtensionData) | selectBit(o.HoldSite != "", hasHoldSite) |
		selectBit(len(o.PrunedKeys) > 0, hasPrunedKeys) | selectBit(o.IsRepeated, hasRepeated) |
		selectBit(len(o.ReaderIDs) > 0, hasReaderIDs) |
		selectBit(o.Atomic != contract.AtomicPosition{}, hasAtomicPosition)
}

// getAllowedBits returns the fields that the kind takes under ruleVersion.
func (k Kind) getAllowedBits(ruleVersion int) uint64 {
	spec := &kindSpecs[k]
	allowed := spec.required | spec.optional
	if ruleVersion >= consortium.RuleVersion2 {
		allowed |= spec.added
		if allowed&hasEvent != 0 {
			allowed |= hasAudience
		}
	}
	if ruleVersion >= consortium.RuleVersion3 && k == KindConfirmCorrection {
		allowed |= hasRestorableDeparture
	}
	if ruleVersion >= consortium.RuleVersion3 && allowed&hasEvent != 0 {
		allowed |= hasRejectionExpected | hasPrefixOwnerOmitted
		switch k {
		case KindMovement:
			allowed |= hasTransferDistance
		case KindCorrect:
			allowed |= hasTransferDistance | hasRestorableDeparture
		case KindRetract:
			allowed |= hasRestorableDeparture
		case KindAccept:
			allowed |= hasProof | hasAnswersOffer
		case KindDecline:
			allowed |= hasAnswersOffer
		case KindReceive:
			allowed |= hasProof
		default:
		}
	}
	if ruleVersion < consortium.RuleVersion4 {
		return allowed
	}
	allowed |= hasAtomicPosition
	if allowed&hasReference != 0 {
		allowed |= hasRecoveryID
	}
	if allowed&hasEvent != 0 {
		allowed |= hasPrefixOwner
	}
	switch {
	case k.IsDisclosedAfterCommit():
		allowed |= hasDisclosesToInvolved
	case k == KindDisclose:
		allowed |= hasDisclosedKeys | hasReaderRole
	case k == KindConfirmCorrection:
		allowed |= hasDepartureChecked
	}
	if ruleVersion < consortium.RuleVersion5 {
		return allowed
	}
	if allowed&hasEvent != 0 {
		allowed |= hasDisclosesToInvolved
	}
	switch k {
	case KindMovement:
		allowed |= hasGiver | hasHolderIndex
	case KindHandoff, KindReceive, KindAccept:
		allowed |= hasHolderIndex
	case KindCorrect:
		allowed |= hasEditLimits
	case KindDisclose:
		allowed |= hasEditLimits | hasRemovedSender
	default:
	}
	allowed |= hasRejectionExpected
	if ruleVersion < consortium.RuleVersion6 {
		return allowed
	}
	if allowed&hasContainer != 0 && !k.IsInternal() {
		allowed |= hasReaderIDs
	}
	if k.takesExtensionData() {
		allowed |= hasExtensionData
	}
	switch k {
	case KindHold:
		allowed |= hasHoldSite
	case KindDisclose:
		allowed |= hasRepeated
	default:
	}
	return allowed
}

func (k Kind) takesExtensionData() bool {
	const kinds = 1<<KindHandoff | 1<<KindAccept | 1<<KindReceive | 1<<KindMovement | 1<<KindCorrect |
		1<<KindConfirmCorrection | 1<<KindRetract | 1<<KindExtension
	return kinds&(uint32(1)<<k) != 0
}

// validate checks everything that does not depend on the state. Payload format 1 has the fields of ruleVersion 1.
func (o *Operation) validate(bits uint64, ruleVersion int) error {
	if !o.Kind.isValid() || ruleVersion < o.Kind.GetFirstRuleVersion() {
		return fmt.Errorf("custody operation has unknown kind %d", uint8(o.Kind))
	}
	spec := &kindSpecs[o.Kind]
	switch missing, unused := spec.required&^bits, bits&^o.Kind.getAllowedBits(ruleVersion); {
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
	case o.RecoveryID > math.MaxInt64 || (o.RecoveryID != 0 && o.Reference == 0):
		return fmt.Errorf("recovery ID %d exceeds 63 bits, or is set without a reference", o.RecoveryID)
	case o.TransferDistance >= ledger.MaxBatchTransactionCount || (o.TransferDistance != 0 && o.Reference != 0):
		return fmt.Errorf("transfer distance %d exceeds a request, or is set with a reference", o.TransferDistance)
	case bits&hasAtomicPosition != 0 && !o.Atomic.IsValid():
		return fmt.Errorf("atomic index %d is not below the count %d, or that exceeds a request", o.Atomic.Index,
			o.Atomic.Count)
	case len(o.EditLimits) > MaxEditLimitCount:
		return fmt.Errorf("edit limits has %d elements, limit is %d", len(o.EditLimits), MaxEditLimitCount)
	case len(o.PrunedKeys) > MaxPrunedKeyCount:
		return fmt.Errorf("pruned keys has %d elements, limit is %d", len(o.PrunedKeys), MaxPrunedKeyCount)
	case len(o.ReaderIDs) > MaxReaderIDCount:
		return fmt.Errorf("reader IDs has %d elements, limit is %d", len(o.ReaderIDs), MaxReaderIDCount)
	case len(o.ExtensionData) > extension.MaxDataBytes:
		return fmt.Errorf("extension data has %d bytes, limit is %d", len(o.ExtensionData), extension.MaxDataBytes)
	case o.Kind == KindExtension && o.Container == "" && bits&(versionedEvent|hasDeadline|hasReference) != 0:
		return errors.New("extension takes an expected version, an event, a deadline or a reference only with a container")
	case o.HoldScope > HoldAll || o.Visibility > VisibilityPublic:
		return fmt.Errorf("hold scope %d or visibility %d is unknown", o.HoldScope, o.Visibility)
	case o.HoldSite != "" && !isSiteSyntax(o.HoldSite):
		return fmt.Errorf("hold site %+.40q is neither a company name nor %sNAME", o.HoldSite, consortium.RoleGroupPrefix)
	case len(o.Readers) > consortium.MaxMemberCount:
		return fmt.Errorf("readers has %d names, limit is %d", len(o.Readers), consortium.MaxMemberCount)
	case o.ClearedFields != 0 && o.ClearedFields&o.Event.getDetailFields() != 0:
		return errors.New("correct both sets and clears a field")
	case o.Kind == KindRemark && o.Event.Remark == "" && !o.Envelope.IsPresent():
		return errors.New("remark requires the field \"remark\"")
	case o.Kind == KindDisclose:
		if err := o.validateDisclosure(); err != nil {
			return err
		}
	case o.Kind == KindRegister && !o.AsMarked:
		if err := checkNumber(o.Container); err != nil {
			return err
		}
	}
	for _, reader := range o.Readers {
		if err := checkText("reader", reader, maxCompanyBytes, ""); err != nil {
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
