package custodymodel

import (
	"cmp"
	"maps"
	"slices"
)

// Report is an operation on a Timeline.
type Report struct {
	Operation
	// Position is that of its entry, and Reference that of the entry which it answers, corrects or retracts.
	Position, Reference string
	// EventTime is 0 if it has none.
	EventTime    int64
	OutsideParty string
	Reverse      bool
}

// move is a registration, a transfer or, if giver is receiver, a movement.
type move struct {
	time                          int64
	giver, receiver, outsideParty string
}

// Timeline specifies one container's custody by event time: its standing moves count in the order of their times,
// whatever the order of their reports. It covers dated moves that are over a day apart, with no holds, and corrections
// that keep their order.
type Timeline struct {
	agreements map[Agreement]bool
	// moves and proposals are by position. The Company of a proposal must answer it.
	moves     map[string]move
	proposals map[string]Report
}

// NewTimeline returns the Timeline of a container that is not registered, under the agreements of m.
func (m *Model) NewTimeline() *Timeline {
	return &Timeline{agreements: m.Agreements, moves: map[string]move{}, proposals: map[string]Report{}}
}

// FindCustody returns who had the container at eventTime.
func (t *Timeline) FindCustody(eventTime int64) (holder, outsideParty string) {
	compareTimes := func(left, right move) int { return cmp.Compare(left.time, right.time) }
	for _, next := range slices.SortedFunc(maps.Values(t.moves), compareTimes) {
		if next.time <= eventTime && (next.giver != next.receiver || next.giver == holder) {
			holder, outsideParty = next.receiver, next.outsideParty
		}
	}
	return holder, outsideParty
}

// Apply executes report, and reports whether it must commit.
func (t *Timeline) Apply(report Report) bool {
	switch target, isStanding := t.moves[report.Reference]; report.Name {
	case "register":
		t.moves[report.Position] = move{time: report.EventTime, receiver: report.Sender}
		return len(t.moves) == 1
	case "handoff", "receive", "movement":
		return t.reportMove(report)
	case "correct", "retract":
		return isStanding && t.reportCorrection(report, target)
	}
	proposal := t.proposals[report.Reference]
	if proposal.Company != report.Sender {
		return false
	}
	delete(t.proposals, report.Reference)
	if proposal.Name == "correct" {
		t.applyCorrection(proposal)
	} else {
		t.moves[report.Position] = newMove(proposal)
	}
	return true
}

func newMove(report Report) move {
	if report.Name == "receive" {
		return move{report.EventTime, report.Company, report.Sender, report.OutsideParty}
	}
	return move{report.EventTime, report.Sender, cmp.Or(report.Company, report.Sender), report.OutsideParty}
}

func (t *Timeline) reportMove(report Report) bool {
	reported := newMove(report)
	switch holder, _ := t.FindCustody(reported.time); {
	case holder != reported.giver:
		return false
	case report.Company == "" || t.agreements[Agreement{report.Company, report.Sender, report.Name == "receive"}]:
		t.moves[report.Position] = reported
	default:
		t.proposals[report.Position] = report
	}
	return true
}

func (t *Timeline) reportCorrection(report Report, target move) bool {
	otherParty, isParty := map[string]string{target.giver: target.receiver, target.receiver: target.giver}[report.Sender]
	switch {
	case !isParty || (report.Name == "retract" && otherParty != report.Sender):
		return false
	case otherParty == report.Sender:
		t.applyCorrection(report)
	default:
		report.Company = otherParty
		t.proposals[report.Position] = report
	}
	return true
}

func (t *Timeline) applyCorrection(report Report) {
	corrected := t.moves[report.Reference]
	corrected.time = cmp.Or(report.EventTime, corrected.time)
	corrected.outsideParty = cmp.Or(report.OutsideParty, corrected.outsideParty)
	t.moves[report.Reference] = corrected
	if report.Name == "retract" || report.Reverse {
		delete(t.moves, report.Reference)
	}
}
