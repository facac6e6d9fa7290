// Package agent speaks for one company to the others. It runs on the company's
// leader, hosts the global engine, and uses the company log as that engine's
// disk.
//
// Core is a passive state machine with no goroutine, clock or socket: events of
// the company log and frames of other companies go in, and records and frames
// come out. Runner drives one Core for one leadership term.
//
// A batch goes from its origin to every member (batchSender), which pools it and
// acknowledges it to all (batchPool). The proposer selects batches (blockBuilder,
// blockPacer) and sends only their references. A voter rebuilds the block
// (blockStore), fetches what it lacks (batchFetcher), checks the quotas
// (blockAdmission) and times the proposer (proposerMonitor). Decided blocks enter
// the company log (weaver) and are certified (certifier). A company that has
// missed a slot copies its entries (chainFetcher).
//
// A participant has no vote. It sends its batches to a voter (participantSender,
// relaySelector), which attaches them to its own (attachmentQueue). It gets the
// certified entries from that voter's relay.Server (subscriber), and dials other
// voters only while it needs them (relayConnections).
//
// Invariants:
//
//   - An engine message leaves only after apply has accepted every record that
//     the engine produced before it, or its prerequisite. A rejected record discards all volatile
//     state, and the Core starts again from a new barrier.
//   - A batch is signed only after apply has created it, and a checkpoint only
//     after apply has computed it, so a successor signs the same bytes.
//   - No control message contains a batch or waits for one, except on an idle
//     local link. So slow links delay acknowledgements, and never a view change.
//   - Every buffer that another company can fill is bounded, and each signature
//     check that it causes either makes progress or suspends that company.
package agent

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/platform/stage"
	"github.com/nerova-freight/ledger/ledger"
)

// Window is the number of slots that may be in flight above the last
// certificate. It is part of the protocol: all companies use the same value.
const Window = 64

// Options configures a Core.
type Options struct {
	ID      consortium.ID
	Company string
	// GetKeys returns the signing keys that the company may use in the epoch of config. Until config
	// names one of them, the company follows without voting.
	GetKeys func(config *consortium.Config) []ed25519.PrivateKey
	// GetCheckedSlot, unless nil, makes the Core withhold the company's signatures until it has ruled out a rollback
	// of the company's disks. It returns the slot up to which the shared chain has no batch that the company has lost.
	GetCheckedSlot func() uint64
	// Engines holds at least the engine that each epoch's configuration names.
	Engines []global.Factory
	// CostModel prices batches for the quotas and the shares of a block.
	CostModel contract.CostModel
	// GetLinkStatus describes the link to a company. If it is nil, every link counts as idle.
	GetLinkStatus func(company string) link.Status
	// FindLastCheckpoint returns the end of a removed company's last epoch. If it is nil, no such company is served.
	FindLastCheckpoint func(company string) (last ledger.Checkpoint, found bool)
	// IsReplayPaused, unless nil, reports that a voter fetches no entries, because the node is getting a snapshot instead.
	// It is given Status.MissingEntryCount, and the number of the company's last applied batch.
	IsReplayPaused func(missingEntryCount, appliedBatchCount uint64) bool
	// Nonce is random for each Core, and never leaves the company.
	Nonce uint64
	// GetWallTime returns the clock that dates and checks blocks. Timers never use it. The default is time.Now.
	GetWallTime func() time.Time
	// GetQueueing, unless nil, returns the node's pacing.Queueing.GetSlotDelay, which spaces batches and blocks.
	GetQueueing func() time.Duration
	// GetProposedCost, unless nil, returns the cost of the company's requests that will precede its next record in the
	// log, and are in no batch yet.
	GetProposedCost func() int64
	// Interceptor is nil except on a node with fault injection.
	Interceptor Interceptor
	// Stages and Logger may be nil. Neither affects an output.
	Stages *stage.Tracker
	Logger *slog.Logger
}

