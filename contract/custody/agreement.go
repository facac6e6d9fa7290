package custody

import (
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// An agreement's row is its format and one of these bytes. rowFormat2 also means that the receiver's name is stored.
const (
	agreementRevoked = iota
	agreementAgreed
	// agreementConfigured means the same as no row: the receiver's AcceptsFrom decides. That list changes if the
	// receiver is removed and added again.
	agreementConfigured
)

// decodeAgreement returns the second byte of row, which may be nil.
func decodeAgreement(row []byte) byte {
	if len(row) < 2 {
		return agreementConfigured
	}
	return row[1]
}

// HasAgreement reports whether receiver has a standing agreement to receive from giver.
func HasAgreement(state contract.Reader, config *consortium.Config, receiver, giver string) bool {
	return receiver != giver && config.IsActiveMember(giver) && isAgreementRecorded(state, config, receiver, giver)
}

// HasReportAgreement reports whether giver has a standing agreement that receiver's reports move its containers.
func HasReportAgreement(state contract.Reader, giver, receiver string) bool {
	return isAgreedAt(state, appendPairKey(nil, reportAgreementPrefix, giver, receiver))
}

func isAgreedAt(state contract.Reader, key []byte) bool {
	row, _ := state.Get(key)
	return decodeAgreement(row) == agreementAgreed
}

// isAgreementRecorded is HasAgreement for a giver that need not be a member.
func isAgreementRecorded(state contract.Reader, config *consortium.Config, receiver, giver string) bool {
	member := config.GetActiveMember(receiver)
	row, _ := state.Get(appendPairKey(nil, agreementPrefix, receiver, giver))
	if member == nil || resolveAgreement(row, member, giver) {
		return member != nil
	}
	return decodeAgreement(row) == agreementConfigured && config.HasRuleVersion(consortium.RuleVersion4) &&
		config.IsActiveMember(giver) && loadGroupAgreements(state, nil, member).includesGiver(config.GetActiveMember(giver))
}

// loadAgreement reports whether the member receiver has a standing agreement
// to receive from the sender. An agreement from the configuration gets a row on
// first use, so that later handoffs look up a present key, which the state caches.
func (e *execution) loadAgreement(receiver string) bool {
	key := e.reserve(appendPairKey(e.scratch, agreementPrefix, receiver, e.Origin))
	row, found := e.State.Get(key)
	format := byte(rowFormat1)
	if e.isVersion2 {
		format = rowFormat2
	}
	member, agreement, isCurrent := e.Config.GetActiveMember(receiver), decodeAgreement(row), found && row[0] == format
	// The revocation of a pair overrides every group.
	if !resolveAgreement(row, member, e.Origin) &&
		(agreement != agreementConfigured || !e.isVersion4 || !e.loadGroupAgreement(member, !isCurrent)) {
		return false
	}
	if !isCurrent {
		e.State.Put(key, append(e.scratch, format, agreement))
		return true
	}
	e.isReceiverNameStored = true
	return true
}

// resolveAgreement reports whether receiver has a standing agreement to receive
// from giver, given their agreement row, which may be nil.
func resolveAgreement(row []byte, receiver *consortium.Member, giver string) bool {
	if decodeAgreement(row) == agreementConfigured {
		return slices.Contains(receiver.AcceptsFrom, giver)
	}
	return decodeAgreement(row) == agreementAgreed
}

func (e *execution) setAgreement() contract.Outcome {
	e.output.Action = ActionAgreed
	if e.operation.Kind == KindRevoke {
		e.output.Action = ActionRevoked
	}
	if e.isVersion4 && isGroupSyntax(e.operation.Company) {
		return e.storeGroupAgreement()
	}
	return e.storePairAgreement()
}

func (e *execution) storePairAgreement() contract.Outcome {
	company, prefix := e.operation.Company, agreementPrefix
	if e.operation.ReceiverReports {
		prefix = reportAgreementPrefix
	}
	agreement := byte(agreementAgreed)
	if e.operation.Kind == KindRevoke {
		agreement = agreementRevoked
	}
	// An agreement with a non-member applies once that company is added, so it must be revocable before.
	outcome := e.checkCounterparty(company)
	if !outcome.IsCommitted() && (outcome.Code != CodeUnknownCompany || agreement != agreementRevoked || !e.isAgreed()) {
		return outcome
	}
	e.State.Put(appendPairKey(e.scratch, prefix, e.Origin, company), []byte{rowFormat1, agreement})
	if e.operation.ReceiverReports {
		e.storeLastWrite(reportAgreementPrefix)
	}
	return contract.Outcome{}
}

// isAgreed reports whether the agreement that the operation names stands.
func (e *execution) isAgreed() bool {
	if e.operation.ReceiverReports {
		return HasReportAgreement(e.State, e.Origin, e.operation.Company)
	}
	return isAgreementRecorded(e.State, e.Config, e.Origin, e.operation.Company)
}
