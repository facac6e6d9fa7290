package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/network/link"
)

const (
	// maxInboxBytes limits one company's frames that wait for the Core. Beyond
	// it, and beyond inboundByteRate, that company's connection is not read.
	maxInboxBytes   = 1 << 20
	inboundByteRate = 256 << 20
	// frameOverheadBytes is what a frame counts for on top of its length. It
	// limits a company to 16,384 frames a second and 64 in the inbox.
	frameOverheadBytes = 16 << 10
	statusInterval     = 50 * time.Millisecond
	// maxQueuedReadCount is more than a Core has outstanding.
	maxQueuedReadCount = maxReadsPerPeer * consortium.MaxMemberCount
	readerCount        = 2
)

// RunnerOptions connects a Core to its node. The functions are called on the
// goroutine of Run, and must not block.
type RunnerOptions struct {
	Options
	// Propose appends record to the company log after all earlier ones. It may lose it.
	// hasVote is Output.HasVote.
	Propose func(record []byte, hasVote bool)
	// HandleCertified takes each Output.CertifiedSize.
	HandleCertified func(sharedSize uint64)
	// Send sends frame to the agent of company. It may lose it.
	Send func(company string, frame []byte)
	// SetMembers names the companies to connect to, at the start of each epoch.
	SetMembers func(members []consortium.Member)
	// SubmitEvidence submits evidence as a shared transaction.
	SubmitEvidence func(evidence consortium.Evidence)
	Chain          Chain
}

// inbox applies back-pressure to one company.
type inbox struct {
	byteCount int
	limiter   *rate.Limiter
	// resumeAt is the end of the company's suspension.
	resumeAt time.Time
}

// input is an event, a call of the Core or, with neither, a frame.
type input struct {
	from  string
	frame []byte
	call  func(now time.Duration)
	event agentlog.Event
}

// Runner drives a Core for one leadership term. Its methods are safe for
// concurrent use, and it implements transport.LinkHandler.
type Runner struct {
	options RunnerOptions
	core    *Core
	start   time.Time
	wakeup  chan struct{}
	stopped chan struct{}
	status  atomic.Pointer[Status]

	mutex sync.Mutex
	// drained is signalled when inputs are taken and when Run ends.
	drained   sync.Cond
	inputs    []input
	inboxes   map[string]*inbox
	isStopped bool
}

// NewRunner returns a Runner. GetWallTime defaults to the system clock.
func NewRunner(options RunnerOptions) *Runner {
	if options.GetWallTime == nil {
		options.GetWallTime = time.Now
	}
	r := &Runner{
		options: options, core: NewCore(options.Options), start: time.Now(),
		wakeup: make(chan struct{}, 1), stopped: make(chan struct{}), inboxes: map[string]*inbox{},
	}
	r.drained.L = &r.mutex
	r.publishStatus()
	return r
}

// GetStatus returns a recent status.
func (r *Runner) GetStatus() Status { return *r.status.Load() }

func (r *Runner) publishStatus() {
	status := r.core.GetStatus()
	r.status.Store(&status)
}

// HandleEvents takes events of the company log, in apply order. It does not
// block: the outbox and the agent's own records bound their number.
func (r *Runner) HandleEvents(events ...agentlog.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		r.enqueueLocked(input{event: event})
	}
}

// HandleConnect reports a new connection to company.
func (r *Runner) HandleConnect(company string) {
	r.enqueueCall(func(now time.Duration) { r.core.SetConnected(now, company, true) })
}

// HandleDisconnect reports that company has no connection.
func (r *Runner) HandleDisconnect(company string) {
	r.enqueueCall(func(now time.Duration) { r.core.SetConnected(now, company, false) })
}