// Chain reads the company's shared chain for other companies.
type Chain interface {
	// Read calls visit for each entry from start up to end, and returns visit's
	// first error. The entry is valid during the call.
	Read(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error
	// ProveRange returns the proof of the entries from start up to end in the
	// tree of size entries.
	ProveRange(ctx context.Context, start, end, size uint64) ([]tlog.Hash, error)
	// GetEpochCertificate returns the certificate of the last slot of epoch.
	GetEpochCertificate(epoch uint64) (certificate ledger.Certificate, found bool)
}

// Frame is data for the agent of the company called To.
type Frame struct {
	To    string
	Class link.Class
	Data  []byte
}

// Output holds the effects of one step. The driver performs them in any order.
type Output struct {
	// Record, unless nil, is proposed to the company log after all earlier ones.
	Record []byte
	// BatchInterval is the least time between two batches of the company.
	BatchInterval time.Duration
	// CertifiedSize, unless 0, is the size of an applied checkpoint that has a
	// verified certificate. That certificate may not be committed yet.
	CertifiedSize uint64
	// Frames may be sent at once, and may be lost.
	Frames []Frame
	// Reads are passed to ServeRead, and its results to Core.CompleteRead.
	Reads []Read
	// Evidence is submitted to the shared chain.
	Evidence []consortium.Evidence
	// Config, unless nil, is the configuration whose members are now the peers.
	Config *consortium.Config
	// Relays, unless nil, names the only voters to which a participant must now be connected.
	Relays []string
	// Deadline is the latest time of the next call of Step.
	Deadline time.Duration
}

// Core is the passive agent. Each now is a monotonic time from any fixed,
// earlier origin. Inputs take effect in the next Step. A Core is not safe for
// concurrent use, and gives equal outputs for equal inputs.
type Core struct {
	options Options
	clock
	random *rand.ChaCha8
	// incarnation changes with each barrier.
	incarnation   uint64
	batchInterval time.Duration
	log           recordLog
	peers         map[string]*peer
	// epoch is nil until the barrier is applied.
	epoch           *epoch
	output          Output
	viewChangeCount uint64
	err             error
	// rollbackCheck is nil once signatures may leave.
	rollbackCheck *rollbackCheck
	// missingKey is nil unless the company lacks the key with which it would sign in epoch.
	missingKey *missingKey
	// timeFloor outlasts views and epochs. See time_floor.go.
	timeFloor int64
}

// NewCore returns a Core whose first Step proposes a barrier.
func NewCore(options Options) *Core {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.GetWallTime == nil {
		options.GetWallTime = time.Now
	}
	if options.GetQueueing == nil {
		options.GetQueueing = func() time.Duration { return 0 }
	}
	if options.GetLinkStatus == nil {
		options.GetLinkStatus = func(string) link.Status { return link.Status{} }
	}
	if options.FindLastCheckpoint == nil {
		options.FindLastCheckpoint = func(string) (ledger.Checkpoint, bool) { return ledger.Checkpoint{}, false }
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], options.Nonce)
	return &Core{
		options: options,
		random:  rand.NewChaCha8(seed),
		log:     recordLog{nonce: options.Nonce},
		peers:   map[string]*peer{},

		rollbackCheck: newRollbackCheck(options.GetCheckedSlot),
	}
}

// HandleEvent takes the next event of the company log.
func (c *Core) HandleEvent(now time.Duration, event agentlog.Event) {
	c.now = now
	if barrier, isBarrier := event.(agentlog.BarrierApplied); isBarrier {
		if c.rollbackCheck != nil {
			c.rollbackCheck.observeBarrier(barrier.Snapshot)
		}
		switch {
		case c.epoch != nil:
			c.restart("another barrier was applied")
		case barrier.Nonce == c.log.nonce:
			c.log.open(barrier.Barrier)
			c.incarnation = c.random.Uint64()
			c.startEpoch(barrier.Snapshot)
		}
		return
	}
	if c.epoch == nil {
		return
	}
	switch event := event.(type) {
	case agentlog.RecordApplied:
		c.handleRecordApplied(event)
	case agentlog.BatchCreated:
		c.epoch.handleBatchCreated(event.Batch)
	case agentlog.SlotApplied:
		c.epoch.handleSlotApplied(event)
	case agentlog.SlotsSkipped:
		c.restart("the company has skipped to a snapshot")
	case agentlog.UnknownBatchFound:
		c.epoch.stopSigningBatches(event.SigningKey)
	case agentlog.EpochStarted:
		c.startEpoch(event.Snapshot)
	}
}

