package lane

import (
	"strings"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

// maxReasonBytes keeps the reasons of the largest request within a response, even if each byte is invalid UTF-8.
const maxReasonBytes = 2 << 10

// OutcomeList collects the outcomes that answer a request. It keeps no part of an entry that an answer omits.
type OutcomeList struct {
	Outcomes []ledger.Outcome
	// outputs is the array that the outcomes share.
	outputs []byte
}

// Add appends a copy of the outcome of entry, without the values of incremented records and the end of a long reason.
func (l *OutcomeList) Add(entry *ledger.Entry) {
	outcome, start := entry.Outcome, len(l.outputs)
	if entry.Transaction.Contract == records.Name {
		l.outputs = records.AppendOutputWithoutValues(l.outputs, outcome.Output)
	} else {
		l.outputs = append(l.outputs, outcome.Output...)
	}
	outcome.Output = l.outputs[start:len(l.outputs):len(l.outputs)]
	if len(outcome.Reason) > maxReasonBytes {
		outcome.Reason = strings.ToValidUTF8(outcome.Reason[:maxReasonBytes], "") + "..."
	}
	l.Outcomes = append(l.Outcomes, outcome)
}
