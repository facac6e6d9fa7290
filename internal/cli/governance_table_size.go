package cli

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
)

// reservedTableBytes of the participant table take no new participant. A new voter is a participant until
// it has caught up, and a demotion, a removal and a rotation of a CA enlarge the table too.
const reservedTableBytes = 128 << 10

// checkParticipantTableSize refuses a change, which leads from current to next, if its rows do not fit.
func checkParticipantTableSize(change *governance.Change, current, next *consortium.Config) error {
	byteCount, limit := len(next.Participants.Encode()), current.GetMaxParticipantTableBytes()
	if len(change.AddParticipants) > 0 {
		limit -= reservedTableBytes
	}
	if len(change.AddParticipants)+len(change.Demote)+len(change.Update) == 0 {
		limit = current.GetParticipantTableLimit()
	}
	if len(change.Add) > 0 && current.HasRuleVersion(consortium.RuleVersion4) {
		admission := governance.Change{AddParticipants: change.Add}
		admission.RowVersions = admission.GetRowVersions(current)
		admitted, err := admission.BuildConfig(current)
		if err != nil {
			return err
		}
		byteCount = max(byteCount, len(admitted.Participants.Encode()))
	}
	if byteCount <= limit {
		return nil
	}
	return fmt.Errorf(`the participant table is full: this change needs %d bytes, limit is %d; "promote" frees a `+
		`participant's row, and "update-company" with fewer addresses or CAs shrinks it, but a removal frees nothing`,
		byteCount, limit)
}
