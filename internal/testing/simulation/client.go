package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// privateMarker is in every private key, private value and request id.
	privateMarker = "confidential"
	// uniqueMarker precedes a number that only one transaction has.
	uniqueMarker  = "transaction-"
	retryInterval = 300 * time.Millisecond
	callTimeout   = 10 * time.Second
)

// clients holds the requests of all companies.
type clients struct {
	// idCount numbers request ids and transactions.
	idCount int
	// unansweredCount is the number of promised results that are missing.
	unansweredCount int
	refusedRequests []*request
}

// request is one request id, which its client retries until a node answers.
type request struct {
	service.Request
	company    *company
	scope      contract.Scope
	isAnswered bool
	// mayBeRefused is set by planRefusal.
	mayBeRefused bool
	// refusalIndex is a log index by which its final refusal was applied, or 0 before.
	refusalIndex uint64
}

// pendingRead is a linearizable read.
type pendingRead struct {
	sequence uint64
	// minimumIndex is the highest log index that any node had applied at its start.
	minimumIndex uint64
}

func (w *world) newRequestID() string {
	w.idCount++
	return fmt.Sprintf("%s-request-%d;", privateMarker, w.idCount)
}

func (w *world) newTransaction(
	contractName string, operation interface{ Encode() ([]byte, error) },
) ledger.Transaction {
	payload, err := operation.Encode()
	w.requireSuccess(err, "encode an operation")
	return ledger.Transaction{Contract: contractName, Payload: payload}
}

// newPut returns a private transaction that differs from all others.
func (w *world) newPut() ledger.Transaction {
	w.idCount++
	// A padded value makes the leader compress its log entry into frames.
	const paddedPutInterval, paddingBytes = 32, 13 << 10
	var padding []byte
	if w.idCount%paddedPutInterval == 0 {
		padding = make([]byte, paddingBytes)
	}
	return w.newTransaction(records.Name, records.Operation{Writes: []records.Write{{
		Key:   fmt.Sprintf("%s-key-%d", privateMarker, w.random.IntN(4)),
		Value: fmt.Append(padding, privateMarker, uniqueMarker, w.idCount),
	}}})
}

// newCustodyTransaction numbers operation in its remark. A revocation has none.
func (w *world) newCustodyTransaction(operation custody.Operation) ledger.Transaction {
	w.idCount++
	if operation.Container != "" {
		operation.Event.Remark = fmt.Sprint(uniqueMarker, w.idCount)
	}
	return w.newTransaction(custody.Name, operation)
}

func formatContainer(index int) string {
	number := fmt.Sprintf("SIMU%06d", index)
	return number + string(custody.ComputeCheckDigit(number))
}

// newRegistration returns a shared transaction that commits.
func (w *world) newRegistration() ledger.Transaction {
	return w.newCustodyTransaction(custody.Operation{
		Kind: custody.KindRegister, Container: formatContainer(containerCount + w.idCount),
	})
}

// newControlTransaction returns a transaction of a control contract that differs from all others, and is rejected.
func (w *world) newControlTransaction() ledger.Transaction {
	w.idCount++
	return ledger.Transaction{Contract: governance.Name, Payload: fmt.Append(nil, uniqueMarker, w.idCount)}
}

// newRequest returns a request that is not yet sent.
func (w *world) newRequest(company *company, transactions ...ledger.Transaction) *request {
	created := &request{
		Request: service.Request{ID: w.newRequestID(), Transactions: transactions},
		company: company, scope: w.contracts[transactions[0].Contract].Scope(),
	}
	if w.isResultPromised(created) {
		w.unansweredCount++
	}
	return created
}

func (w *world) isResultPromised(sent *request) bool {
	return !sent.company.isFaulty && (sent.scope == contract.Private || sent.company.name != w.leavingName)
}

// submitRequest sends a new request to random nodes until one answers.
func (w *world) submitRequest(company *company, transactions ...ledger.Transaction) *request {
	submitted := w.newRequest(company, transactions...)
	w.retryRequest(submitted)
	return submitted
}

