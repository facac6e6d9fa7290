package custody

import (
	"math"
	"slices"
	"strings"
)

// LocationState classifies a container by its latest move. The zero value is unknown.
type LocationState uint8

const (
	// LocationInYard means that the latest move is no departure.
	LocationInYard LocationState = iota + 1
	// LocationDeparted means that it is a GTOT or a PICK, or names an outside party and is no LOAD.
	LocationDeparted
	// LocationOnVessel means that it is a LOAD.
	LocationOnVessel
)

// LocationStateNames holds the name of each LocationState.
var LocationStateNames = [...]string{
	LocationInYard: "in-yard", LocationDeparted: "departed", LocationOnVessel: "on-vessel",
}

// Summary is a container's present custody after all corrections. The zero value is that of a container without a
// holder. Its strings can alias the payloads of entries.
type Summary struct {
	Holder string
	// Giver handed the container to Holder. It is empty after a registration.
	Giver string
	// HeldSince is the earliest event time, in Unix milliseconds, for which FindCustody returns this custody.
	HeldSince int64
	// InYardSince is the event time from which on this custody has had LocationInYard without interruption: that of the
	// first move after the last departure, or else HeldSince. It is 0 in any other LocationState.
	InYardSince int64
	// MoveIndex, EventTime and Access are those of Custody.LatestMove.
	MoveIndex uint64
	EventTime EventTime
	Access    Access
	MoveDetails

	// LatestSecond is the Unix time from which on a movement replaces the latest move.
	LatestSecond uint32
	// IsDated means that the registration or transfer has an event time. Otherwise a movement can lower HeldSince.
	IsDated bool
	// DependsOnClock means that an entry has a false commit time, so that the summary can change without an entry.
	DependsOnClock bool
}

// MoveDetails holds the fields of a move that many containers have in common.
type MoveDetails struct {
	EventType                          string
	Location, Facility, Vessel, Voyage string
	OutsideParty                       OutsideParty
	Load                               LoadStatus
}

// Clone returns details that alias no payload.
func (d MoveDetails) Clone() MoveDetails {
	for _, text := range []*string{&d.EventType, &d.Location, &d.Facility, &d.Vessel, &d.Voyage, &d.OutsideParty.Name} {
		*text = strings.Clone(*text)
	}
	return d
}

// CloneStrings makes the summary alias no payload.
func (s *Summary) CloneStrings() { s.Giver, s.MoveDetails = strings.Clone(s.Giver), s.Clone() }

// GetLocationState returns 0 if there is no holder.
func (s *Summary) GetLocationState() LocationState {
	switch {
	case s.Holder == "":
		return 0
	case s.EventType == "LOAD":
		return LocationOnVessel
	case s.OutsideParty.IsPresent || isDepartureType(s.EventType):
		return LocationDeparted
	}
	return LocationInYard
}

func (s *Summary) setMove(index uint64, event *Event, access Access, outsideParty OutsideParty) {
	s.MoveIndex, s.EventTime, s.Access = index, event.Time, access
	s.MoveDetails = MoveDetails{
		EventType: event.Type, Location: event.Location, Facility: event.Facility, Vessel: event.Vessel,
		Voyage: event.Voyage, OutsideParty: outsideParty, Load: event.Load,
	}
}

// MayChangeSummary reports whether the committed entry can change the Summary that company sees, or the operator.
func (h *HistoryEntry) MayChangeSummary(company string) bool {
	switch h.Output.Action {
	case ActionMoved:
		return h.GetEndingTransferIndex() == 0
	case ActionCorrected, ActionRetracted:
		return true
	case ActionDisclosed:
		return h.Operation.Company == company && !h.Output.IsExcessRemark
	case ActionExtended:
		return h.ChangesOperator()
	default:
		return h.Output.Action.IsHolderChange()
	}
}

// ApplyEntry advances the summary by the container's next entry for which MayChangeSummary holds. It covers the plain
// registrations, transfers and movements, with the result of ReadSummary. It returns false, and changes nothing, if
// the result depends on earlier entries.
func (s *Summary) ApplyEntry(entry *HistoryEntry, clock Clock) bool {
	action, event := entry.Output.Action, &entry.Operation.Event
	if (s.Holder == "") != (action == ActionRegistered) || s.DependsOnClock || entry.DisclosedBy != 0 ||
		clock.getCorrectedTime(entry.Index, entry.Time) != entry.Time {
		return false
	}
	moveTime := getEffectiveTime(event.Time.UnixMilli, entry.Time)
	// The start of an earlier tenure can limit this time.
	if moveTime < s.HeldSince && !s.IsDated && s.Giver != "" {
		return false
	}
	switch action {
	case ActionRegistered, ActionTransferred, ActionReceived:
		if s.IsDated {
			moveTime = max(moveTime, s.HeldSince)
		}
		s.Giver, _ = entry.GetParties()
		s.Holder, s.HeldSince, s.LatestSecond, s.IsDated = entry.Output.Holder, moveTime, 0, event.Time.UnixMilli != 0
		s.InYardSince = 0
	case ActionMoved:
		isLatest := convertToSecond(moveTime) >= s.LatestSecond
		if !isLatest && !s.keepsYardEntryTime(moveTime, entry.Operation.getPublicEvent().isDeparture()) {
			return false
		}
		if !s.IsDated {
			s.HeldSince = min(s.HeldSince, moveTime)
		}
		if !isLatest {
			return true
		}
		s.LatestSecond = convertToSecond(moveTime)
	default:
		return false
	}
	var outsideParty OutsideParty
	if entry.Operation.HasOutsideParty() {
		outsideParty = entry.getOutsideParty()
	}
	s.setMove(entry.Index, event, entry.Access, outsideParty)
	s.advanceYardEntryTime(moveTime)
	return true
}

// GetSummary returns the Summary after the last record.
func (p *Projection) GetSummary() Summary {
	if len(p.tenures) == 0 || p.tenures[len(p.tenures)-1].isAnnulment() {
		return Summary{}
	}
	current := &p.tenures[len(p.tenures)-1]
	move, latestSecond := p.findLatestMove(current, math.MaxInt64)
	hasFalseTime := func(record Record) bool { return record.correctedTime != record.Time }
	summary := Summary{
		Holder: current.holderChange.Output.Holder, HeldSince: current.start, LatestSecond: latestSecond,
		InYardSince:    p.findYardEntryTime(current),
		IsDated:        p.getClaimedTime(current.holderChange) != 0,
		DependsOnClock: len(p.config.TimeCorrections) > 0 && slices.ContainsFunc(p.Records, hasFalseTime),
	}
	summary.Giver, _ = current.holderChange.GetParties()
	summary.setMove(move.Index, &move.Event, move.EventAccess, move.OutsideParty)
	return summary
}
