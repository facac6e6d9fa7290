package agent

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

// epoch is the volatile state of a Core under one configuration. It is built
// from a snapshot of the company log, and replaced as a whole. It routes inputs
// to its parts, which own the state, and runs them in order.
type epoch struct {
	*Core
	config  *consortium.Config
	keyring *consortium.Keyring
	// signer is nil if the company does not vote.
	signer *consortium.Signer

	engine global.Engine
	host   *engineHost
	// view is the engine's status after its last output.
	view global.Status

	group     *peerGroup
	evidence  *evidenceTable
	batches   *batchExchange
	sequence  *blockSequence
	debts     debtExchange
	builder   blockBuilder
	pacer     blockPacer
	monitor   *proposerMonitor
	weaver    *weaver
	certifier *certifier
	fetcher   chainFetcher
	floors    floorStore

	attachments *attachmentQueue
	// participant is nil unless the company is one.
	participant *participant

	// inheritedNumbers holds the last batches of the snapshot's outbox.
	inheritedNumbers ledger.BatchNumbers

	heartbeatAt time.Duration
	// progressAt is when progressSlot was certified, or when no work last waited for other voters.
	progressAt   time.Duration
	progressSlot uint64
	// suspicion is why the company suspects the proposer, or "".
	suspicion string
	// isFreezeCommitted is Status.IsFrozen.
	isFreezeCommitted bool
	// excludedVoters holds the members that each call of SetFrozen has named since the freeze began. Its committed value
	// is Status.ExcludedVoters. Neither slice is modified.
	excludedVoters, committedExcludedVoters []string
	// abandonedIndex, unless 0, is the first of the company's entries that an offline recovery has replaced.
	abandonedIndex uint64
}

func newEpoch(core *Core, snapshot agentlog.Snapshot) (*epoch, error) {
	config := snapshot.Config
	keyring, err := consortium.NewKeyring(core.options.ID, config)
	if err != nil {
		return nil, err
	}
	e := &epoch{Core: core, config: config, keyring: keyring, group: newPeerGroup(core, config), progressAt: core.now}
	core.log.discardNext()
	if core.missingKey = nil; e.group.self >= 0 {
		e.signer = core.findSigner(config, &config.Members[e.group.self])
	}
	e.createParts(snapshot)
	e.restoreTimeFloor(snapshot.Writes)
	if err := e.startEngine(snapshot); err != nil {
		return nil, err
	}
	e.view = e.engine.GetStatus()
	e.host.admission.handleReplacement(e.view.ReplacementCount)
	for _, checkpoint := range snapshot.Uncertified {
		e.certifier.signCheckpoint(checkpoint)
	}
	e.attachments, e.participant = newAttachmentQueue(e, snapshot), newParticipant(e, snapshot)
	for _, key := range snapshot.UnknownBatchKeys {
		e.stopSigningBatches(key)
	}
	core.options.Logger.Info("agent started",
		"epoch", config.Epoch, "view", e.view.View, "slot", snapshot.Applied.Slot, "voting", e.signer != nil)
	return e, nil
}

func (e *epoch) createParts(snapshot agentlog.Snapshot) {
	memberCount := len(e.config.Members)
	pool := newBatchPool(&e.clock, e.config, e.group.self, snapshot.LastBatchNumbers)
	blocks := newBlockStore(e.group, pool)
	e.evidence = &evidenceTable{peers: e.group, keyring: e.keyring, proofs: make([][]byte, memberCount)}
	e.batches = &batchExchange{
		peers: e.group, keyring: e.keyring, signer: e.signer, costModel: e.options.CostModel, evidence: e.evidence,
		pool: pool, blocks: blocks,
		fetcher: newBatchFetcher(e.group, pool, blocks), sender: newBatchSender(e.group, blocks),
	}
	for _, batch := range snapshot.Outbox {
		e.batches.sender.addUnsigned(batch)
		e.inheritedNumbers[batch.GetSequence()] = batch.Number
	}
	e.sequence = newBlockSequence(snapshot.Applied.Slot, pool)
	e.debts = debtExchange{peers: e.group, sequence: e.sequence}
	e.builder = blockBuilder{
		clock: &e.clock, peers: e.group, pool: pool, sequence: e.sequence,
		allowances: make([]originAllowance, memberCount),
	}
	e.pacer = blockPacer{clock: &e.clock}
	e.monitor = newProposerMonitor(e.group, pool, e.sequence)
	e.host = &engineHost{
		keyring: e.keyring, blocks: blocks, monitor: e.monitor, getWallTime: e.options.GetWallTime,
		getTimeFloor: e.getTimeFloor,
		admission: blockAdmission{
			clock: &e.clock, pool: pool, meters: make([]quotaMeter, countStreams(e.config)),
			earlyByteLimit: getEarlyByteLimit(e.config),
		},
	}
	e.weaver = newWeaver(snapshot)
	e.certifier = &certifier{
		shareTable: newShareTable(e.keyring, snapshot.Certificate), peers: e.group, signer: e.signer,
	}
	e.isFreezeCommitted = agentlog.IsFrozen(snapshot.Writes)
	e.certifier.setFrozen(e.isFreezeCommitted)
	e.excludedVoters = agentlog.GetExcludedVoters(snapshot.Writes)
	e.committedExcludedVoters = e.excludedVoters
	e.abandonedIndex = agentlog.GetAbandonedIndex(snapshot.Writes)
	e.fetcher = chainFetcher{clock: &e.clock, peers: e.group, weaver: e.weaver, certifier: e.certifier}
}

