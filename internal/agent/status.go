package agent

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Status describes the consortium as one agent sees it. It holds no private data.
type Status struct {
	// IsReady is false, and only StallCause is set, until the barrier is applied.
	IsReady bool
	// IsVoting is false if the company is not a member or lacks the epoch's key.
	IsVoting bool
	// IsFrozen is the argument of Core.SetFrozen, once that is committed and no decided slot waits to be applied.
	IsFrozen bool
	// ExcludedVoters holds the members that the committed freeze assumes not to sign a plan.
	ExcludedVoters  []string
	Epoch           uint64
	View            uint64
	Proposer        string
	IsViewActive    bool
	ViewChangeCount uint64
	AppliedSlot     uint64
	// ReportedEpoch is the highest epoch that more than f other members claim to have reached, or 0.
	ReportedEpoch uint64
	// IdleAt, unless 0, is a time on the Core's clock before which no block after AppliedSlot can be dated.
	IdleAt time.Duration
	// ClockOrigin is the date of the Core's time 0 by the voters' median clock, or by a participant's own. n - f voters
	// have read their clocks for it after ClockCheckedAt, which is 0 for a participant.
	ClockOrigin    time.Time
	ClockCheckedAt time.Duration
	// HasRefusedFutureBlock reports that a block for a slot after AppliedSlot was too far ahead of the clock.
	HasRefusedFutureBlock bool
	// CertifiedSlot is that of the highest known certificate, applied or not.
	CertifiedSlot uint64
	// MissingEntryCount is the number of certified entries that are not applied.
	MissingEntryCount uint64
	// PendingBatchCount is the number of the company's unapplied batches.
	PendingBatchCount int
	// Timeout is how long a batch may wait before the company suspects the proposer.
	Timeout time.Duration
	// QuotaDebt is the time until the company's quotas have covered its ordered batches, and a voter's signed ones.
	QuotaDebt time.Duration
	// IsMissingVoters reports that no slot has been certified for a while, although work waits only for other voters,
	// and at most f links are saturated.
	IsMissingVoters bool
	// StallCause is empty, or says why shared writes do not complete.
	StallCause string
	// IsRollbackRuledOut reports that the check of Options.GetCheckedSlot has passed, or was not needed.
	IsRollbackRuledOut bool
	// LostBatchNumber, unless 0, is a batch that the company has signed and its log lacks.
	LostBatchNumber uint64
	// Companies holds all members, this company too, in configuration order.
	Companies []CompanyStatus
}

// CompanyStatus describes one member. AppliedSlot is that member's own claim.
type CompanyStatus struct {
	Name string
	// IsReachable is true if it is connected and its heartbeats arrive.
	IsReachable bool
	// IsReachabilityUnknown reports that a participant has not dialed it, or only just now.
	IsReachabilityUnknown bool
	RoundTrip             time.Duration
	AppliedSlot           uint64
	IsProvenFaulty        bool
	// LacksSigningKey is the claim of another member that it cannot sign in this epoch.
	LacksSigningKey bool
	// ViolationCount is the number of times it was suspended for invalid messages.
	ViolationCount uint64
	// IsLinkSaturated reports that the link to it carries less than this company has to send: LinkRate bytes a second.
	IsLinkSaturated bool
	LinkRate        float64
	// ProcessingTime is the total time spent on its messages. IsThrottled reports that they have recently
	// needed more than its share, and had to wait. Only a Runner sets these.
	ProcessingTime time.Duration
	IsThrottled    bool
}

