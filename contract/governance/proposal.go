package governance

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// The first byte of a state key.
const (
	// proposalPrefix, the epoch in 8 big-endian bytes and the ID: an encoded Proposal.
	proposalPrefix = 'p'
	// countPrefix, the epoch and a company: baseFormat and its number of open proposals.
	countPrefix = 'n'
	// retiredKeyPrefix and a result of listRetirableKeys that governance has replaced: baseFormat.
	retiredKeyPrefix = 'k'
	// formerKeysPrefix and a removed company, from rule version 3 on: baseFormat and its last retirable keys, as a list.
	formerKeysPrefix = 'f'
	// previousAuthoritiesPrefix and a company, from rule version 3 on: baseFormat and the concatenated authority digests
	// that it had before the last change of its CAs.
	previousAuthoritiesPrefix = 'a'
)

// Proposal is a change with its approvals.
type Proposal struct {
	ID    ProposalID
	Epoch uint64
	// Index is the shared-chain entry that first proposed it.
	Index     uint64
	Proposer  string
	Approvers []string
	Change    Change
	// ApprovalIndex is 0 unless the proposal awaits readiness. It is then the entry that completed its approvals.
	ApprovalIndex uint64
	// ReadyMembers have signed GetReadinessStatement.
	ReadyMembers []string
}

// ListProposals returns the open proposals of epoch, oldest first.
func ListProposals(scan contract.ScanFunc, epoch uint64) ([]Proposal, error) {
	var proposals []Proposal
	var decodeErr error
	err := scan.ScanPrefix(string(encodeKey(proposalPrefix, epoch, nil)), "", func(_, row []byte) bool {
		var proposal Proposal
		proposal, decodeErr = decodeProposal(row)
		proposals = append(proposals, proposal)
		return decodeErr == nil
	})
	slices.SortFunc(proposals, func(left, right Proposal) int { return cmp.Compare(left.Index, right.Index) })
	return proposals, cmp.Or(err, decodeErr)
}

// GetProposal returns the proposal of epoch with the given ID, if it is open.
func GetProposal(state contract.Reader, epoch uint64, id ProposalID) (proposal Proposal, isOpen bool, err error) {
	row, isOpen := state.Get(encodeKey(proposalPrefix, epoch, id[:]))
	if isOpen {
		proposal, err = decodeProposal(row)
	}
	return proposal, isOpen, err
}

// HasOpenProposals reports whether the epoch of config has an open proposal. Unlike ListProposals, it needs no scan.
func HasOpenProposals(state contract.Reader, config *consortium.Config) bool {
	return slices.ContainsFunc(config.ListAllMembers(), func(member consortium.Member) bool {
		row, found := state.Get(encodeKey(countPrefix, config.Epoch, []byte(member.Name)))
		return found && row[1] > 0
	})
}

// addProposalCount adds delta to the count of open proposals of proposal's proposer, and returns the sum.
func addProposalCount(state contract.State, proposal *Proposal, delta int) int {
	key, count := encodeKey(countPrefix, proposal.Epoch, []byte(proposal.Proposer)), delta
	if row, found := state.Get(key); found {
		count += int(row[1])
	}
	state.Put(key, []byte{baseFormat, byte(count)})
	return count
}

// replaceProposer counts the proposal toward its first approver that is below MaxProposalCount. If there is none, it
// drops the approvals, which closes the proposal.
func (p *Proposal) replaceProposer(state contract.State) {
	for _, approver := range p.Approvers {
		successor := Proposal{Epoch: p.Epoch, Proposer: approver}
		if addProposalCount(state, &successor, 0) < MaxProposalCount {
			addProposalCount(state, p, -1)
			p.Proposer = approver
			addProposalCount(state, p, 1)
			return
		}
	}
	p.Approvers = nil
}

func (p *Proposal) getKey() []byte { return encodeKey(proposalPrefix, p.Epoch, p.ID[:]) }

func encodeKey(prefix byte, epoch uint64, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefix}, epoch), suffix...)
}

// encodeProposal returns the change's format and the fields in order, without ID. ApprovalIndex and ReadyMembers are
// left out while ApprovalIndex is 0.
func encodeProposal(proposal *Proposal) []byte {
	buffer := codec.AppendUint(codec.AppendUint([]byte{proposal.Change.getFormat()}, proposal.Epoch), proposal.Index)
	buffer = appendStrings(codec.AppendString(buffer, proposal.Proposer), proposal.Approvers)
	buffer = appendChange(buffer, &proposal.Change)
	if proposal.ApprovalIndex != 0 {
		buffer = appendStrings(codec.AppendUint(buffer, proposal.ApprovalIndex), proposal.ReadyMembers)
	}
	return buffer
}

func decodeProposal(row []byte) (Proposal, error) {
	reader := codec.NewReader(row)
	format := readFormat(reader, "proposal row", scopeFormat)
	proposal := Proposal{
		Epoch: reader.ReadUint(), Index: reader.ReadUint(), Proposer: reader.ReadString(),
		Approvers: readStrings(reader), Change: readChange(reader, format),
	}
	if reader.Len() > 0 {
		proposal.ApprovalIndex, proposal.ReadyMembers = reader.ReadUint(), readStrings(reader)
	}
	proposal.ID = ComputeProposalID(proposal.Epoch, &proposal.Change)
	return proposal, reader.Finish()
}
