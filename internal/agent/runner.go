package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/network/link"
)

const statusInterval = 50 * time.Millisecond

// RunnerOptions connects a Core to its node. The functions are called on the
// goroutine of Run, and must not block.
type RunnerOptions struct {
	Options
	// Propose appends record to the company log after all earlier ones. It may lose it.
	Propose func(record []byte)
	// HandleCertified takes each Output.CertifiedSize.
	HandleCertified func(sharedSize uint64)
	// Send sends frame to the agent of company. It may lose it.
	Send func(company string, class link.Class, frame []byte)
	// SetBatchInterval takes each new value of Output.BatchInterval.
	SetBatchInterval func(interval time.Duration)
	// SetMembers names the companies to connect to, at the start of each epoch.
	SetMembers func(members []consortium.Member)
	// SetRelays takes each Output.Relays.
	SetRelays func(voters []string)
	// SubmitEvidence submits evidence as a shared transaction.
	SubmitEvidence func(evidence consortium.Evidence)
	Chain          Chain
}

// input is an event or a call of the Core.
type input struct {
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
	status  atomic.Pointer[Status]
	// otherCount is the number of other members, and batchInterval the last Output.BatchInterval.
	otherCount    int
	batchInterval time.Duration

	mutex sync.Mutex
	// drained is signalled when frames are taken and when Run ends.
	drained sync.Cond
	inputs  []input
	// inboxes only grows.
	inboxes   []*inbox
	isStopped bool
}

// NewRunner returns a Runner.
func NewRunner(options RunnerOptions) *Runner {
	r := &Runner{
		options: options, core: NewCore(options.Options), start: time.Now(),
		wakeup: make(chan struct{}, 1), batchInterval: -1,
	}
	r.drained.L = &r.mutex
	r.publishStatus()
	return r
}

// GetStatus returns a recent status.
func (r *Runner) GetStatus() Status { return *r.status.Load() }

func (r *Runner) publishStatus() {
	status := r.core.GetStatus()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range status.Companies {
		company := &status.Companies[index]
		queue := r.getInboxLocked(company.Name)
		company.ProcessingTime, company.IsThrottled = queue.processingTime, r.core.now < queue.throttledUntil
	}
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
func (r *Runner) HandleConnect(company string) { r.setConnected(company, true) }

// HandleDisconnect reports that company has no connection.
func (r *Runner) HandleDisconnect(company string) { r.setConnected(company, false) }

func (r *Runner) setConnected(company string, isConnected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.getInboxLocked(company)
	queue.discardFrames()
	queue.pendingChangeCount++
	r.drained.Broadcast()
	r.enqueueLocked(input{call: func(now time.Duration) {
		r.core.SetConnected(now, company, isConnected)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		queue.pendingChangeCount--
	}})
}

// HandleMessage takes a frame of company. It blocks while that company's earlier
// frames of class wait, until Run ends at the latest.
func (r *Runner) HandleMessage(company string, class link.Class, frame []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.getInboxLocked(company)
	for queue.isFull(class) && !r.isStopped {
		r.drained.Wait()
	}
	if r.isStopped {
		return
	}
	if queue.isEmpty() {
		r.requestWakeup()
	}
	queue.addFrame(class, frame)
}

func (r *Runner) getInboxLocked(company string) *inbox {
	for _, queue := range r.inboxes {
		if queue.company == company {
			return queue
		}
	}
	r.inboxes = append(r.inboxes, &inbox{company: company})
	return r.inboxes[len(r.inboxes)-1]
}

func (r *Runner) enqueueCall(call func(now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.enqueueLocked(input{call: call})
}

func (r *Runner) enqueueLocked(next input) {
	if !r.isStopped {
		r.inputs = append(r.inputs, next)
		r.requestWakeup()
	}
}

func (r *Runner) requestWakeup() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// takeInputs returns the queued inputs and the inboxes that have frames. It reuses its arguments.
func (r *Runner) takeInputs(spare []input, ready []*inbox) ([]input, []*inbox) {
	clear(spare)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	inputs := r.inputs
	r.inputs = spare[:0]
	return inputs, slices.DeleteFunc(append(ready[:0], r.inboxes...), (*inbox).isEmpty)
}

// Run drives the Core until ctx ends, and then returns nil. An error means that
// the node cannot take part in the consortium. Run may be called once.
func (r *Runner) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	// Each company has its own reader, so that a read that waits for the archive delays no other company.
	queues := map[string]chan Read{}
	var readers sync.WaitGroup
	enqueueRead := func(read Read) {
		if queues[read.to] == nil {
			reads := make(chan Read, maxReadsPerPeer)
			queues[read.to] = reads
			readers.Go(func() { r.serveReads(ctx, reads) })
		}
		queues[read.to] <- read
	}
	defer func() {
		r.stop()
		cancel()
		readers.Wait()
	}()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var inputs []input
	var ready []*inbox
	var statusAt, timerAt time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.wakeup:
		case <-timer.C:
			timerAt = never
		}
		inputs, ready = r.takeInputs(inputs, ready)
		r.deliverInputs(inputs)
		resumeAt := never
		for _, queue := range ready {
			resumeAt = min(resumeAt, r.deliverFrames(queue))
		}
		now := time.Since(r.start)
		output, err := r.core.Step(now)
		if err != nil {
			return err
		}
		r.performOutput(output, enqueueRead)
		if now >= statusAt {
			statusAt = now + statusInterval
			r.publishStatus()
		}
		// An early Step is harmless, so the timer only ever moves forward by firing.
		if deadline := min(output.Deadline, resumeAt); deadline < timerAt {
			timerAt = deadline
			timer.Reset(timerAt - now)
		}
	}
}

