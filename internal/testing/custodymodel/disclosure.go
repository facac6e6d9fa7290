package custodymodel

import "slices"

// change is an entry that lists move in the feed of recipient, or in every feed if that is empty.
type change struct {
	move      *Move
	recipient string
}

// NewRemark returns the remark that sender commits now, after its automatic disclosure.
func (t *Timeline) NewRemark(sender string) *Move {
	arrival := t.GetLastArrival()
	remark, recipient := &Move{Sender: sender}, arrival.Receiver
	if sender == recipient {
		recipient = arrival.GetGiver()
	}
	t.Disclose(remark, sender, recipient)
	return remark
}

// JudgeDisclosure returns the verdict on a disclosure of move, within the allowance of discloser.
// Every correction of move has details.
func (t *Timeline) JudgeDisclosure(move *Move, discloser, recipient string) Verdict {
	if move.IsPublic || discloser == recipient || !move.IsReadableBy(discloser) ||
		slices.Contains(move.disclosures, [2]string{discloser, recipient}) {
		return MustReject
	}
	return MustCommit
}

// Disclose applies a committed disclosure. Its recipient reads the earlier and the later corrections of move too.
func (t *Timeline) Disclose(move *Move, discloser, recipient string) {
	move.disclosures = append(move.disclosures, [2]string{discloser, recipient})
	if !move.IsReadableBy(recipient) {
		move.Readers = append(move.Readers, recipient)
		t.changes = append(t.changes, change{move, recipient})
	}
}

// ListFeed returns the events that company reads, in the order of their last change or disclosure.
func (t *Timeline) ListFeed(company string) (moves []*Move) {
	for _, next := range t.changes {
		move := next.move
		if (next.recipient == "" || next.recipient == company) && move.EventType != "" && !move.IsWithdrawn &&
			move.IsReadableBy(company) {
			moves = append(slices.DeleteFunc(moves, func(other *Move) bool { return other == move }), move)
		}
	}
	return moves
}
