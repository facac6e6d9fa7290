package dcsa

import (
	"context"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
)

// maxCorrectionDistance bounds the container's entries between a correction and its handoff that are
// searched for earlier corrections. Past it, the correction's event has only the correction's own fields.
const maxCorrectionDistance = 10_000

// listCorrectedOccurrences returns the handoff's event as it stands after confirmation, or nothing if
// that changes no field of an event. A field that a correction omits keeps its latest agreed value.
func (s *scan) listCorrectedOccurrences(ctx context.Context, confirmation *nerovav1.Entry) ([]occurrence, error) {
	handoff, err := s.readEntry(ctx, confirmation.FindLink(nerovav1.RelationReference))
	if err != nil {
		return nil, err
	}
	latest, isEffective, err := s.readCorrection(ctx, confirmation, handoff)
	if !isEffective {
		return nil, err
	}
	corrections := []occurrence{latest}
	for entry, distance := confirmation, 0; entry.FindLink(nerovav1.RelationContainer) != handoff.Position; distance++ {
		if distance == maxCorrectionDistance {
			return []occurrence{latest}, nil
		}
		if entry, err = s.readEntry(ctx, entry.FindLink(nerovav1.RelationContainer)); err != nil {
			return nil, err
		}
		if entry.Result.Action != custody.ActionCorrected.String() || entry.FindLink(nerovav1.RelationReference) != handoff.Position {
			continue
		}
		if earlier, isEffective, err := s.readCorrection(ctx, entry, handoff); isEffective {
			corrections = append(corrections, earlier)
		} else if err != nil {
			return nil, err
		}
	}
	occurrences, err := s.listOccurrences(ctx, handoff)
	if err != nil {
		return nil, err
	}
	for _, correction := range slices.Backward(corrections) {
		// Of an offer's and an acceptance's events, a correction concerns the latter unless its code names the former.
		target := &occurrences[len(occurrences)-1]
		if occurrences[0].eventCode == correction.eventCode {
			target = &occurrences[0]
		}
		latest = correction.fillFrom(*target)
		*target = latest
	}
	return []occurrence{latest}, nil
}

// readCorrection returns the fields that confirmation agrees to. isEffective reports that there is at least
// one, and that the two companies are the parties of handoff, which the contract checks only for a
// container's latest handoff.
func (s *scan) readCorrection(ctx context.Context, confirmation, handoff *nerovav1.Entry) (fields occurrence, isEffective bool, err error) {
	proposal, err := s.readProposal(ctx, confirmation)
	if err != nil {
		return fields, false, err
	}
	_, original := handoff.Transaction.GetCustody()
	_, corrected := confirmation.Transaction.GetCustody()
	parties := []string{handoff.Giver, handoff.Receiver}
	isTransfer := slices.Contains([]string{
		custody.ActionTransferred.String(), custody.ActionAccepted.String(), custody.ActionReversed.String(),
	}, handoff.Result.GetAction())
	empty := occurrence{position: confirmation.Position}
	fields = empty.fillFrom(readOccurrence(proposal))
	return fields, fields != empty && isTransfer && original.GetContainer() == corrected.Container &&
		slices.Contains(parties, proposal.Origin) && slices.Contains(parties, confirmation.Origin), nil
}

func (s *scan) readProposal(ctx context.Context, confirmation *nerovav1.Entry) (*nerovav1.Entry, error) {
	_, arguments := confirmation.Transaction.GetCustody()
	return s.readEntry(ctx, arguments.Reference)
}
