package custody

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// maxListedProposalCount limits the corrections that OwnProposals reads.
const maxListedProposalCount = 1000

// A holder has exclusive custody of a container if no other company can move it, or correct a transfer of the holder,
// without a further operation of the holder. See journal/one-round-handoffs.md.

// OwnProposals holds the containers for which one company may have an open proposal of a correction. It is immutable.
type OwnProposals struct {
	// queueRow is the row under expiryQueuePrefix, which every proposal changes from rule version 3 on.
	queueRow string
	// numbers is nil if the proposals are too many to list.
	numbers map[string]bool
}

// LoadOwnProposals returns those of company, which are previous unless that is nil or outdated.
func LoadOwnProposals(
	state contract.Reader, scan contract.ScanFunc, company string, previous *OwnProposals,
) (*OwnProposals, error) {
	queueRow, _ := state.Get([]byte(expiryQueuePrefix))
	if previous != nil && previous.queueRow == string(queueRow) {
		return previous, nil
	}
	loaded, rowCount := &OwnProposals{queueRow: string(queueRow), numbers: map[string]bool{}}, 0
	return loaded, scanCorrections(scan, company, 0, "", func(_, value []byte) bool {
		correction, err := decodeCorrection(value)
		if rowCount++; err != nil || rowCount > maxListedProposalCount {
			loaded.numbers = nil
		} else if correction.Proposer == company {
			loaded.numbers[correction.Container] = true
		}
		return loaded.numbers != nil
	})
}

// ReportAgreementCache holds one company's last result of HasAnyReportAgreement, which reads a row for each member. It
// is immutable.
type ReportAgreementCache struct {
	HasAgreement bool
	config       *consortium.Config
	lastWrite    uint64
}

// Refresh returns c, unless that is nil or outdated.
func (c *ReportAgreementCache) Refresh(
	state contract.Reader, config *consortium.Config, giver string,
) *ReportAgreementCache {
	lastWrite := loadLastWrite(state, giver, reportAgreementPrefix)
	if c != nil && c.config == config && c.lastWrite == lastWrite && config.HasRuleVersion(consortium.RuleVersion4) {
		return c
	}
	return &ReportAgreementCache{HasAnyReportAgreement(state, config, giver), config, lastWrite}
}

// HasAnyReportAgreement reports whether HasReportAgreement is true for giver and any present or former member.
func HasAnyReportAgreement(state contract.Reader, config *consortium.Config, giver string) bool {
	for member := range config.VisitActiveMembers {
		if HasReportAgreement(state, giver, member.Name) {
			return true
		}
	}
	return slices.ContainsFunc(config.ListRemovedNames(),
		func(name string) bool { return HasReportAgreement(state, giver, name) })
}

// HasExclusiveCustody reports whether company, which has proposals and no report agreement, has exclusive custody of
// the container of move, and the container's row admits its event time. state must not change during the call.
func HasExclusiveCustody(state contract.Reader, company string, proposals *OwnProposals, move *Operation) bool {
	container, _, err := GetContainer(state, move.Container)
	if err != nil || container.Holder != company || container.Offer.Index != 0 || proposals.numbers == nil ||
		proposals.numbers[container.Number] ||
		(!move.Event.Time.IsZero() && move.Event.Time.UnixMilli < convertToMilli(container.earliestSecond)) {
		return false
	}
	_, hasApprovals := state.Get(appendKey(nil, annulmentPrefix, container.Number))
	return !hasApprovals
}

// PeekContainer returns the container of payload without validating it, or "" if it has none. The result aliases
// payload or numberBuffer.
func PeekContainer(payload, numberBuffer []byte) string {
	reader := codec.NewReader(payload)
	format, _, bits := reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint()
	if bits&hasContainer == 0 {
		return ""
	}
	if format == payloadFormat1 {
		return readText(reader)
	}
	new(Operation).readLeadingFields(reader, bits)
	return readContainer(reader, numberBuffer)
}
