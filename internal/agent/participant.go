package agent

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// markerDelay is how long a participant waits for the markers of its executed batches before it reads its outbox again.
const markerDelay = 100 * time.Millisecond

// participant replaces the voting parts of an epoch in a company that has a participant's row. It shares the epoch's
// chainFetcher, weaver and certifier. Its peers are the relay.Servers of the voters' nodes.
type participant struct {
	*epoch
	// row is the company's own. The Core restarts when it changes.
	row          *consortium.Participant
	relays       *relaySelector
	connections  *relayConnections
	sender       *participantSender
	subscription subscriber
	lag          lagMonitor
	idleQuery    idleQuery
	removal      removalProver
	// examinedBatches holds, by relay, the answers that findLostNumber has examined.
	examinedBatches map[string]wire.HeldBatch
	// restartAt is when the Core starts again from a new barrier.
	restartAt time.Duration
}

// IsParticipant reports whether the agent of company exchanges its frames with relay.Servers under config. That
// includes a removed participant. A promoted one is a voter, or a removed voter.
func IsParticipant(config *consortium.Config, company string) bool {
	row := config.Participants.Find(company)
	return row != nil && row.Status != consortium.ParticipantPromoted
}

// newParticipant returns nil unless IsParticipant holds after the last applied slot, or until a promotion in it.
func newParticipant(e *epoch, snapshot agentlog.Snapshot) *participant {
	config := e.config.WithParticipants(snapshot.Participants)
	if e.group.self >= 0 || !IsParticipant(config, e.options.Company) && !IsParticipant(e.config, e.options.Company) {
		return nil
	}
	p := &participant{
		epoch: e, row: config.Participants.Find(e.options.Company), relays: newRelaySelector(e.group, e.random),
		restartAt: never, examinedBatches: map[string]wire.HeldBatch{}, idleQuery: idleQuery{
			awaited: make([]idleAnswer, len(config.Members)), applied: make([]idleAnswer, len(config.Members)),
			sent: make([]time.Duration, len(config.Members)),
		},
	}
	p.connections = newRelayConnections(e.group, p.relays, e.random)
	p.removal.stored = agentlog.GetRemovalProof(snapshot.Writes)
	p.sender = newParticipantSender(p, config, snapshot.Outbox)
	p.subscription = subscriber{epoch: e, relays: p.relays, claims: make([]certificateClaim, len(config.Members))}
	e.batches.sender.getOwnData().unsigned = nil
	switch {
	case snapshot.HasUnmarkedBatch:
		// The marker of a lost generation's batch can move requests between the batches of the outbox.
		p.restartAt = e.now + markerDelay
	case p.row.IsActive():
		p.sender.signer = e.findSigner(config, &p.row.Member)
	}
	return p
}

// step replaces epoch.step.
func (p *participant) step() {
	p.advanceRecovery()
	if !p.isReplayPaused() {
		p.reportFailure(p.fetcher.fetchMissingSlots(p.view.CertifiedSlot, false))
	}
	p.weaver.weaveDecisions(&p.log, p.view.CertifiedSlot)
	for _, decided := range p.weaver.takeDecisions() {
		if block := decided.fetched; block != nil && block.Time != 0 {
			p.connections.slotTime = p.convertWallTime(p.options.GetWallTime(), block.Time)
		}
	}
	p.certifier.commitCertificate(&p.log, p.engine, p.weaver.wovenSlot)
	p.output.CertifiedSize = p.certifier.takeCertifiedSize(p.weaver.isEnding)
	p.drainEngine()
	p.subscription.pollVoters()
	p.advanceIdleQuery()
	p.requestRemovalProof()
	p.relays.replaceUnusablePrimary()
	if p.rollbackCheck == nil {
		p.sender.sendBatches()
	}
	p.subscription.subscribe(p.sender.getAwaitedNumber())
	p.batchInterval = p.sender.getBatchInterval()
	p.lag.updateLag(p.now, p.weaver.applied.Slot, p.findCertifiedSlot())
	p.checkLateAnswers()
	p.selectConnections()
	p.scheduleStep(p.restartAt)
}

