package custody

import (
	"cmp"
	"slices"
	"sort"

	"github.com/nerova-freight/ledger/consortium"
)

// State is what later entries, or the passing of time, have made of an entry.
type State string

// The states. An offer, a request, a hold and a proposed correction start as StateOpen, and other entries as "".
const (
	StateOpen      State = "open"
	StateAccepted  State = "accepted"
	StateDeclined  State = "declined"
	StateCancelled State = "cancelled"
	StateExpired   State = "expired"
	StateReleased  State = "released"
	StateConfirmed State = "confirmed"
	StateCorrected State = "corrected"
	StateRetracted State = "retracted"
	// StateReversed marks a reversed transfer, and the movements of the custody that it began.
	StateReversed State = "reversed"
	// StateAnnulled marks a false registration, and the transfers and movements that followed it.
	StateAnnulled State = "annulled"
	// StateVoid marks a correction under rule version 1 whose two companies were not the parties of its target.
	StateVoid State = "void"
)

// Record is an entry of a container's history, as it stands after the later entries.
type Record struct {
	HistoryEntry
	State State
	// ChangedBy is the entry that set State, or 0.
	ChangedBy uint64
	// CorrectedBy lists the entries that confirmed or made corrections of this one, oldest first.
	CorrectedBy []uint64
	// Event is the operation's event after all corrections. An acceptance includes that of its offer or request.
	Event Event
	// EventAccess is the least access to the entries that form Event, which has no details unless it is readable.
	EventAccess Access
	// EventDisclosedBy is the greatest DisclosedBy of the entries that form Event.
	EventDisclosedBy uint64
	// OutsideParty is that of Event, with the access to the one entry that named it.
	OutsideParty OutsideParty
	// IsEffective reports whether Event stands as something that happened.
	IsEffective bool

	// latestTime is the commit time. If governance has set the shared time back, it is at most that of a later entry
	// and the present time.
	latestTime int64
	// correctedTime limits an event's time that exceeds latestTime, or is within MaxClockSkew of the commit time.
	correctedTime int64
	// timeCorrection is the entry that last made a correction change the time of Event, or nil.
	timeCorrection *Record
}

func (r *Record) setState(state State, cause *Record) { r.State, r.ChangedBy = state, cause.Index }

// overlay replaces the fields of Event that the operation of source sets or clears.
func (r *Record) overlay(source *HistoryEntry) {
	operation, event := &source.Operation, &source.Operation.Event
	r.Event.Type = cmp.Or(event.Type, r.Event.Type)
	r.Event.Time = cmp.Or(event.Time, r.Event.Time)
	r.Event.copyDetails(event, event.getDetailFields()|operation.ClearedFields)
	if operation.HasOutsideParty() {
		r.OutsideParty = source.getOutsideParty()
	} else if operation.ClearedFields&FieldOutsideParty != 0 {
		r.OutsideParty = OutsideParty{}
	}
	r.EventAccess, r.EventDisclosedBy = max(r.EventAccess, source.Access), max(r.EventDisclosedBy, source.DisclosedBy)
	if !r.EventAccess.IsReadable() {
		r.Event = Event{Type: r.Event.Type, Time: r.Event.Time}
	}
}

// Projection is the one interpretation of a container's history, from which every view is derived.
type Projection struct {
	// Records has one element for each entry, oldest first.
	Records []Record
	// ByteCount estimates the memory of a projection that a HistoryReader has read.
	ByteCount int

	config  *consortium.Config
	tenures []tenure
	// unanswered holds the offers and requests since the last holder change. Some may have been answered since.
	unanswered []*Record
	// reversalProposals holds those since the last holder change, and correctionProposals all others by their transfer.
	reversalProposals   []*Record
	correctionProposals map[uint64][]*Record
	// claimMoves holds the moves since the last annulment. Some may have been withdrawn.
	claimMoves []*Record
	// withdrawals holds the withdrawn records by their ChangedBy.
	withdrawals map[uint64][]*Record
	// disclosures holds the records by their EventDisclosedBy.
	disclosures map[uint64][]*Record
	// needsRuleVersion holds the indexes of the entries whose effect depends on their isBeforeVersion3.
	needsRuleVersion map[uint64]bool
}

