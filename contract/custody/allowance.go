package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// Allowances bound what a company that does not hold a container adds to its history. They are renewed only by the
// holders: when the company has just handed the container on, or the holder accepts its request or correction. A
// customs company's are renewed by each transfer. The holder uses an allowance only for proposed corrections, which
// enter another company's list, and a confirmation renews it.
const (
	// RemarkAllowance is the number of remarks in the history. Further ones commit as excess remarks.
	RemarkAllowance = 16
	// ProposalAllowance is the number of holds, requests, corrections, retractions and late movements.
	// Further ones are rejected. See also countClosingEntry.
	ProposalAllowance = 32
	// DisclosureAllowance is the number of disclosures beside the pending ones. Further ones are rejected.
	DisclosureAllowance = 32
)

// allowance counts one company's entries on one container. It is stored as rowFormat2 and the fields in order.
// A disclosureCount of 0 is left out.
type allowance struct {
	// holderIndex is Container.HolderIndex at the company's latest counted entry.
	holderIndex                                 uint64
	remarkCount, proposalCount, disclosureCount uint8
}

// useAllowance calls take on the sender's allowance, and stores the result if take reports that some was left.
func (e *execution) useAllowance(take func(allowance) (allowance, bool)) bool {
	container := &e.container
	isHolder := e.Origin == container.Holder
	if !e.isVersion2 || (isHolder && e.output.Action != ActionCorrectionProposed) {
		return true
	}
	key := e.reserve(appendPairKey(e.scratch, allowancePrefix, e.Origin, container.Number))
	var used allowance
	if value, found := e.State.Get(key); found {
		reader := codec.NewReader(value)
		reader.ReadVersion("allowance row", rowFormat2)
		used = allowance{reader.ReadUint(), reader.ReadUint8(), reader.ReadUint8(), 0}
		if reader.Len() > 0 {
			used.disclosureCount = reader.ReadUint8()
		}
		contract.FailOnCorruptState(reader.Finish())
	}
	if used.holderIndex != container.HolderIndex &&
		(isHolder || e.Origin == container.PreviousHolder || e.isFromCustoms()) {
		used = allowance{}
	}
	used, isAllowed := take(used)
	if isAllowed {
		value := codec.AppendUint(append(e.scratch, rowFormat2), container.HolderIndex)
		value = append(value, used.remarkCount, used.proposalCount)
		if used.disclosureCount > 0 {
			value = append(value, used.disclosureCount)
		}
		e.State.Put(key, value)
	}
	return isAllowed
}

// useRemarkAllowance reports whether the sender's remark belongs in the history.
func (e *execution) useRemarkAllowance() bool {
	return e.useAllowance(func(used allowance) (allowance, bool) {
		used.remarkCount++
		return used, used.remarkCount <= RemarkAllowance
	})
}

// takeProposal is an argument of useAllowance.
func takeProposal(used allowance) (allowance, bool) {
	used.proposalCount++
	return used, used.proposalCount <= ProposalAllowance
}

func (e *execution) useProposalAllowance() contract.Outcome {
	if e.useAllowance(takeProposal) {
		return contract.Outcome{}
	}
	return e.rejectExcessProposal()
}

// countClosingEntry counts, from rule version 5 on, an entry that closes the sender's own request or proposal. It
// reports whether the allowance had room. A cancellation commits even if not.
func (e *execution) countClosingEntry() bool { return !e.isVersion5 || e.useAllowance(takeProposal) }

func (e *execution) rejectExcessProposal() contract.Outcome {
	if e.Origin == e.container.Holder {
		return contract.Reject(CodeTooManyEntries,
			"%s has proposed %d corrections for %s without a confirmation, which is the limit",
			e.Origin, ProposalAllowance, e.container.Number)
	}
	return contract.Reject(CodeTooManyEntries,
		"%s has sent %d holds, requests, corrections and late movements for %s without holding it, which is the limit",
		e.Origin, ProposalAllowance, e.container.Number)
}

func (e *execution) useDisclosureAllowance() contract.Outcome {
	isAllowed := e.useAllowance(func(used allowance) (allowance, bool) {
		used.disclosureCount++
		return used, used.disclosureCount <= DisclosureAllowance
	})
	if isAllowed {
		return contract.Outcome{}
	}
	return contract.Reject(CodeTooManyEntries, "%s has sent %d disclosures for %s without holding it, which is the limit",
		e.Origin, DisclosureAllowance, e.container.Number)
}

func (e *execution) renewAllowance(company string) {
	e.State.Delete(appendPairKey(e.scratch, allowancePrefix, company, e.container.Number))
}

// renewUsedAllowance is renewAllowance without a write for a company that has used none.
func (e *execution) renewUsedAllowance(company string) {
	if _, found := e.State.Get(appendPairKey(e.scratch, allowancePrefix, company, e.container.Number)); found {
		e.renewAllowance(company)
	}
}