func (r *Runner) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped, r.inputs = true, nil
	r.drained.Broadcast()
}

func (r *Runner) deliverInputs(inputs []input) {
	now := time.Since(r.start)
	for _, next := range inputs {
		if next.event != nil {
			r.core.HandleEvent(now, next.event)
		} else {
			next.call(now)
		}
	}
}

// deliverFrames passes one company's frames to the Core for a processingSlice. It returns when the next frames may
// be delivered, or never if there are none.
func (r *Runner) deliverFrames(queue *inbox) time.Duration {
	var buffer [link.ClassCount][]byte
	now := time.Since(r.start)
	for sliceEnd := now + processingSlice; now < sliceEnd && now >= queue.resumeAt; {
		frames, isEmpty := r.takeFrames(queue, buffer[:0])
		for _, frame := range frames {
			startedAt := now
			r.core.Receive(now, queue.company, frame)
			now = time.Since(r.start)
			queue.chargeFrame(now, now-startedAt, len(frame), r.otherCount)
		}
		queue.resumeAt = max(queue.resumeAt, r.core.now+r.core.GetSuspension(queue.company))
		if isEmpty {
			return never
		}
		if len(frames) == 0 {
			break
		}
	}
	return max(now, queue.resumeAt)
}

// takeFrames takes no frame while a change of the connection, which precedes it, is not delivered.
func (r *Runner) takeFrames(queue *inbox, frames [][]byte) (_ [][]byte, isEmpty bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if queue.pendingChangeCount == 0 {
		frames = queue.takeFrames(frames)
		r.drained.Broadcast()
	}
	return frames, queue.isEmpty()
}

func (r *Runner) performOutput(output Output, enqueueRead func(Read)) {
	if output.Record != nil {
		r.options.Propose(output.Record)
	}
	for _, frame := range output.Frames {
		r.options.Send(frame.To, frame.Class, frame.Data)
	}
	if output.CertifiedSize > 0 {
		r.options.HandleCertified(output.CertifiedSize)
	}
	if output.Relays != nil {
		r.options.SetRelays(output.Relays)
	}
	if output.Config != nil {
		r.otherCount = len(output.Config.Members) - 1
		r.options.SetMembers(output.Config.ListAllMembers())
	}
	if output.BatchInterval != r.batchInterval {
		r.batchInterval = output.BatchInterval
		r.options.SetBatchInterval(r.batchInterval)
	}
	for _, evidence := range output.Evidence {
		r.options.SubmitEvidence(evidence)
	}
	for _, read := range output.Reads {
		enqueueRead(read)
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
