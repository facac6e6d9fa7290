package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
)

const (
	// exemptHeaderBytes of each call are not charged, so that large headers cannot keep ordinary calls out.
	exemptHeaderBytes = 2 << 10
	// CancelledWriteWeight is the amount of a cancelled call in AbandonedWrites, because it keeps a goroutine.
	CancelledWriteWeight = 4
)

// Policy counts what the clients of one node hold. It is safe for concurrent use.
type Policy struct {
	Memory     MemoryBudget
	Processors Processors

	Calls, AbandonedWrites, Watches Counter

	reads, scans, headerBytes, idleCalls, reservedCalls Counter
	// credentialIdleCalls holds a *Counter for the name of each credential that has made a call.
	credentialIdleCalls sync.Map
}

// NewPolicy returns a Policy without usage.
func NewPolicy() *Policy { return &Policy{Memory: newMemoryBudget(), Processors: newProcessors()} }

// Ticket is the admission of one authenticated call. The caller sets the exported fields.
type Ticket struct {
	Credential        string
	IsAdmin, IsStream bool
	HeaderBytes       int

	policy     *Policy
	isReserved bool
	// credentialIdleCalls is set while the call is idle.
	credentialIdleCalls atomic.Pointer[Counter]
}

// AdmitCall counts ticket as an idle call until its Release, or refuses it. connectionRefusal is nil unless the call
// would exceed a limit of connections. An administrator's call that exceeds a limit of the node takes the reserve.
func (p *Policy) AdmitCall(ticket *Ticket, connectionRefusal error) error {
	stored, found := p.credentialIdleCalls.Load(ticket.Credential)
	if !found {
		stored, _ = p.credentialIdleCalls.LoadOrStore(ticket.Credential, new(Counter))
	}
	credentialIdleCalls := stored.(*Counter)
	ticket.policy = p
	ticket.credentialIdleCalls.Store(credentialIdleCalls)
	nodeLimit, credentialLimit := IdleCalls, CredentialIdleCalls
	if ticket.IsStream {
		nodeLimit, credentialLimit = Streams, CredentialStreams
	}
	err := cmp.Or(Calls.CheckUsage(p.Calls.AddUsage(1)), nodeLimit.CheckUsage(p.idleCalls.AddUsage(1)), connectionRefusal)
	if ticket.isReserved = err != nil && ticket.IsAdmin; ticket.isReserved {
		err = ReservedCalls.CheckUsage(p.reservedCalls.AddUsage(1))
	}
	err = cmp.Or(credentialLimit.CheckUsage(credentialIdleCalls.AddUsage(1)), err)
	if ticket.HeaderBytes > exemptHeaderBytes {
		err = cmp.Or(err, HeaderMemory.CheckUsage(p.headerBytes.AddUsage(ticket.HeaderBytes-exemptHeaderBytes)))
	}
	if err != nil {
		ticket.Release()
	}
	return err
}

// IsIdle reports whether the call waits for its client.
func (t *Ticket) IsIdle() bool { return t.credentialIdleCalls.Load() != nil }

// IsReserved reports whether the call is in the administrators' reserve.
func (t *Ticket) IsReserved() bool { return t.isReserved }

// MarkBusy reports that the call's only request has arrived. It may run concurrently with Release.
func (t *Ticket) MarkBusy() {
	if credentialIdleCalls := t.credentialIdleCalls.Swap(nil); credentialIdleCalls != nil {
		credentialIdleCalls.AddUsage(-1)
		t.policy.idleCalls.AddUsage(-1)
	}
}

// Release ends an admitted call.
func (t *Ticket) Release() {
	t.MarkBusy()
	t.policy.Calls.AddUsage(-1)
	t.policy.headerBytes.AddUsage(min(0, exemptHeaderBytes-t.HeaderBytes))
	if t.isReserved {
		t.policy.reservedCalls.AddUsage(-1)
	}
}

// AdmitReads counts readCount reads until release. isPrivate means that they never wait for other companies.
func (p *Policy) AdmitReads(readCount int, isPrivate bool) (release func(), err error) {
	if isPrivate {
		return p.reads.AcquireUsage(readCount, PrivateReads)
	}
	return p.reads.AcquireUsage(readCount, SharedReads)
}

// AdmitScan is AdmitReads for a read of a page or a receipt.
func (p *Policy) AdmitScan(isPrivate bool) (release func(), err error) {
	if isPrivate {
		return p.scans.AcquireUsage(1, PrivateScans)
	}
	return p.scans.AcquireUsage(1, SharedScans)
}