// HandleMessage takes a frame of company. It blocks while that company is
// suspended or over its limits, until Run ends at the latest.
func (r *Runner) HandleMessage(company string, _ link.Class, frame []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.inboxes[company]
	if queue == nil {
		queue = &inbox{limiter: rate.NewLimiter(inboundByteRate, inboundByteRate/2)}
		r.inboxes[company] = queue
	}
	cost, now := len(frame)+frameOverheadBytes, time.Now()
	if delay := max(queue.limiter.ReserveN(now, min(cost, queue.limiter.Burst())).DelayFrom(now), queue.resumeAt.Sub(now)); delay > 0 {
		r.mutex.Unlock()
		select {
		case <-time.After(delay):
		case <-r.stopped:
		}
		r.mutex.Lock()
	}
	for queue.byteCount >= maxInboxBytes && !r.isStopped {
		r.drained.Wait()
	}
	queue.byteCount += cost
	r.enqueueLocked(input{from: company, frame: frame})
}

func (r *Runner) enqueueCall(call func(now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.enqueueLocked(input{call: call})
}

func (r *Runner) enqueueLocked(next input) {
	if r.isStopped {
		return
	}
	if r.inputs = append(r.inputs, next); len(r.inputs) == 1 {
		select {
		case r.wakeup <- struct{}{}:
		default:
		}
	}
}

// takeInputs returns the queued inputs, and reuses spare as the new queue.
func (r *Runner) takeInputs(spare []input) []input {
	clear(spare)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	inputs := r.inputs
	r.inputs = spare[:0]
	for company, queue := range r.inboxes {
		queue.byteCount = 0
		if remaining := r.core.GetSuspension(company); remaining > 0 {
			queue.resumeAt = r.start.Add(r.core.now + remaining)
		}
	}
	r.drained.Broadcast()
	return inputs
}

// Run drives the Core until ctx ends, and then returns nil. An error means that
// the node cannot take part in the consortium. Run may be called once.
func (r *Runner) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	reads := make(chan Read, maxQueuedReadCount)
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() { r.serveReads(ctx, reads) })
	}
	defer func() {
		r.stop()
		cancel()
		readers.Wait()
	}()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var inputs []input
	var statusAt, timerAt time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.wakeup:
		case <-timer.C:
			timerAt = never
		}
		inputs = r.takeInputs(inputs)
		r.deliverInputs(inputs)
		now := time.Since(r.start)
		output, err := r.core.Step(now)
		if err != nil {
			return err
		}
		r.performOutput(output, reads)
		if output.Record != nil {
			r.core.VerifyAhead()
		}
		if now >= statusAt {
			statusAt = now + statusInterval
			r.publishStatus()
		}
		// An early Step is harmless, so the timer only ever moves forward by firing.
		if output.Deadline < timerAt {
			timerAt = output.Deadline
			timer.Reset(timerAt - now)
		}
	}
}

func (r *Runner) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped, r.inputs = true, nil
	close(r.stopped)
	r.drained.Broadcast()
}

func (r *Runner) deliverInputs(inputs []input) {
	now := time.Since(r.start)
	for _, next := range inputs {
		switch {
		case next.event != nil:
			r.core.HandleEvent(now, next.event)
		case next.call != nil:
			next.call(now)
		default:
			r.core.Receive(now, next.from, next.frame)
		}
	}
}

func (r *Runner) performOutput(output Output, reads chan<- Read) {
	if output.Record != nil {
		r.options.Propose(output.Record, output.HasVote)
	}
	for _, frame := range output.Frames {
		r.options.Send(frame.To, frame.Data)
	}
	if output.CertifiedSize > 0 {
		r.options.HandleCertified(output.CertifiedSize)
	}
	if output.Config != nil {
		r.options.SetMembers(output.Config.Members)
	}
	for _, evidence := range output.Evidence {
		r.options.SubmitEvidence(evidence)
	}
	for _, read := range output.Reads {
		reads <- read
	}
}

func (r *Runner) serveReads(ctx context.Context, reads <-chan Read) {
	for {
		select {
		case <-ctx.Done():
			return
		case read := <-reads:
			result, err := ServeRead(ctx, r.options.Chain, read)
			if err != nil && ctx.Err() == nil {
				r.core.options.Logger.Warn("cannot serve another company", "error", err)
			}
			r.enqueueCall(func(now time.Duration) { r.core.CompleteRead(now, result) })
		}
	}
}
