package preparation

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A request that waits for long enters the company log unprepared, as a replica.DeferredRequest, before it is answered
// as pending. Every other node adopts it: that node reports it, and holds back later requests for its containers. The
// node that received it and the leader both prepare it, and the log admits the first result.

const (
	// maxDeferralDelay is the longest wait of a request before it is deferred.
	maxDeferralDelay = time.Second
	// pollInterval separates the checks for due deferrals, and those of an adopted request's state.
	pollInterval = 100 * time.Millisecond
	// resendInterval separates the checks for a lost record, and for a deferred request that has no turn.
	resendInterval = time.Second
	// maxDeferralWait replaces a shorter timeout of a waiting request whose deferral is not in the log yet.
	maxDeferralWait = 5 * time.Second

	unloggedReason = "the request is not in the company's log yet, so a failure of this node can drop it; " +
		"repeat it under its id"
)

// deferral says whether a backgroundRequest can be in the company log. If so, another node may submit it.
type deferral struct {
	mutex sync.Mutex
	// isSent is set before a record leaves the node, or once it is in the log. It is written under the mutex, but the
	// apply goroutine reads it without.
	isSent atomic.Bool
	// isClosed is set once no record may leave.
	isClosed bool
	// checkTime is when the log is next checked for the request. Only RunReplication changes it and isChecked.
	checkTime time.Time
	isChecked bool
}

func (d *deferral) hasBeenSent() bool { return d.isSent.Load() }

// closeUnlessSent prevents the deferral, and reports whether that was still possible.
func (d *deferral) closeUnlessSent() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = d.isClosed || !d.hasBeenSent()
	return !d.hasBeenSent()
}

// adoption is the progress of adoptRequests.
type adoption struct {
	mutex sync.Mutex
	// lastNumber is the Progress.DeferralCount that the turns include.
	lastNumber atomic.Uint64
}

// RunReplication defers the requests that wait, and adopts those in the company log, until Lifetime ends.
func (p *Preparer) RunReplication() {
	var scanTime time.Time
	for timing.WaitForTick(p.Lifetime, pollInterval) {
		if p.Service.CheckAvailable() != nil {
			continue
		}
		now := time.Now()
		for _, r := range p.queue.listDueRequests(now) {
			if !p.deferRequest(r, now) {
				break // A later request must not overtake r.
			}
		}
		// The submission of a request that has left its turn can be lost.
		if now.Sub(scanTime) >= resendInterval {
			scanTime = now
			p.adoptRequests(0)
		}
	}
}

// findState returns the zero state if id is unknown.
func (p *Preparer) findState(id string) (state replica.RequestState, err error) {
	err = p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) error {
		state, _ = query.FindRequestOrDeferral(replica.NewRequestKey(id))
		return nil
	})
	return state, err
}

// deferRequest sends r to the log unless that knows its id. It returns false after a transient failure, and until the
// limitCheck of r is done.
func (p *Preparer) deferRequest(r *backgroundRequest, now time.Time) bool {
	if r.limitCheck != nil && !r.limitCheck.isDone.Load() {
		return false
	}
	state, err := p.findState(r.request.ID)
	d := &r.deferral
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil && state.Phase == 0 && !d.isClosed {
		wasSent := d.isSent.Swap(true)
		err = p.Service.DeferRequest(r.request)
		d.isSent.Store(wasSent || err == nil)
	}
	if state.Phase == replica.PhaseDeferred && !d.isClosed {
		d.isSent.Store(true)
	}
	if err != nil && !errors.Is(err, service.ErrInvalid) {
		return false
	}
	d.checkTime, d.isChecked = now.Add(resendInterval), true
	return true
}

// discardRequest replaces the deferred request r with its refusal, and reports whether the node has seen that.
func (p *Preparer) discardRequest(r *backgroundRequest, cause error) bool {
	r.deferral.mutex.Lock()
	r.deferral.isClosed = true
	r.deferral.mutex.Unlock()
	for digest := r.request.ComputeDigest(); ; {
		_ = p.Service.DiscardDeferredRequest(r.request, cause) // The loop sends it again.
		if !timing.Sleep(p.Lifetime, pollInterval) {
			return false
		}
		state, err := p.findState(r.request.ID)
		if err == nil && (state.Phase != replica.PhaseDeferred || state.Digest != digest) {
			return true
		}
	}
}

// adoptNewRequests makes the turns include every deferred request that the node has applied.
func (p *Preparer) adoptNewRequests() {
	if lastNumber := p.adoption.lastNumber.Load(); p.Service.GetProgress().DeferralCount != lastNumber {
		p.adoptRequests(lastNumber)
	}
}

// adoptRequests gives a turn to each deferred request that has none, and a Number above afterNumber.
func (p *Preparer) adoptRequests(afterNumber uint64) {
	var adopted []*turn
	defer func() { p.routeTurns(adopted) }() // That can submit a repetition, and so needs the mutex.
	p.adoption.mutex.Lock()
	defer p.adoption.mutex.Unlock()
	var listed []*replica.DeferredRequest
	lastNumber := p.Service.GetProgress().DeferralCount
	if lastNumber == 0 || p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) error {
		listed = query.ListDeferredRequests(afterNumber)
		return nil
	}) != nil {
		return
	}
	for _, logged := range listed {
		if id := logged.Key.GetID(); !p.IsPreparing(id) {
			adopted = append(adopted, p.adoptRequest(service.Request{
				ID: id, Credential: logged.Credential, Transactions: logged.ListTransactions(),
				HasLinkedWrites: logged.HasLinkedWrites,
			}))
		}
	}
	p.adoption.lastNumber.Store(lastNumber)
}

func (p *Preparer) adoptRequest(request service.Request) *turn {
	r := &backgroundRequest{
		request: request, items: listItems(request.Transactions), arrivalTime: time.Now(), isAdopted: true,
		responder: &responder{deferral: deferral{isClosed: true}},
	}
	r.deferral.isSent.Store(true)
	r.requirements = p.findRequirements(r.items, r.arrivalTime)
	r.isAnswered.Store(true)
	return p.queue.enterAdopted(r)
}
