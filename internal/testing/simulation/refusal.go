package simulation

import (
	"errors"
	"time"

	"github.com/nerova-freight/ledger/internal/company/service"
)

// planRefusal lets a final refusal on a random node race with the attempts of raced.
func (w *world) planRefusal(raced *request) {
	raced.mayBeRefused = true
	repeated := raced.Request
	repeated.NeedsFinalRefusal = true
	w.schedule(w.drawDuration(0, drawItem(w, []time.Duration{0, meshLatency, retryInterval})), func() {
		if p := drawItem(w, raced.company.nodes).process; p != nil {
			respond := func(response service.Response, err error) {
				// AnswerRefused passes on the admission errors that Submit returns.
				if !errors.Is(err, service.ErrUnavailable) && !errors.Is(err, service.ErrOverloaded) {
					p.newResponder(raced)(response, err)
				}
			}
			p.schedule(0, func() { p.service.AnswerRefused(repeated, service.ErrInvalid, callTimeout, respond) })
		}
	})
}

func (w *world) handleRefusal(refused *request) {
	if !refused.isAnswered && w.isResultPromised(refused) {
		w.unansweredCount--
		w.statistics.RefusalCount++
	}
	refused.isAnswered = true
	w.refusedRequests = append(w.refusedRequests, refused)
}

// checkRefusals requires that no request has run before or after its final refusal.
func (w *world) checkRefusals() {
	for _, refused := range w.refusedRequests {
		for _, chain := range []*chainHistory{&w.shared, &refused.company.history.private} {
			if index, hasRun := chain.indexes[string(refused.Transactions[0].Payload)]; hasRun {
				w.fail("P9: a request with a final refusal has run at index %d", index)
			}
		}
	}
}