func (e *epoch) startEngine(snapshot agentlog.Snapshot) (err error) {
	factoryIndex := slices.IndexFunc(e.options.Engines, func(factory global.Factory) bool {
		return factory.Name == e.config.GlobalEngine
	})
	if factoryIndex < 0 {
		return fmt.Errorf("global_engine %q is not built into this node", e.config.GlobalEngine)
	}
	e.group.votes = voteTimer{e.options.Stages, e.options.Engines[factoryIndex].DescribeVote}
	config := global.Config{
		Keyring: e.keyring, Signer: e.signer, Self: e.group.self, Window: Window,
		Certified: convertCertificate(snapshot.Certificate), Host: e.host,
	}
	for _, write := range snapshot.Writes {
		if window, isWindow := agentlog.ParseWindowWrite(write); isWindow && window.Slot > config.Certified.Slot {
			config.Certified, e.log.windowSlot = window, window.Slot
			e.reportFailure(e.certifier.addEngineCertificate(window))
		}
	}
	for _, write := range snapshot.Writes {
		_, isWindow := agentlog.ParseWindowWrite(write)
		if !isWindow && (write.Slot == 0 || write.Slot > config.Certified.Slot) {
			config.Writes = append(config.Writes, write)
		}
	}
	for _, block := range snapshot.Blocks {
		if block.Slot > config.Certified.Slot {
			e.reportFailure(e.batches.restoreBlock(block))
		}
	}
	e.engine, err = e.options.Engines[factoryIndex].New(config)
	return err
}

// step does all work that inputs and timers have made possible.
func (e *epoch) step() {
	if e.participant != nil {
		e.participant.step()
		return
	}
	for _, slot := range e.host.takeChangedSlots(max(e.sequence.getLastSlot(), e.view.CertifiedSlot)) {
		e.engine.RecheckSlot(slot)
	}
	e.drainEngine()
	e.advanceRecovery()
	e.batches.signBatches()
	if !e.isReplayPaused() {
		e.reportFailure(e.fetcher.fetchMissingSlots(e.view.CertifiedSlot, e.isNextBlockKnown()))
	}
	e.weaver.weaveDecisions(&e.log, e.view.CertifiedSlot)
	e.certifier.commitCertificate(&e.log, e.engine, e.weaver.wovenSlot)
	e.output.CertifiedSize = e.certifier.takeCertifiedSize(e.weaver.isEnding)
	e.drainEngine()
	e.advanceSequence()
	e.checkProposer()
	e.updateProgressTime()
	e.proposeBlock()
	e.exchangeHeartbeats()
	e.storeTimeFloor()
	e.resendUnsettled()
	if e.drainEngine() {
		e.scheduleStep(e.now + 1) // A decision or a new view has follow-up work.
	}
	e.advanceSequence()
	e.relayAttachments()
	var settled ledger.BatchNumbers
	if e.group.self >= 0 {
		settled = e.sequence.getSettledNumbers(e.group.self)
	}
	e.batches.transferBatches(e.view.Proposer == e.group.self, settled, e.sequence.getLastSlot()+1)
}

// drainEngine performs the engine's effects. It reports whether the engine has
// decided a block or changed its view.
func (e *epoch) drainEngine() bool {
	output := e.engine.TakeOutput()
	e.group.votes.observeOutput(&output)
	previous := e.view
	e.view = e.engine.GetStatus()
	blocks, err := e.host.takeUnstored(output.Blocks)
	e.reportFailure(err)
	e.log.store(output.Writes, blocks)
	if output.Certificate != nil {
		e.log.storeWindow(*output.Certificate)
		e.reportFailure(e.certifier.addEngineCertificate(*output.Certificate))
	}
	for _, message := range output.Messages {
		if (!message.IsOptional || e.group.shouldSendOptional()) && !e.log.hold(e.config.Epoch, message) {
			e.group.sendEngineMessage(message)
		}
	}
	for _, evidence := range output.Evidence {
		e.evidence.reportEvidence(evidence)
	}
	for _, id := range output.Decisions {
		if id.Slot > e.weaver.decidedSlot && !e.certifier.isClosed() {
			e.addDecision(id)
		}
	}
	e.observeStatus(previous)
	return len(output.Decisions) > 0 || e.view.View != previous.View || e.view.IsActive != previous.IsActive
}