// GetStatus returns the Core's state as of its last input.
func (c *Core) GetStatus() Status {
	e := c.epoch
	if e == nil {
		return Status{StallCause: "the company log has not committed the new leader's barrier"}
	}
	highest, applied := e.certifier.getHighest(), e.weaver.applied
	status := Status{
		IsReady: true, IsVoting: e.signer != nil, IsFrozen: e.isFreezeCommitted, Epoch: e.config.Epoch,
		ExcludedVoters: e.committedExcludedVoters, View: e.view.View, Proposer: e.config.Members[e.view.Proposer].Name,
		IsViewActive: e.view.IsActive, ViewChangeCount: c.viewChangeCount, Timeout: e.monitor.getTimeout(),
		AppliedSlot: applied.Slot, CertifiedSlot: highest.Slot,
		IsRollbackRuledOut:    c.rollbackCheck == nil,
		ReportedEpoch:         e.findReportedEpoch(),
		HasRefusedFutureBlock: e.host.futureBlockSlot > applied.Slot,
		MissingEntryCount:     e.countMissingEntries(),
		PendingBatchCount:     e.batches.sender.countOwnBatches(),
	}
	for index := range e.config.Members {
		status.Companies = append(status.Companies, e.describeCompany(index))
	}
	status.StallCause = e.describeStall(&status)
	if e.group.self >= 0 {
		medianTime := e.getMedianTime()
		status.ClockOrigin, status.ClockCheckedAt = medianTime.Add(-e.now), e.getClockCheckTime()
		status.IdleAt, status.QuotaDebt = e.getIdleTime(medianTime), e.getOwnQuotaDebt()
		status.IsMissingVoters = e.now > e.progressAt+stallThreshold+e.monitor.getBaseTimeout() &&
			!e.group.isCongested()
	} else if e.participant != nil {
		status.ClockOrigin = e.options.GetWallTime().Add(-e.now)
		e.participant.completeStatus(&status)
	}
	status.StallCause = cmp.Or(e.describeViewScope(), status.StallCause)
	if c.rollbackCheck != nil && c.rollbackCheck.hasLostBatch {
		status.StallCause, status.LostBatchNumber = lostBatchCause, c.rollbackCheck.lostNumber
	}
	return status
}

// updateProgressTime follows checkProposer. Unlike the monitor's timers, progressAt outlasts a view change.
func (e *epoch) updateProgressTime() {
	isWaiting := !e.view.IsActive || e.view.HighestSlot > e.view.CertifiedSlot || e.monitor.longestWait >= 0
	if e.group.self >= 0 {
		for _, next := range e.sequence.listNextBatches(e.group.self) {
			isWaiting = isWaiting || !next.hasReached(heldByQuorum)
		}
	}
	if slot := e.certifier.getHighest().Slot; !isWaiting || slot != e.progressSlot {
		e.progressAt, e.progressSlot = e.now, slot
	}
}

// stallThreshold is the delay, beyond the expected latency, from which the status names a cause.
const stallThreshold = 650 * time.Millisecond

const logStallCause = "the company log is not committing the agent's records"

func (e *epoch) isReachable(other *peer) bool {
	if e.participant != nil { // It polls each voter only rarely.
		return other.answersPolls(e.now)
	}
	return other.isConnected && e.now < other.lastFrameAt+stallThreshold+other.roundTrip.peak.value
}

func (e *epoch) describeCompany(index int) CompanyStatus {
	name, isProvenFaulty := e.config.Members[index].Name, e.evidence.isProvenFaulty(index)
	other := e.group.members[index]
	if other == nil {
		return CompanyStatus{
			Name: name, IsReachable: true, AppliedSlot: e.weaver.applied.Slot, IsProvenFaulty: isProvenFaulty,
		}
	}
	company := CompanyStatus{
		Name:            name,
		IsReachable:     e.isReachable(other),
		RoundTrip:       other.roundTrip.peak.value,
		AppliedSlot:     other.report.AppliedSlot,
		IsProvenFaulty:  isProvenFaulty,
		ViolationCount:  other.violationCount,
		LacksSigningKey: other.report.LacksSigningKey && other.report.epoch == e.config.Epoch,
		IsLinkSaturated: other.isLinkSaturated(),
	}
	if company.IsLinkSaturated {
		company.LinkRate = e.options.GetLinkStatus(name).DeliveryRate
	}
	return company
}

