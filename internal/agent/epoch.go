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
	"github.com/nerova-freight/ledger/ledger"
)

// epoch is the volatile state of a Core under one configuration. It is built
// from a snapshot of the company log, and replaced as a whole.
type epoch struct {
	*Core
	config  *consortium.Config
	keyring *consortium.Keyring
	// signer is nil if the company does not vote.
	signer *consortium.Signer
	// self is the company's member index, or -1.
	self int
	// members holds the peers by member index, with nil for the company itself.
	members []*peer
	// others holds the same peers without the nil.
	others []*peer

	engine global.Engine
	// view is the engine's status after its last output.
	view global.Status
	// applied is the checkpoint of the last woven slot that apply has reported.
	applied ledger.Checkpoint
	// unreported holds the last Window applied checkpoints that have no certificate.
	unreported []ledger.Checkpoint
	// isEnding is set once the epoch's last slot is applied.
	isEnding bool

	// outbox holds the company's batches that are not yet signed.
	outbox  []ledger.Batch
	origins []origin
	weaver  weaver
	shares  shareTable
	fetcher fetcher
	timers  viewTimers
	builder blockBuilder
	// evidence holds, by member index, the proof that a member equivocated.
	evidence []evidenceState

	heartbeatAt time.Duration
	// latency is the expected time from a batch's arrival to its decision.
	latency time.Duration
}

func newEpoch(core *Core, snapshot agentlog.Snapshot) (*epoch, error) {
	config := snapshot.Config
	keyring, err := consortium.NewKeyring(core.options.ID, config)
	if err != nil {
		return nil, err
	}
	e := &epoch{
		Core: core, config: config, keyring: keyring, self: config.FindMember(core.options.Company),
		applied: snapshot.Applied, isEnding: snapshot.NextConfig != nil, outbox: slices.Clone(snapshot.Outbox),
		weaver: newWeaver(snapshot.Applied.Slot), shares: newShareTable(keyring, snapshot.Certificate),
		evidence: make([]evidenceState, len(config.Members)),
	}
	core.log.next = agentlog.Record{}
	core.log.engineSequence = min(core.log.engineSequence, core.log.proposedSequence)
	e.selectSigner()
	e.attachPeers()
	for _, member := range config.Members {
		e.origins = append(e.origins, newOrigin(snapshot.LastBatchNumbers[member.Name], member.GetQuota()))
	}
	if err := e.startEngine(snapshot); err != nil {
		return nil, err
	}
	e.view = e.engine.GetStatus()
	e.timers.steppedAt = e.now
	e.restartTimers()
	for _, checkpoint := range snapshot.Uncertified {
		e.signCheckpoint(checkpoint)
	}
	core.options.Logger.Info("agent started", "epoch", config.Epoch, "view", e.view.View, "slot", e.applied.Slot, "voting", e.signer != nil)
	return e, nil
}

func (e *epoch) selectSigner() {
	for _, key := range e.options.GetKeys() {
		if e.self >= 0 && e.config.Members[e.self].SigningKey.Equal(key.Public()) {
			e.signer = consortium.NewSigner(e.options.ID, key)
		}
	}
}

func (e *epoch) attachPeers() {
	for _, former := range e.peers {
		former.index = -1
	}
	e.members = make([]*peer, len(e.config.Members))
	for index, member := range e.config.Members {
		if index != e.self {
			e.members[index] = e.getPeer(member.Name)
			e.members[index].attach(e.now, index)
			e.others = append(e.others, e.members[index])
		}
	}
}

func (e *epoch) startEngine(snapshot agentlog.Snapshot) (err error) {
	factoryIndex := slices.IndexFunc(e.options.Engines, func(factory global.Factory) bool { return factory.Name == e.config.GlobalEngine })
	if factoryIndex < 0 {
		return fmt.Errorf("global_engine %q is not built into this node", e.config.GlobalEngine)
	}
	config := global.Config{
		Keyring: e.keyring, Signer: e.signer, Self: e.self, Window: Window,
		Certified: convertCertificate(snapshot.Certificate), Host: &engineHost{epoch: e},
	}
	for _, write := range snapshot.Writes {
		if window, isWindow := agentlog.ParseWindowWrite(write); isWindow && window.Slot > config.Certified.Slot {
			config.Certified, e.log.windowSlot = window, window.Slot
			e.addEngineCertificate(window)
		}
	}
	for _, write := range snapshot.Writes {
		if _, isWindow := agentlog.ParseWindowWrite(write); !isWindow && (write.Slot == 0 || write.Slot > config.Certified.Slot) {
			config.Writes = append(config.Writes, write)
		}
	}
	for _, block := range snapshot.Blocks {
		if block.Slot > config.Certified.Slot {
			config.Blocks = append(config.Blocks, block)
		}
	}
	e.engine, err = e.options.Engines[factoryIndex].New(config)
	return err
}

