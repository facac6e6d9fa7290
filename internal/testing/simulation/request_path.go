package simulation

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
)

const (
	activationInterval = 100 * time.Millisecond
	// lateActivationTime is when half of the seeds upgrade their rules of apply. The others start with the latest.
	lateActivationTime = time.Second
)

// driveRequests performs the duties of the drivers of a service.Core and an intake.Core.
func (p *process) driveRequests() {
	p.driveSharedLane()
	now := p.world.getTime()
	if dispatch, isDue := p.service.TakeDispatch(now); isDue {
		for _, message := range dispatch.EncodeMessages() {
			p.sendRequests(dispatch.Leader, message)
		}
	}
	for _, answer := range p.service.TakeAnswers() {
		answer.Deliver(p.replica)
	}
	if deadline, hasDeadline := p.service.GetDeadline(); hasDeadline {
		p.serviceTimer.arm(p, max(deadline.Sub(startTime), 0), func() { p.service.Tick(p.world.getTime()) })
	}
	if proposal, isDue := p.intake.TakeProposal(now); isDue {
		p.proposeEntry(proposal.Encode(p.getWallTime()))
	}
	if deadline, hasDeadline := p.intake.GetDeadline(); hasDeadline {
		p.intakeTimer.arm(p, max(deadline.Sub(startTime), 0), func() {})
	}
}

// proposeActivation makes the leader raise the rules of apply, once all nodes of its company are connected.
func (p *process) proposeActivation() {
	if p.status.Leader != p.name || p.progress.Rules.Version == replica.LatestRuleVersion {
		return
	}
	isEarly := p.world.Seed/4%2 == 1 && p.world.now < lateActivationTime // Seed%4 selects the engines.
	isDisconnected := func(peer *node) bool { return peer.process == nil || peer.isIsolated }
	if !isEarly && !slices.ContainsFunc(p.company.nodes, isDisconnected) {
		p.intake.AddLaneRecords([][]byte{replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion})})
	}
	p.schedule(activationInterval, p.proposeActivation)
}

func (p *process) sendRequests(leader string, message []byte) {
	if leader == p.name {
		p.addRequests(message)
	} else {
		p.sendOnMesh(p.company.findNode(leader), message, func(receiver *process) {
			receiver.service.HandleForwarded(p.world.getTime(), p.name, message)
			receiver.addRequests(message)
		})
	}
}

func (p *process) announceCertificate(sharedSize uint64) {
	p.service.HandleCertified(sharedSize)
	for _, peer := range p.service.ListNoticeReceivers(p.world.getTime()) {
		p.sendOnMesh(p.company.findNode(peer), nil, func(receiver *process) { receiver.service.HandleCertified(sharedSize) })
	}
}

func (p *process) proposeEntry(entry []byte) {
	if err := p.log.Propose(entry); err != nil {
		p.world.logger.Info("proposal refused", "node", p.name, "error", err)
		p.intake.HandleRefusal()
	}
}

func (p *process) handleStatusChange() {
	now := p.world.getTime()
	if p.service.IsLeaderChange(p.status) {
		isLeader := p.status.Leader == p.name
		p.agent = nil
		p.intake.SetLeader(now, isLeader)
		if isLeader {
			p.startAgent()
			p.proposeActivation()
		}
		p.world.refreshConnections()
	}
	p.service.HandleStatus(now, p.status)
}

func (p *process) isAvailable() bool { return p.service.CheckAvailable() == nil }

// submitCall starts a call on the service, or returns its refusal.
func (p *process) submitCall(request service.Request, done func(service.Response, error)) error {
	call, err := service.NewCall(p.world.contracts, &p.progress, request)
	p.world.requireSuccess(err, "validate a request")
	call.Done = done
	return p.service.Submit(p.world.getTime(), call, callTimeout)
}
