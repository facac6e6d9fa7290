package custody

import (
	"bytes"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract"
)

// maxRepeatSearchCount limits the entries that the search for a repeated move reads.
const maxRepeatSearchCount = 256

// Finding is what a container's history says about a dated report.
type Finding uint8

const (
	// FindingNew means that the report is a new move of the holder.
	FindingNew Finding = iota
	// FindingOtherHolder means that the report can commit only after a further transfer.
	FindingOtherHolder
	// FindingRepeated means that the report repeats a move that stands.
	FindingRepeated
	// FindingBeforeArrival means that the holder's first movement after the reported transfer is an arrival.
	FindingBeforeArrival

	findingCount = iota
)

// HistoryCheck is the result of comparing a report with the history, which only the sender's node can read and decrypt.
// The contract checks the changes after Version. The zero value means that nothing is checked.
type HistoryCheck struct {
	Version uint64
	Finding Finding
}

func (c HistoryCheck) encode() uint64 { return c.Version*findingCount + uint64(c.Finding) }

func decodeHistoryCheck(value uint64) HistoryCheck {
	return HistoryCheck{value / findingCount, Finding(value % findingCount)}
}

// isFromHolder reports whether the movement, handoff or receive of company names the right holder.
func (c *Container) isFromHolder(company string, operation *Operation) bool {
	giver, receiver := operation.getReportedParties(company)
	return giver == c.Holder || (giver == "" && receiver != c.Holder)
}

// CheckRow returns the result of HistoryReader.CheckReport if the container's row alone shows that the report is a new
// move in the present custody. Otherwise it returns zero. mayPredateRow means that the report may need
// Operation.EarliestTime.
func CheckRow(
	state contract.Reader, clock Clock, company string, operation *Operation, mayPredateRow bool,
) HistoryCheck {
	source := loader{state: state}
	ids, err := source.loadRow(operation.Container)
	container, second := &source.container, convertToSecond(operation.Event.Time.UnixMilli)
	container.Holder = clock.Config.GetMemberName(ids.holder)
	if err != nil || container.Holder == "" || !container.isFromHolder(company, operation) ||
		second < container.earliestSecond || second <= container.getMaxClaimedSecond() ||
		container.flags.has(flagAmended) || (mayPredateRow && !container.HasEarliestTime(clock)) {
		return HistoryCheck{}
	}
	return HistoryCheck{Version: container.Version}
}

// CheckReport compares a dated movement, handoff or receive of company with the container's history.
func (r *HistoryReader) CheckReport(container *Container, company string, operation *Operation) (HistoryCheck, error) {
	check := HistoryCheck{Version: container.Version}
	isRepeated, err := r.isRepeated(container, company, operation)
	switch {
	case err != nil:
	case isRepeated:
		check.Finding = FindingRepeated
	case !container.isFromHolder(company, operation):
		check.Finding = FindingOtherHolder
	case operation.Kind != KindMovement:
		var isBeforeArrival bool
		isBeforeArrival, err = r.isBeforeArrival(container, operation.getPublicEvent())
		if isBeforeArrival {
			check.Finding = FindingBeforeArrival
		}
	}
	return check, err
}

// isRepeated reports whether the report repeats a move that stands, although its event time is possible in the present
// custody.
func (r *HistoryReader) isRepeated(container *Container, company string, operation *Operation) (bool, error) {
	event, isAmended := &operation.Event, container.flags.has(flagAmended)
	second, maxSecond := convertToSecond(event.Time.UnixMilli), container.getMaxClaimedSecond()
	if (second > maxSecond && !isAmended) || second < container.earliestSecond {
		return false, nil
	}
	if second == maxSecond && !isAmended && !container.claimedTimes.isOutOfOrder {
		if isNew, err := r.differsFromLastTransfers(container, company, operation); isNew || err != nil {
			return false, err
		}
	}
	readCount := 0
	projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, func(entry *HistoryEntry) bool {
		readCount++
		return readCount >= maxRepeatSearchCount || entry.Time < event.Time.UnixMilli-MaxClockSkew.Milliseconds()
	})
	if err != nil {
		return false, err
	}
	giver, receiver := operation.getReportedParties(company)
	receipt := projection.getRecord(container.HolderIndex)
	details := appendDetails(nil, event)
	return slices.ContainsFunc(projection.Records, func(record Record) bool {
		if !record.IsEffective || !record.isMove(event) || !record.hasParties(giver, receiver) {
			return false
		}
		// Only their details tell moves apart that all have one time.
		return (record.Index < receipt.Index && event.Time.UnixMilli < receipt.Event.Time.UnixMilli) ||
			bytes.Equal(details, appendDetails(nil, &record.Operation.Event)) ||
			bytes.Equal(details, appendDetails(nil, &record.Event))
	}), nil
}

