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

	reads, scans, headerBytes, idleCalls, reservedCalls, smallCredentialCalls Counter
	// credentials holds a *credentialUsage for the name of each credential that has made a call.
	credentials sync.Map
}

// NewPolicy returns a Policy without usage.
func NewPolicy() *Policy { return &Policy{Memory: newMemoryBudget(), Processors: newProcessors()} }

// Ticket is the admission of one authenticated call. The caller sets the exported fields.
type Ticket struct {
	Credential        string
	IsAdmin, IsStream bool
	HeaderBytes       int

	policy *Policy
	usage  *credentialUsage
	// reserve is nil for an ordinary call.
	reserve *Counter
	// callCount is the number of the credential's calls at the admission, including this one.
	callCount int
	isIdle    atomic.Bool
}

// credentialUsage counts the calls of one credential.
type credentialUsage struct{ calls, idleCalls Counter }

// AdmitCall counts ticket as an idle call until its Release, or refuses it. connectionRefusal is nil unless the call
// would exceed a limit of connections. A call that exceeds a limit of the node takes a reserve if it is an
// administrator's, or if its credential has few calls, so that no few credentials can exclude all others.
func (p *Policy) AdmitCall(ticket *Ticket, connectionRefusal error) error {
	stored, found := p.credentials.Load(ticket.Credential)
	if !found {
		stored, _ = p.credentials.LoadOrStore(ticket.Credential, new(credentialUsage))
	}
	usage := stored.(*credentialUsage)
	ticket.policy, ticket.usage = p, usage
	ticket.isIdle.Store(true)
	ticket.callCount = usage.calls.AddUsage(1)
	nodeLimit, credentialLimit := IdleCalls, CredentialIdleCalls
	if ticket.IsStream {
		nodeLimit, credentialLimit = Streams, CredentialStreams
	}
	err := cmp.Or(Calls.CheckUsage(p.Calls.AddUsage(1)), nodeLimit.CheckUsage(p.idleCalls.AddUsage(1)), connectionRefusal)
	ticket.reserve = nil
	if err != nil && ticket.IsAdmin {
		err = ticket.takeReserve(&p.reservedCalls, ReservedCalls)
	}
	if err != nil && ticket.callCount <= SmallCredentialCalls.Max {
		err = ticket.takeReserve(&p.smallCredentialCalls, ticket.getReserveLimit(SmallCredentialReserve, 0))
	}
	err = cmp.Or(credentialLimit.CheckUsage(usage.idleCalls.AddUsage(1)), err)
	if ticket.HeaderBytes > exemptHeaderBytes {
		err = cmp.Or(err, HeaderMemory.CheckUsage(p.headerBytes.AddUsage(ticket.HeaderBytes-exemptHeaderBytes)))
	}
	if err != nil {
		ticket.Release()
	}
	return err
}

// takeReserve counts the call in reserve until Release, unless that would exceed limit.
func (t *Ticket) takeReserve(reserve *Counter, limit Limit) error {
	_, err := reserve.AcquireUsage(1, limit)
	if err == nil {
		t.reserve = reserve
	}
	return err
}

// IsAmongFirstCalls reports whether the credential was within FirstCalls at the admission.
func (t *Ticket) IsAmongFirstCalls() bool { return t.callCount <= FirstCalls.Max }

// getReserveLimit returns the call's part of limit, whose reserve starts at ordinaryMax.
func (t *Ticket) getReserveLimit(limit Limit, ordinaryMax int) Limit {
	if !t.IsAmongFirstCalls() {
		limit.Max = (ordinaryMax + limit.Max) / 2
	}
	return limit
}

// IsIdle reports whether the call waits for its client.
func (t *Ticket) IsIdle() bool { return t.isIdle.Load() }

// IsReserved reports whether the call is in a reserve.
func (t *Ticket) IsReserved() bool { return t.reserve != nil }

// MarkBusy reports that the call's only request has arrived. It may run concurrently with Release.
func (t *Ticket) MarkBusy() {
	if t.isIdle.Swap(false) {
		t.usage.idleCalls.AddUsage(-1)
		t.policy.idleCalls.AddUsage(-1)
	}
}

// Release ends an admitted call.
func (t *Ticket) Release() {
	t.MarkBusy()
	t.usage.calls.AddUsage(-1)
	t.policy.Calls.AddUsage(-1)
	t.policy.headerBytes.AddUsage(min(0, exemptHeaderBytes-t.HeaderBytes))
	if t.reserve != nil {
		t.reserve.AddUsage(-1)
	}
}

// AdmitWatch counts the call of ticket as a watch until release.
func (p *Policy) AdmitWatch(ticket *Ticket) (release func(), err error) {
	if ticket.callCount <= SmallCredentialCalls.Max {
		return p.Watches.AcquireUsage(1, ticket.getReserveLimit(SmallCredentialWatches, Watches.Max))
	}
	return p.Watches.AcquireUsage(1, Watches)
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