// step does all work that inputs and timers have made possible.
func (e *epoch) step() {
	e.measureLateness() // Before new decisions end the waits that it measures.
	e.drainEngine()
	e.signBatches()
	e.fetchMissingSlots()
	e.weaveDecisions()
	e.commitCertificate()
	e.reportCertifiedSize()
	e.drainEngine()
	e.checkProposer()
	e.proposeBlock()
	e.exchangeHeartbeats()
	e.resendUnsettled()
	e.sendBatches()
	if e.drainEngine() {
		e.isDue(e.now + 1) // A decision or a new view has follow-up work.
	}
}

// drainEngine performs the engine's effects. It reports whether the engine has
// decided a block or changed its view.
func (e *epoch) drainEngine() bool {
	output := e.engine.TakeOutput()
	previous := e.view
	e.view = e.engine.GetStatus()
	e.log.store(output.Writes, output.Blocks)
	if output.Certificate != nil {
		e.log.storeWindow(*output.Certificate)
		e.addEngineCertificate(*output.Certificate)
	}
	for _, message := range output.Messages {
		if !e.log.hold(e.config.Epoch, message) {
			e.sendEngineMessage(message)
		}
	}
	for _, evidence := range output.Evidence {
		e.reportEvidence(evidence)
	}
	for _, block := range output.Decisions {
		e.addDecision(decision{Weave: agentlog.Weave{Block: block, IsStored: block.Slot > e.view.CertifiedSlot}})
	}
	e.observeView(previous)
	return len(output.Decisions) > 0 || e.view.View != previous.View || e.view.IsActive != previous.IsActive
}

func (e *epoch) handleSlotApplied(event agentlog.SlotApplied) {
	e.applied, e.isEnding = event.Checkpoint, event.NextConfig != nil
	e.unreported = append(e.unreported[max(0, len(e.unreported)+1-Window):], e.applied)
	e.weaver.markApplied(e.applied.Slot)
	e.log.weaveTime += event.Duration
	for _, header := range event.Batches {
		e.origins[e.config.FindMember(header.Origin)].markApplied(header.Number)
	}
	e.signCheckpoint(event.Checkpoint)
}

// receive handles the messages of one frame. An error means that sender is faulty.
func (e *epoch) receive(sender *peer, messages []wire.Message, frameBytes int) error {
	if !sender.messageBudget.take(e.now, time.Duration(1+len(messages))*messageCost, messageBurst) {
		return fmt.Errorf("more than %d messages a second", time.Second/messageCost)
	}
	sender.lastFrameAt = e.now
	for _, message := range messages {
		if interceptor := e.options.Interceptor; interceptor != nil && !interceptor.Admit(e.getEnvironment(), sender.index, message) {
			continue
		}
		if message.Epoch != e.config.Epoch && message.Kind != wire.KindHeartbeat && message.Kind != wire.KindFetchRequest {
			continue // The sender repeats it once a heartbeat shows the same epoch.
		}
		if frameBytes > 4096+2*len(message.Body) {
			message.Body = bytes.Clone(message.Body) // A small message must not retain a large frame.
		}
		if err := e.dispatch(sender, message); err != nil {
			return fmt.Errorf("message of kind %d: %w", message.Kind, err)
		}
	}
	return nil
}

func (e *epoch) dispatch(sender *peer, message wire.Message) error {
	switch message.Kind {
	case wire.KindHeartbeat:
		return e.receiveHeartbeat(sender, message)
	case wire.KindBatch:
		return e.receiveBatch(sender, message.Body)
	case wire.KindEngine:
		return e.engine.Receive(sender.index, message.Body)
	case wire.KindShare:
		return e.receiveShare(sender, message.Body)
	case wire.KindCertificate:
		return e.receiveCertificate(message.Body)
	case wire.KindEvidence:
		return e.receiveEvidence(message.Body)
	case wire.KindFetchRequest:
		return e.receiveFetchRequest(sender, message)
	case wire.KindFetchResponse:
		return e.receiveFetchResponse(sender, message.Body)
	}
	return nil // A later version may add kinds.
}
