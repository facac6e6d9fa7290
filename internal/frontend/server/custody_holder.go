package server

import (
	"cmp"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

func describeHolder(source *custodyquery.Source, found *custody.Custody) (*nerovav1.Holder, error) {
	describer := describer{progress: source.Query.GetProgress(), open: source.Open}
	describeRecord := func(record *custody.Record) (*nerovav1.Entry, error) {
		entry, err := source.ReadEntry(record.Index)
		if err != nil {
			return nil, err
		}
		return describer.describeEntry(contract.Shared, record.Index, &entry, false)
	}
	holderChange, holderChangeErr := describeRecord(found.HolderChange)
	move, moveErr := describeRecord(found.LatestMove)
	holder := &nerovav1.Holder{
		Container: found.HolderChange.Operation.Container, Holder: found.Holder, Version: found.HolderChange.Output.Version,
		Entry: holderChange, MoveEntry: move, Event: describeEvent(&found.LatestMove.Event),
		OutsideParty: found.OutsideParty.Name, WithOutsideParty: found.OutsideParty.IsPresent,
		DetailsAccess: nerovav1.DetailsAccess(found.OutsideParty.Access),
	}
	for _, correction := range found.ListCorrections() {
		holder.Corrections = append(holder.Corrections, describeAppliedCorrection(source.Clock.Config, &correction))
	}
	return holder, cmp.Or(holderChangeErr, moveErr)
}

func describeAppliedCorrection(
	config *consortium.Config, correction *custody.AppliedCorrection,
) *nerovav1.AppliedCorrection {
	entry := correction.Entry
	described := &nerovav1.AppliedCorrection{
		Position: formatSharedPosition(config, entry.Index), Action: entry.Output.Action.String(),
		Author: correction.Proposal.Origin, CommitTime: newTimestamp(entry.Time),
		Reference:           formatSharedPosition(config, correction.Move.Index),
		PreviousEventTime:   describeEvent(&custody.Event{Time: correction.PreviousTime}).EventTime,
		EventTime:           describeEvent(&custody.Event{Time: correction.Time}).EventTime,
		ChangesOutsideParty: correction.ChangesOutsideParty,
	}
	if entry != correction.Proposal {
		described.ConfirmedBy = entry.Origin
	}
	return described
}