func (e *epoch) addDecision(id global.BlockID) {
	block, err := e.host.getHeldBlock(id)
	if err != nil {
		e.reportFailure(err)
		return
	}
	weave := agentlog.Weave{Block: block.Block, IsStored: block.isStored && id.Slot > e.view.CertifiedSlot}
	e.weaver.addDecision(decision{Weave: weave, held: block})
}

func (e *epoch) observeStatus(previous global.Status) {
	e.group.proposer = e.view.Proposer
	e.monitor.observeStatus(previous, e.view)
	if e.view.ReplacementCount != previous.ReplacementCount {
		e.viewChangeCount++
		e.options.Logger.Info("view changes", "view", e.view.View, "proposer", e.config.Members[e.view.Proposer].Name)
		e.host.handleReplacement(e.view.ReplacementCount)
		e.sequence.discardUndecided()
		e.host.admission.forgiveUndecided(e.sequence.getCursors())
		e.pacer.discardProposals()
		e.suspicion = ""
	}
	e.host.recentRequests = e.host.recentRequests[:0]
}

// advanceSequence adds the new decisions and the accepted blocks after them to the sequence.
func (e *epoch) advanceSequence() {
	for _, decided := range e.weaver.takeDecisions() {
		e.monitor.observeDecision(e.sequence.appendDecision(decided, e.config, e.monitor.observeBatch))
	}
	for {
		block, _ := e.findNextAccepted()
		if block == nil {
			break
		}
		e.sequence.appendBlock(block, e.monitor.observeBatch)
	}
	settledSlot := min(e.weaver.decidedSlot, e.certifier.getHighest().Slot)
	e.sequence.markSettled(settledSlot)
	// A company that is more than a window behind fetches the entries of certified slots, and not their blocks.
	oldestSlot := e.view.CertifiedSlot - min(e.view.CertifiedSlot, Window)
	e.batches.blocks.markSettled(max(min(settledSlot, e.view.CertifiedSlot), oldestSlot))
	e.pacer.recordProgress(e.weaver.decidedSlot, settledSlot)
}

// findNextAccepted returns the engine's block for the slot after the sequence. It is nil unless it is held.
func (e *epoch) findNextAccepted() (block *heldBlock, isAccepted bool) {
	id := global.BlockID{Slot: e.sequence.getLastSlot() + 1}
	id.Digest, isAccepted = e.engine.GetAcceptedDigest(id.Slot)
	if !isAccepted {
		return nil, false
	}
	return e.batches.blocks.findBlock(id), true
}

// isNextBlockKnown reports whether the first undecided slot lacks only votes, or batches that others hold.
func (e *epoch) isNextBlockKnown() bool {
	slot := e.weaver.decidedSlot + 1
	return slot+Window > e.certifier.getHighest().Slot &&
		(e.sequence.getLastSlot() >= slot || e.batches.blocks.isAwaitingAvailableBatches(slot))
}

// isLagging reports whether the company is too far behind to be the proposer.
func (e *epoch) isLagging() bool {
	return e.certifier.getHighest().Slot > e.weaver.decidedSlot+Window/2
}

// shouldDeferRecord reports whether the next record holds only certificates, and
// a vote or weave that can carry them is expected within certificateDelay.
func (e *epoch) shouldDeferRecord() bool {
	return e.log.hasOnlyCertificates() && !e.log.isNextAwaited() && !e.weaver.isEnding &&
		(e.view.HighestSlot > e.weaver.decidedSlot || e.builder.hasWaitingBatch()) &&
		!e.pollDeadline(e.log.certificateAt+certificateDelay)
}

func (e *epoch) handleBatchCreated(batch ledger.Batch) {
	if e.participant != nil {
		e.participant.sender.addBatch(batch)
		return
	}
	e.batches.sender.addUnsigned(batch)
	e.attachments.addCarrier(batch)
}

func (e *epoch) handleSlotApplied(event agentlog.SlotApplied) {
	if e.attachments.markApplied(event); e.participant != nil {
		e.participant.markApplied(event)
	}
	e.weaver.markApplied(event)
	e.batches.markApplied(event.Batches)
	e.certifier.addApplied(event.Checkpoint)
}