func (e *epoch) describeStall(status *Status) string {
	var unreachable, unableToVote, saturated []string
	for _, company := range status.Companies {
		switch {
		case !company.IsReachable:
			unreachable = append(unreachable, company.Name)
			unableToVote = append(unableToVote, company.Name+" (unreachable)")
		case company.LacksSigningKey:
			unableToVote = append(unableToVote, company.Name+" (lacks its signing key)")
		case company.IsLinkSaturated:
			saturated = append(saturated, fmt.Sprintf("%s (%.0f kB/s)", company.Name, company.LinkRate/1000))
		}
	}
	threshold := stallThreshold + e.group.latency.getDecisionTime()
	isMember, isVoter := e.config.GetAnyMember(e.options.Company) != nil, e.group.self >= 0
	switch {
	case e.abandonedIndex != 0:
		return fmt.Sprintf("an offline recovery has abandoned this company's shared entries from index %d; "+
			"to remove them, stop its clients and then its nodes, and restore it from the leader's ledger directory",
			e.abandonedIndex)
	case e.certifier.isFrozen && !e.certifier.hasRecovery():
		return fmt.Sprintf(`this company has signed a plan that ends epoch %d, and waits for "nerova recovery apply"`,
			status.Epoch)
	case !isMember && len(unreachable) == len(status.Companies) && !e.config.HasFormerMember(e.options.Company):
		return fmt.Sprintf("this company is not a member in epoch %d, and reaches no member of that epoch; "+
			"if they have all left, a new company must bootstrap with --from-snapshot", status.Epoch)
	case !isMember:
		return fmt.Sprintf("this company is not a member in epoch %d", status.Epoch)
	case isVoter && e.signer == nil:
		return fmt.Sprintf("this node does not have the company's signing key of epoch %d", status.Epoch)
	case e.log.getWaitTime(e.now) > stallThreshold:
		return logStallCause
	case len(unreachable) > e.config.FaultCount:
		return fmt.Sprintf("%d companies are unreachable and %d are tolerated: %s",
			len(unreachable), e.config.FaultCount, strings.Join(unreachable, ", "))
	case len(unableToVote) > e.config.FaultCount:
		return fmt.Sprintf("%d companies cannot vote and %d are tolerated: %s",
			len(unableToVote), e.config.FaultCount, strings.Join(unableToVote, ", "))
	case status.ReportedEpoch > status.Epoch+1:
		return fmt.Sprintf("this company is catching up from epoch %d to epoch %d", status.Epoch, status.ReportedEpoch)
	case e.isLagging():
		return fmt.Sprintf("this company is catching up on %d shared entries", status.MissingEntryCount)
	case !isVoter:
		return ""
	case !e.view.IsActive:
		return fmt.Sprintf("the change to view %d, with proposer %s, is incomplete", status.View, status.Proposer)
	case len(saturated)+len(unreachable) > e.config.FaultCount && status.PendingBatchCount > 0:
		return "the links to these companies are too slow for the load: " + strings.Join(saturated, ", ")
	case e.monitor.longestWait > threshold:
		return fmt.Sprintf("proposer %s is not ordering batches", status.Proposer)
	case e.now > e.monitor.certified.getEndTime()+threshold:
		return fmt.Sprintf("fewer than %d companies have signed slot %d", e.config.GetQuorum(), e.view.CertifiedSlot+1)
	}
	for cursor, next := range e.sequence.listNextBatches(e.group.self) {
		if cause := e.describeOwnBacklog(cursor, next, threshold); cause != "" {
			return cause
		}
	}
	return ""
}

// findReportedEpoch returns the highest epoch that more than f other members claim to have reached, or 0.
func (e *epoch) findReportedEpoch() uint64 {
	epochs := make([]uint64, e.config.FaultCount+1)
	for _, other := range e.group.others {
		epochs = append(epochs, other.report.epoch)
	}
	slices.Sort(epochs)
	return epochs[len(epochs)-1-e.config.FaultCount]
}

// describeOwnBacklog says why the company's next batch is not due, if it has waited for threshold or its quota.
func (e *epoch) describeOwnBacklog(cursor *streamCursor, next *pooledBatch, threshold time.Duration) string {
	switch {
	case cursor.getPaidTime(next) > e.now+costQuotaBurst:
		return fmt.Sprintf("this company exceeds its quota of %d shared transactions or its byte quota of %d bytes a second",
			e.config.GetQuota(&e.config.Members[e.group.self]), getByteQuota(e.config, e.group.self))
	case e.now < next.arrivedAt+threshold:
	case !next.hasReached(heldByQuorum) || e.builder.mayBeFetched(next) && cursor.getDueTime(next) > e.now:
		return "this company's batches have not reached " + e.listMembersWithout(next)
	}
	return ""
}

func (e *epoch) listMembersWithout(batch *pooledBatch) string {
	var names []string
	for _, other := range e.group.others {
		if !batch.holders.contains(other.index) {
			names = append(names, other.name)
		}
	}
	return strings.Join(names, ", ")
}

// IsUnreachable reports whether the company is known not to be reachable.
func (s CompanyStatus) IsUnreachable() bool { return !s.IsReachable && !s.IsReachabilityUnknown }

// CountUnreachableCompanies counts the Companies that are known not to be reachable.
func (s Status) CountUnreachableCompanies() (count int) {
	for _, company := range s.Companies {
		if company.IsUnreachable() {
			count++
		}
	}
	return count
}