// Project interprets entries, which are a container's history in order. They may start later than its first entry if
// they include each entry that they refer to.
func Project(entries []HistoryEntry, clock Clock) *Projection {
	p := &Projection{
		Records: make([]Record, len(entries)), config: clock.Config,
		correctionProposals: map[uint64][]*Record{}, withdrawals: map[uint64][]*Record{},
		disclosures: map[uint64][]*Record{}, needsRuleVersion: map[uint64]bool{},
	}
	for index := range slices.Backward(entries) {
		record := &p.Records[index]
		record.HistoryEntry, record.latestTime = entries[index], entries[index].Time
		record.overlay(&record.HistoryEntry)
		if index+1 < len(entries) {
			record.latestTime = min(record.latestTime, p.Records[index+1].latestTime)
		}
		record.correctedTime = clock.getCorrectedTime(record.Index, record.latestTime)
		record.latestTime = min(record.latestTime, max(record.correctedTime, clock.Time))
	}
	for index := range p.Records {
		p.apply(&p.Records[index])
	}
	for index := range p.Records {
		record := &p.Records[index]
		if record.IsOverdue(clock) {
			record.State = StateExpired
		}
		p.addDisclosedRecords(record)
	}
	p.setTenureStarts()
	return p
}

// FindRecord returns the record of the entry at index of the shared chain, or nil.
func (p *Projection) FindRecord(index uint64) *Record {
	position := sort.Search(len(p.Records), func(position int) bool { return p.Records[position].Index >= index })
	if position == len(p.Records) || p.Records[position].Index != index {
		return nil
	}
	return &p.Records[position]
}

// getRecord is like FindRecord, but returns an unused record instead of nil.
func (p *Projection) getRecord(index uint64) *Record {
	if record := p.FindRecord(index); record != nil {
		return record
	}
	return &Record{}
}

// IsOverdue reports whether the record is open, and its time has run out by clock.
func (r *Record) IsOverdue(clock Clock) bool { return r.State == StateOpen && r.hasExpired(clock) }

func (r *Record) hasExpired(clock Clock) bool {
	switch r.Output.Action {
	case ActionOffered, ActionRequested:
		return clock.hasPassed(r.Index, r.Operation.getOfferExpiry(r.Time), getOfferLifetime(r.Output.HasExplicitExpiry))
	case ActionCorrectionProposed:
		return clock.hasPassed(r.Index, r.Time+CorrectionLifetime.Milliseconds(), CorrectionLifetime)
	default:
		return false
	}
}

func (p *Projection) apply(record *Record) {
	reference := record.Output.Reference
	switch record.Output.Action {
	case ActionRegistered, ActionTransferred, ActionReceived:
		record.IsEffective = true
		p.startTenure(record)
	case ActionAnnulled:
		record.OutsideParty = OutsideParty{}
		p.annulTenures(record)
	case ActionOffered, ActionRequested:
		p.addUnanswered(record)
	case ActionAccepted:
		p.applyAcceptance(record, p.getRecord(reference))
	case ActionDeclined:
		p.getRecord(reference).setState(StateDeclined, record)
	case ActionCancelled:
		p.getRecord(reference).setState(StateCancelled, record)
	case ActionHeld:
		record.State = StateOpen
	case ActionCorrectionProposed:
		p.addProposal(record)
	case ActionReleased:
		p.getRecord(reference).setState(StateReleased, record)
	case ActionRemarked:
		record.IsEffective = true
	case ActionMoved:
		record.IsEffective = true
		p.addMovement(record)
	case ActionCorrected:
		p.applyCorrection(record, p.getRecord(reference))
	case ActionCorrectionDeclined:
		if proposal := p.getRecord(record.Operation.Reference); proposal.Origin == record.Origin {
			proposal.setState(StateCancelled, record)
		} else {
			proposal.setState(StateDeclined, record)
		}
	case ActionRetracted:
		p.withdraw(p.getRecord(reference), StateRetracted, record)
	case ActionReversed:
		p.getRecord(record.Operation.Reference).setState(StateConfirmed, record)
		p.withdraw(p.getRecord(reference), StateReversed, record)
		for _, proposal := range p.correctionProposals[reference] {
			p.expire(proposal, record)
		}
		p.reverseTenure(record)
	default:
	}
}

// addUnanswered opens an offer or a request, which replaces the sender's previous one.
func (p *Projection) addUnanswered(record *Record) {
	record.State = StateOpen
	index := slices.IndexFunc(p.unanswered, func(earlier *Record) bool { return earlier.Origin == record.Origin })
	if index < 0 {
		p.unanswered = append(p.unanswered, record)
		return
	}
	p.expire(p.unanswered[index], record)
	p.unanswered[index] = record
}