// differsFromLastTransfers reports whether only uncorrected handoffs have the report's second, which is the
// container's greatest, and none equals the report. It spares a busy container the projection, and most decryption.
func (r *HistoryReader) differsFromLastTransfers(
	container *Container, company string, operation *Operation,
) (bool, error) {
	event, index := &operation.Event, container.LastIndex
	for range maxRepeatSearchCount {
		entry, err := readHistoryEntry(r.ReadEntry, container.Number, index)
		recorded := &entry.Operation.Event
		switch {
		case err != nil || operation.Kind != KindHandoff || entry.Output.Action != ActionTransferred ||
			recorded.Time.IsZero() || recorded.Time.UnixMilli > event.Time.UnixMilli:
			return false, err
		case convertToSecond(recorded.Time.UnixMilli) < convertToSecond(event.Time.UnixMilli):
			return true, nil
		case entry.Origin == company && entry.Operation.Company == operation.Company && recorded.Type == event.Type:
			err := r.openEntry(&entry)
			if err != nil || bytes.Equal(appendDetails(nil, recorded), appendDetails(nil, event)) {
				return false, err
			}
		}
		index = entry.Output.PreviousIndex
	}
	return false, nil
}

// hasParties reports whether the record is a move between the results of Operation.getReportedParties. An arrival
// can be reported as a transfer and as a movement.
func (r *Record) hasParties(giver, receiver string) bool {
	recordedGiver, recordedReceiver := r.GetParties()
	if receiver == "" {
		return (r.Output.Action == ActionMoved && r.Origin == giver) ||
			(recordedReceiver == giver && isArrivalType(r.Event.Type))
	}
	return recordedReceiver == receiver && (giver == "" || recordedGiver == giver)
}

// isBeforeArrival reports whether the holder's first movement after transfer is an arrival. The container has then
// come back, so transfer must not move it now.
func (r *HistoryReader) isBeforeArrival(container *Container, transfer publicEvent) (bool, error) {
	hasLaterMove := transfer.precedes(convertToMilli(container.latestSecond+1)) || container.flags.has(flagAmended)
	if !hasLaterMove || transfer.time < convertToMilli(container.earliestSecond) {
		return false, nil
	}
	projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, newTenureSearch(maxTime, 0))
	if err != nil || len(projection.tenures) == 0 {
		return false, err
	}
	var movements []publicEvent
	for _, move := range projection.tenures[len(projection.tenures)-1].movements {
		if move.IsEffective {
			movements = append(movements, publicEvent{
				eventType: move.Event.Type, time: move.Event.Time.UnixMilli,
				hasOutsideParty: move.OutsideParty.IsPresent,
			})
		}
	}
	return transfer.isFollowedByArrival(movements), nil
}

// precedes reports whether the event happened before unixMilli, whatever the clocks' skew.
func (e publicEvent) precedes(unixMilli int64) bool {
	return e.time+MaxClockSkew.Milliseconds() < unixMilli
}

// isFollowedByArrival reports whether the first of movements after the transfer e is an arrival. A transfer that is an
// arrival itself may be the same move.
func (e publicEvent) isFollowedByArrival(movements []publicEvent) bool {
	first := publicEvent{time: math.MaxInt64}
	for _, movement := range movements {
		if e.precedes(movement.time) && movement.time < first.time {
			first = movement
		}
	}
	return first.isArrival() && !isArrivalType(e.eventType)
}