func (c *Core) handleRecordApplied(event agentlog.RecordApplied) {
	if event.Nonce != c.log.nonce {
		return
	}
	if !event.IsAccepted {
		c.restart("a record was lost or fenced")
		return
	}
	for _, held := range c.log.accept(c.now, event.Sequence) {
		if held.epoch == c.epoch.config.Epoch {
			c.epoch.group.sendEngineMessage(held.Message)
		}
	}
}

// restart discards all that the company log has not confirmed.
func (c *Core) restart(reason string) {
	c.options.Logger.Info("agent restarts with a new barrier", "reason", reason)
	c.epoch, c.log = nil, recordLog{nonce: c.log.nonce}
}

func (c *Core) startEpoch(snapshot agentlog.Snapshot) {
	started, err := newEpoch(c, snapshot)
	if err != nil {
		c.reportFailure(fmt.Errorf("start epoch %d: %w", snapshot.Config.Epoch, err))
	}
	if err == nil && c.epoch != nil {
		started.evidence.inheritProofs(c.epoch.evidence)
	}
	c.epoch = started
	c.output.Config = snapshot.Config
}

// reportFailure makes the next Step return err, unless that is nil.
func (c *Core) reportFailure(err error) { c.err = cmp.Or(c.err, err) }

// SetConnected reports a new connection to company, also one that replaces
// another, or the loss of the last one.
func (c *Core) SetConnected(now time.Duration, company string, isConnected bool) {
	c.now = now
	c.getPeer(company).setConnected(now, isConnected)
}

func (c *Core) getPeer(company string) *peer {
	if c.peers[company] == nil {
		c.peers[company] = &peer{
			name: company, index: -1, lastFrameAt: c.now, flushAt: never,
			serving: servingState{bytesPerSecond: formerMemberBytesPerSecond},
		}
	}
	return c.peers[company]
}

// Receive takes a frame that the company called from sent. The Core may keep it.
func (c *Core) Receive(now time.Duration, from string, frame []byte) {
	c.now = now
	sender := c.peers[from]
	if c.epoch == nil || sender == nil || now < sender.suspendedUntil {
		return
	}
	messages, err := wire.DecodeFrame(frame)
	if err == nil && sender.isMember() {
		err = c.epoch.receive(sender, messages, len(frame))
	} else if err == nil && c.epoch.abandonedIndex == 0 {
		err = c.serveFormerMember(sender, messages)
	}
	if err != nil {
		c.epoch.group.suspend(sender, err)
	}
}

// GetSuspension returns how long frames of company will still be discarded.
func (c *Core) GetSuspension(company string) time.Duration {
	if sender := c.peers[company]; sender != nil {
		return max(0, sender.suspendedUntil-c.now)
	}
	return 0
}

// Step runs the timers and returns the effects of all inputs since the last
// call. After an error the Core is unusable.
func (c *Core) Step(now time.Duration) (Output, error) {
	c.advanceRollbackCheck(now)
	c.clock = clock{now: now, deadline: never}
	c.restartIfKeyArrived()
	if c.restartIfRowChanged(); c.epoch == nil {
		c.output.Record = c.log.takeBarrier(now)
	} else {
		c.epoch.step()
		if !c.epoch.shouldDeferRecord() {
			c.output.Record = c.log.takeRecord(now, c.epoch.config.Epoch)
		}
		c.epoch.flushFrames()
		c.output.Evidence, c.epoch.evidence.unsubmitted = c.epoch.evidence.unsubmitted, nil
	}
	c.scheduleStep(c.log.retryAt)
	if c.rollbackCheck != nil {
		c.output.Frames = removeSignedMessages(c.output.Frames)
		c.scheduleStep(now + rollbackCheckInterval)
	}
	output := c.output
	output.Deadline, output.BatchInterval = c.deadline, c.batchInterval
	c.output = Output{}
	return output, c.err
}
