package custodymodel

import (
	"slices"
	"time"
)

// Verdict is what the specification says about an operation's outcome.
type Verdict uint8

const (
	// MayDoEither is for the cases in which the rules allow a cautious rejection.
	MayDoEither Verdict = iota
	// MustCommit is for a valid operation.
	MustCommit
	// MustReject is for one that breaks a rule.
	MustReject
)

// Move is a registration, a transfer or a movement, as it stands after all corrections.
type Move struct {
	Sender string
	// Receiver is the holder after a registration or a transfer, and is empty for a movement.
	Receiver     string
	EventType    string
	Time         time.Time
	OutsideParty string
	// IsPublic and Readers say who can read the details. Readers starts with those that the sender names.
	IsPublic bool
	Readers  []string
	// Position is the move's entry, which the caller sets.
	Position    string
	IsWithdrawn bool

	// disclosures holds the discloser and the recipient of each disclosure since the last correction.
	disclosures [][2]string
}

// IsReadableBy reports whether company can read the move's details.
func (m *Move) IsReadableBy(company string) bool {
	return m.IsPublic || company == m.Sender || slices.Contains(m.Readers, company)
}

func (m *Move) isDeparture() bool { return isDeparture(m.EventType) || m.OutsideParty != "" }

// custody is the time in which one company held the container.
type custody struct {
	arrival   *Move
	start     time.Time
	movements []*Move
}

// Timeline specifies the views of one container. All companies have standing agreements, and all event times are in the
// past, differ, and are further apart than the clock tolerance.
type Timeline struct {
	IsOnHold bool
	// Moves holds every committed move, in the order of their last changes.
	Moves     []*Move
	custodies []*custody
	changes   []change
}

func (t *Timeline) getLastCustody() *custody {
	if len(t.custodies) == 0 {
		return &custody{arrival: &Move{}}
	}
	return t.custodies[len(t.custodies)-1]
}

// GetLastArrival returns the registration or transfer that began the present custody. It is empty if there is none.
func (t *Timeline) GetLastArrival() *Move { return t.getLastCustody().arrival }

// GetGiver returns the company that handed the container to the receiver of m, or "".
func (m *Move) GetGiver() string {
	if m.Sender == m.Receiver {
		return ""
	}
	return m.Sender
}

// findCustody returns the custody in which the sender reports movement, or nil.
func (t *Timeline) findCustody(movement *Move) *custody {
	for index, current := range slices.Backward(t.custodies) {
		isBeforeEnd := index+1 == len(t.custodies) || movement.Time.Before(t.custodies[index+1].start)
		if current.arrival.Receiver == movement.Sender && isBeforeEnd && movement.Time.After(current.arrival.Time) {
			return current
		}
	}
	return nil
}

// hasLimitedTime reports whether some transfer claims a time beyond a neighbour's.
func (t *Timeline) hasLimitedTime() bool {
	return slices.ContainsFunc(t.custodies, func(current *custody) bool { return current.start != current.arrival.Time })
}

// JudgeMove returns the verdict on move, and completes its readers.
func (t *Timeline) JudgeMove(move *Move) Verdict {
	last := t.getLastCustody()
	var isValid bool
	switch {
	case move.Receiver == move.Sender:
		isValid = len(t.custodies) == 0
	case move.Receiver != "":
		move.Readers = append(move.Readers, move.Receiver)
		isValid = last.arrival.Receiver == move.Sender && move.Time.After(last.arrival.Time) &&
			(!t.IsOnHold || (isArrival(move.EventType) && move.OutsideParty == ""))
	default:
		found := t.findCustody(move)
		isValid = found != nil && (!t.IsOnHold || !move.isDeparture())
		if isValid {
			move.Readers = append(move.Readers, found.arrival.GetGiver())
		}
	}
	if !isValid {
		return MustReject
	}
	return MustCommit
}