func (w *world) retryRequest(retried *request) {
	if !retried.isAnswered {
		drawItem(w, retried.company.nodes).submitRequest(retried)
		w.schedule(retryInterval, func() { w.retryRequest(retried) })
	}
}

// submitDeferredRequest is submitRequest for a shared request that first waits in the company log. The deferral and
// the discard of some requests race with the attempts, which stand for its prepared form.
func (w *world) submitDeferredRequest(company *company, transactions ...ledger.Transaction) *request {
	submitted := w.newRequest(company, transactions...)
	sends := []func(*service.Service, service.Request) error{
		(*service.Service).DeferRequest,
		func(s *service.Service, request service.Request) error {
			return s.DiscardDeferredRequest(request, service.ErrUnavailable)
		},
	}
	sends[1] = drawItem(w, sends)
	for index, send := range sends {
		w.schedule(time.Duration(index)*w.drawDuration(0, 2*retryInterval), func() {
			if p := drawItem(w, company.nodes).process; p != nil {
				p.schedule(meshLatency, func() { _ = send(p.service, submitted.Request) }) // A refusal equals a loss.
			}
		})
	}
	w.schedule(w.drawDuration(0, retryInterval), func() { w.retryRequest(submitted) })
	return submitted
}

// countDeferredRequests returns the number of requests that wait in the company log.
func (p *process) countDeferredRequests() (requestCount int) {
	p.world.requireSuccess(p.replica.Query(context.Background(), func(query *replica.Query) error {
		requestCount = len(query.ListDeferredRequests(0))
		return nil
	}), "list the deferred requests of "+p.name)
	return requestCount
}

// submitRequest passes a request to the node, which refuses it unless it is available.
func (n *node) submitRequest(submitted *request) {
	p := n.process
	if p == nil {
		return
	}
	p.schedule(meshLatency, func() {
		// The client retries after a refusal.
		_ = p.service.Submit(submitted.Request, callTimeout, p.newResponder(submitted))
	})
}

func (p *process) newResponder(submitted *request) func(service.Response, error) {
	return func(response service.Response, err error) {
		if submitted.mayBeRefused && errors.Is(err, service.ErrInvalid) {
			submitted.refusalIndex = cmp.Or(submitted.refusalIndex, p.service.GetProgress().AppliedIndex)
			p.world.handleRefusal(submitted)
			return
		}
		p.world.requireSuccess(err, "P9: answer of "+p.name)
		if !response.IsPending {
			p.handleAcknowledgement(submitted, response)
		}
	}
}

func (p *process) handleAcknowledgement(acknowledged *request, response service.Response) {
	if w := p.world; !p.company.isFaulty {
		w.checkAcknowledgement(p, acknowledged, response)
		if !acknowledged.isAnswered && w.isResultPromised(acknowledged) {
			w.unansweredCount--
			w.statistics.RequestCount++
		}
	}
	acknowledged.isAnswered = true
}

// startRead starts a linearizable read, unless the node is down.
func (n *node) startRead() {
	if p := n.process; p != nil {
		minimumIndex := n.company.history.appliedIndex
		p.schedule(meshLatency, func() {
			p.reads = append(p.reads, pendingRead{sequence: p.log.RequestReadIndex(), minimumIndex: minimumIndex})
		})
	}
}

func (p *process) answerReads() {
	sequence, index := p.log.GetReadIndex()
	for len(p.reads) > 0 && p.reads[0].sequence <= sequence && p.progress.AppliedIndex >= index {
		if minimumIndex := p.reads[0].minimumIndex; p.progress.AppliedIndex < minimumIndex {
			p.world.fail("%s serves a linearizable read at log index %d, expected at least %d", p.name, p.progress.AppliedIndex,
				minimumIndex)
		}
		p.reads = p.reads[1:]
	}
}