func (p *participant) markApplied(event agentlog.SlotApplied) {
	for index := range event.Batches {
		if header := &event.Batches[index]; header.Origin == p.row.Name {
			p.sender.markApplied(header.Number)
		}
	}
}

// dispatch replaces epoch.dispatch.
func (p *participant) dispatch(sender *peer, message wire.Message) error {
	switch message.Kind {
	case wire.KindHeartbeat:
		return p.subscription.receiveHeartbeat(sender, message)
	case wire.KindCertificate:
		return p.subscription.receiveCertificate(sender, message.Body)
	case wire.KindDelivery:
		return p.subscription.receiveDelivery(sender, message.Body)
	case wire.KindIdleSlot:
		return p.receiveIdleSlot(sender, message.Body)
	case wire.KindHeldBatch:
		return p.receiveHeldBatch(sender, message.Body)
	case wire.KindFetchResponse:
		return cmp.Or(p.receiveRemovalProof(message.Body), p.epoch.dispatch(sender, message))
	case wire.KindEcho, wire.KindRecoveries, wire.KindViewScope:
		return p.epoch.dispatch(sender, message)
	}
	return nil
}

// restartIfRowChanged discards an epoch whose outbox, key or role a change of the company's row may have outdated.
func (c *Core) restartIfRowChanged() {
	e := c.epoch
	if e == nil || e.group.self >= 0 {
		return
	}
	current := e.attachments.config
	if p := e.participant; p == nil && IsParticipant(current, c.options.Company) ||
		p != nil && current.Participants.Find(p.row.Name).Version != p.row.Version {
		c.restart("the company's participant row has changed")
	} else if p != nil && c.now >= p.restartAt {
		c.restart("the outbox may have changed")
	}
}

// completeStatus replaces the fields of status that differ for a participant.
func (p *participant) completeStatus(status *Status) {
	status.Proposer, status.PendingBatchCount = "", len(p.sender.outbox)
	status.Timeout, status.QuotaDebt = p.relays.getTimeout(), p.sender.getQuotaDebt()
	for _, voter := range p.group.others {
		status.Companies[voter.index].IsReachabilityUnknown = p.connections.isReachabilityUnknown(voter) ||
			voter.isConnected && !voter.answersPolls(p.now) && p.lag.isLinkSuspected(p.now)
	}
	if p.abandonedIndex == 0 {
		status.IdleAt = p.getConfirmedIdleTime()
		status.StallCause = p.describeStall(status)
	}
}

func (p *participant) describeStall(status *Status) string {
	var unreachable []string
	for _, company := range status.Companies {
		if company.IsUnreachable() {
			unreachable = append(unreachable, company.Name)
		}
	}
	switch {
	case p.row.Status == consortium.ParticipantRemoved:
		return fmt.Sprintf("this company is not a member since shared entry %d", p.row.Version)
	case p.row.IsActive() && p.sender.signer == nil && p.restartAt == never:
		return "this node does not have the company's current signing key"
	case p.log.getWaitTime(p.now) > stallThreshold:
		return logStallCause
	case len(unreachable) > p.config.FaultCount:
		return fmt.Sprintf("%d of the %d voters are unreachable: %s",
			len(unreachable), len(status.Companies), strings.Join(unreachable, ", "))
	case status.MissingEntryCount > wire.MaxFetchEntryCount:
		return fmt.Sprintf("this company is catching up on %d shared entries", status.MissingEntryCount)
	case p.lag.isLagging:
		return fmt.Sprintf("this company is catching up, and is over %s behind the voters", maxParticipantLag)
	case p.lag.isLinkSuspected(p.now):
		return fmt.Sprintf("over %d of the %d voters answer late; unless they are failing, this company's link is too slow "+
			"for the load", p.config.FaultCount, len(status.Companies))
	}
	return p.sender.describeBacklog()
}