// AddMove applies a committed move.
func (t *Timeline) AddMove(move *Move) {
	t.changes = append(t.changes, change{move: move})
	t.Moves = append(t.Moves, move)
	if move.Receiver == "" {
		found := t.findCustody(move)
		found.movements = append(found.movements, move)
		return
	}
	t.custodies = append(t.custodies, &custody{arrival: move, start: t.getLastCustody().start})
	t.settleStarts()
}

// settleStarts moves each start towards its claimed time, and never past a neighbour.
func (t *Timeline) settleStarts() {
	for range t.custodies {
		for index, current := range t.custodies {
			current.start = current.arrival.Time
			if index > 0 && current.start.Before(t.custodies[index-1].start) {
				current.start = t.custodies[index-1].start
			}
			if index+1 < len(t.custodies) && current.start.After(t.custodies[index+1].start) {
				current.start = t.custodies[index+1].start
			}
		}
	}
}

// CanCorrectTransfer reports whether the specification determines the result of a new time for a transfer. It does
// not rank two transfers that both claim a time beyond the other.
func (t *Timeline) CanCorrectTransfer() bool { return !t.hasLimitedTime() }

// JudgeEdit returns the verdict on the retraction of move if newTime is zero, and else on the correction of its time.
func (t *Timeline) JudgeEdit(move *Move, newTime time.Time) Verdict {
	last := t.getLastCustody()
	switch isPresent := slices.Contains(last.movements, move); {
	case move.IsWithdrawn:
		return MayDoEither
	case move.Receiver != "":
		return MustCommit
	case isPresent && t.IsOnHold && t.restoresDeparture(move, newTime):
		return MustReject
	case t.IsOnHold || (isPresent && !newTime.IsZero() && newTime.Before(last.arrival.Time)):
		return MayDoEither
	}
	return MustCommit
}

func (t *Timeline) restoresDeparture(move *Move, newTime time.Time) bool {
	original, now := *move, time.Now()
	_, before := t.FindCustody(now)
	move.Time, move.IsWithdrawn = newTime, newTime.IsZero()
	_, after := t.FindCustody(now)
	*move = original
	return after != before && after.isDeparture()
}

// EditMove applies a committed retraction of move if newTime is zero, and else a correction of its time.
func (t *Timeline) EditMove(move *Move, newTime time.Time) {
	if newTime.IsZero() {
		move.IsWithdrawn = true
		return
	}
	move.Time, move.disclosures = newTime, nil
	t.Moves = append(slices.DeleteFunc(t.Moves, func(other *Move) bool { return other == move }), move)
	t.changes = append(t.changes, change{move: move})
	t.settleStarts()
}

// JudgeReversal returns the verdict on the reversal of the last arrival, which is a transfer.
func (t *Timeline) JudgeReversal() Verdict {
	if t.IsOnHold {
		return MustReject
	}
	return MustCommit
}

// Reverse applies a committed reversal.
func (t *Timeline) Reverse() {
	last := t.getLastCustody()
	for _, move := range append(last.movements, last.arrival) {
		move.IsWithdrawn = true
	}
	t.custodies = t.custodies[:len(t.custodies)-1]
	t.settleStarts()
}

// Annul applies an annulment.
func (t *Timeline) Annul() {
	for len(t.custodies) > 0 {
		t.Reverse()
	}
}

// FindCustody returns the holder and its latest move at eventTime. Both are zero if there was no holder.
func (t *Timeline) FindCustody(eventTime time.Time) (holder string, latest *Move) {
	for _, current := range slices.Backward(t.custodies) {
		if current.start.After(eventTime) {
			continue
		}
		latest = current.arrival
		for _, movement := range current.movements {
			isLater := latest == current.arrival || movement.Time.After(latest.Time)
			if !movement.IsWithdrawn && !movement.Time.After(eventTime) && isLater {
				latest = movement
			}
		}
		return current.arrival.Receiver, latest
	}
	return "", nil
}
