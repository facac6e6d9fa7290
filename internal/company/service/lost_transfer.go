package service

import "github.com/nerova-freight/ledger/ledger"

// CodeLostInRecovery is the outcome of a transfer that an offline recovery has abandoned after its linked writes had
// run. It has no entry.
const CodeLostInRecovery = "lost_in_recovery"

var lostTransferOutcome = ledger.Outcome{
	Code: CodeLostInRecovery,
	Reason: "an offline recovery has lost this transfer, but not the writes that follow it; " +
		"send it again alone, under a new id",
}

// IsTransferLost reports whether the first outcome has CodeLostInRecovery. First is then not its position.
func (r *Response) IsTransferLost() bool {
	return r.LinkedCount > 0 && r.Outcomes[0].Code == CodeLostInRecovery
}