// expire ends record if it is open. It names cause only if the record's time had not run out before.
func (p *Projection) expire(record, cause *Record) {
	switch {
	case record.State != StateOpen:
	case record.hasExpired(p.getCommitClock(cause, consortium.RuleVersion2)):
		record.State = StateExpired
	case !cause.isBeforeVersion3 && record.hasExpired(p.getCommitClock(cause, p.config.Version)):
		// Only from rule version 3 on does a time correction shorten a lifetime.
		record.State, p.needsRuleVersion[cause.Index] = StateExpired, true
	default:
		record.setState(StateExpired, cause)
	}
}

// getCommitClock returns the contract's Clock for record under ruleVersion, which lacks the later time corrections.
func (p *Projection) getCommitClock(record *Record, ruleVersion int) Clock {
	corrections := p.config.TimeCorrections
	count := sort.Search(len(corrections), func(position int) bool { return corrections[position].Index >= record.Index })
	return Clock{Config: &consortium.Config{Version: ruleVersion, TimeCorrections: corrections[:count]}, Time: record.Time}
}

// expireUnanswered ends the offers, requests and proposed reversals that were open at holderChange.
func (p *Projection) expireUnanswered(holderChange *Record) {
	for _, record := range slices.Concat(p.unanswered, p.reversalProposals) {
		p.expire(record, holderChange)
	}
	p.unanswered, p.reversalProposals = nil, nil
}

func (p *Projection) addProposal(proposal *Record) {
	proposal.State = StateOpen
	if proposal.Operation.Reverse {
		p.reversalProposals = append(p.reversalProposals, proposal)
	} else {
		transferIndex := proposal.Output.Reference
		p.correctionProposals[transferIndex] = append(p.correctionProposals[transferIndex], proposal)
	}
}

func (p *Projection) applyAcceptance(acceptance, offer *Record) {
	offer.setState(StateAccepted, acceptance)
	offer.IsEffective = areSeparateEvents(offer.Event.Type, acceptance.Event.Type)
	if !offer.IsEffective {
		acceptance.Event, acceptance.EventAccess = offer.Event, offer.EventAccess
		acceptance.OutsideParty, acceptance.EventDisclosedBy = offer.OutsideParty, offer.EventDisclosedBy
		acceptance.overlay(&acceptance.HistoryEntry)
	}
	acceptance.IsEffective = true
	p.startTenure(acceptance)
}

// findSeparateOffer returns the offer or request that transfer accepted, if that is an event of its own.
func (p *Projection) findSeparateOffer(transfer *Record) *Record {
	if transfer.Output.Action != ActionAccepted {
		return nil
	}
	if offer := p.getRecord(transfer.Output.Reference); offer.IsEffective {
		return offer
	}
	return nil
}

func (p *Projection) applyCorrection(record, corrected *Record) {
	source := record
	if record.Operation.Kind == KindConfirmCorrection {
		source = p.getRecord(record.Operation.Reference)
		if !corrected.isTransferOf(record.Origin, source.Origin) {
			record.State = StateVoid
			source.setState(StateVoid, record)
			return
		}
		source.setState(StateConfirmed, record)
	}
	// Of an offer's and an acceptance's events, a correction concerns the latter unless its type names the former.
	if offer := p.findSeparateOffer(corrected); offer != nil && offer.Event.Type == source.Event.Type {
		corrected = offer
	}
	if newTime := source.Operation.Event.Time; !newTime.IsZero() && newTime.UnixMilli != corrected.Event.Time.UnixMilli {
		corrected.timeCorrection = record
	}
	corrected.overlay(&source.HistoryEntry)
	corrected.CorrectedBy = append(corrected.CorrectedBy, record.Index)
	if corrected.IsEffective {
		corrected.setState(StateCorrected, record)
	}
	if index, found := p.findTenure(record.Output.Reference); found {
		p.dateTenure(index)
	}
}

// isTransferOf reports whether the entry is a transfer, and both companies are among its parties.
func (h *HistoryEntry) isTransferOf(first, second string) bool {
	giver, receiver := h.GetParties()
	return h.Output.Action.IsTransfer() && (first == giver || first == receiver) && (second == giver || second == receiver)
}

// IsWithdrawn reports whether the record was retracted, reversed or annulled, which is final.
func (r *Record) IsWithdrawn() bool {
	return r.State == StateRetracted || r.State == StateReversed || r.State == StateAnnulled
}

// withdraw makes record count as not having happened.
func (p *Projection) withdraw(record *Record, state State, cause *Record) {
	if record.IsWithdrawn() {
		return
	}
	if offer := p.findSeparateOffer(record); offer != nil {
		p.withdraw(offer, state, cause)
	}
	record.IsEffective = false
	record.setState(state, cause)
	p.withdrawals[cause.Index] = append(p.withdrawals[cause.Index], record)
}