// receive handles the messages of one frame. An error means that sender is faulty.
func (e *epoch) receive(sender *peer, messages []wire.Message, frameBytes int) error {
	if !sender.messageBudget.take(e.now, time.Duration(1+len(messages))*messageCost, messageBurst) {
		return fmt.Errorf("more than %d messages a second", time.Second/messageCost)
	}
	sender.lastFrameAt = e.now
	if !sender.isObserver {
		e.monitor.levels.markHeard(sender.index)
	}
	dispatch := e.dispatch
	if e.participant != nil {
		dispatch = e.participant.dispatch
	}
	for _, message := range messages {
		if e.now < sender.suspendedUntil || !e.shouldHandle(sender, message) {
			continue
		}
		if frameBytes > 4096+2*len(message.Body) {
			message.Body = bytes.Clone(message.Body) // A small message must not retain a large frame.
		}
		if err := dispatch(sender, message); err != nil {
			return fmt.Errorf("message of kind %d: %w", message.Kind, err)
		}
	}
	return nil
}

func (e *epoch) shouldHandle(sender *peer, message wire.Message) bool {
	interceptor := e.options.Interceptor
	if interceptor != nil && !sender.isObserver && !interceptor.Admit(e.getEnvironment(), sender.index, message) {
		return false
	}
	switch {
	case isLinkMessage(message):
		return true
	case e.abandonedIndex != 0:
		return false
	case message.Kind == wire.KindFetchRequest:
		return true
	case sender.report.isForked:
		return false
	default:
		// The sender repeats a message of another epoch once a heartbeat shows the same epoch.
		return message.Epoch == e.config.Epoch && !sender.isObserver
	}
}

func (e *epoch) dispatch(sender *peer, message wire.Message) error {
	switch message.Kind {
	case wire.KindHeartbeat:
		return e.receiveHeartbeat(sender, message)
	case wire.KindRecoveries:
		return e.receiveRecoveries(sender, message)
	case wire.KindClockReport:
		return e.receiveClockReport(sender, message.Body)
	case wire.KindViewScope:
		sender.viewScopeUntil = e.now + viewScopeLifetime
	case wire.KindEcho:
		sender.roundTrip.receiveEcho(e.now, message.Body)
	case wire.KindBatch:
		return e.batches.receiveBatch(sender, message.Body)
	case wire.KindAcknowledgement:
		return e.batches.receiveAcknowledgements(sender, message.Body)
	case wire.KindQuotaDebts:
		return e.debts.receiveDebts(sender, message.Body)
	case wire.KindBatchRequest:
		return e.batches.sender.receiveRequest(sender, message.Body)
	case wire.KindOutline:
		return e.batches.blocks.receiveOutline(sender, message.Body)
	case wire.KindOutlineRequest:
		return e.batches.blocks.receiveOutlineRequest(sender, message.Body)
	case wire.KindEngine:
		e.group.votes.observeReceived(sender, message.Body)
		return e.engine.Receive(sender.index, message.Body)
	case wire.KindShare:
		return e.certifier.receiveShare(sender, message.Body)
	case wire.KindCertificate:
		e.recordOrdinaryEnd(sender, message.Body)
		return e.certifier.receiveCertificate(message.Body)
	case wire.KindEvidence:
		return e.evidence.receiveEvidence(message.Body)
	case wire.KindFetchRequest:
		return e.receiveFetchRequest(sender, message, e.weaver.applied.Size)
	case wire.KindFetchResponse:
		return e.fetcher.receiveResponse(sender, message.Body)
	}
	return nil // A later version may add kinds.
}

// sendingOrder puts batches first, since a proposal is of no use before them.
var sendingOrder = [...]link.Class{link.Payload, link.Control, link.Bulk}

// flushFrames outputs each peer's due messages.
func (e *epoch) flushFrames() {
	for _, class := range sendingOrder {
		for _, recipient := range e.group.all {
			messages := e.group.takeMessages(recipient, class)
			outgoing := messages
			if recipient.report.isForked || e.abandonedIndex != 0 {
				outgoing = slices.DeleteFunc(messages, func(message wire.Message) bool { return !isLinkMessage(message) })
			}
			if interceptor := e.options.Interceptor; interceptor != nil && !recipient.isObserver &&
				(class == link.Control || len(messages) > 0) {
				var deadline time.Duration
				outgoing, deadline = interceptor.Rewrite(e.getEnvironment(), recipient.index, outgoing)
				e.scheduleStep(deadline)
				if len(outgoing) > len(messages) { // A participant floods every voter.
					e.group.keepDialed(recipient, RelayLingerTime)
				}
			}
			e.output.Frames = appendFrames(e.output.Frames, recipient.name, class, outgoing)
			clear(messages)
		}
	}
}
