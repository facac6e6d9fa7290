// Package relay serves participants on any node of a voter. It verifies their batches and forwards them to the
// company's agent, and it delivers the certified entries of the shared chain, or those of a participant's view. So the
// agent does no work for a participant that only follows the chain, and little for one that floods.
//
// A Server is passive: it owns no goroutine, clock or socket. It holds no private data.
package relay

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// Limits of what participants send to one node. The unit is a message, or messageUnitBytes of a frame.
const (
	messageUnitBytes                  = 8 << 10
	companyUnitRate, companyUnitBurst = 60, 120
	totalUnitRate, totalUnitBurst     = 10_000, 2000
	// maxFrameBytes has room for one batch. A demoted voter may have a larger one in its outbox.
	maxFrameBytes        = ledger.MaxParticipantBatchBytes + 1<<10
	maxDemotedFrameBytes = ledger.MaxBatchContentBytes + ledger.MaxEncryptionBytes - 1<<10
	// suspensionDuration is how long a company is not read after an invalid message.
	suspensionDuration = 5 * time.Second
)

// View is the node's committed state of the consortium.
type View struct {
	// Keyring has the participant rows.
	Keyring     *consortium.Keyring
	Certificate ledger.Certificate
	// IsAbandoned reports that an offline recovery has replaced some of the node's entries.
	IsAbandoned bool
}

// Options configures a Server. Only ReadViews, the Fetch functions and the methods of Chain may block.
type Options struct {
	// Context ends the reads of Chain.
	Context context.Context
	Chain   agent.Chain
	// ReadViews calls read with a reader of the view logs under certificate.
	ReadViews func(ctx context.Context, certificate ledger.Certificate, read func(*viewlog.Reader) error) error
	// RequestGapFill reports that a view member needs viewlog.FillGaps.
	RequestGapFill func()
	GetView        func() View
	// Forward passes an encoded wire.Attachment to the company's agent. It may lose it.
	Forward func(attachment []byte)
	// FetchIdleSlot, unless nil, returns the Slot and the Time of the answer to the queries so far.
	FetchIdleSlot func() (idle wire.IdleSlot, isKnown bool)
	// FetchHeldBatches, unless nil, returns agent.Core.ListHeldBatches of the company's agent.
	FetchHeldBatches func() map[string]wire.HeldBatch
	Scheduler        timing.Scheduler
	Logger           *slog.Logger
}

// Connection is the server's end of one authenticated connection.
type Connection interface {
	// Send does not block, and may lose frame.
	Send(frame []byte)
	// GetQueuedBytes returns the size of the frames that wait for the network.
	GetQueuedBytes() int
}

// company holds the limits that all connections of one participant share.
type company struct {
	name           string
	units          *rate.Limiter
	suspendedUntil time.Time
	deliveryState
	fetchState
	viewState
}

// Session is one connection of a participant.
type Session struct {
	server     *Server
	company    *company
	connection Connection
	// subscription is the last one, of epoch. isSubscribed reports that it is not answered yet.
	subscription wire.Subscription
	epoch        uint64
	isSubscribed bool
	window       deliveryWindow
	// viewSubscription is the unanswered one, or zero. nextIdleViewTime is zero before the first delivery of records.
	viewSubscription viewSubscription
	nextIdleViewTime time.Time
	// isCatchingUp reports that the last delivery of records was partial.
	isCatchingUp bool
	// hasHeldBatchQuery applies to the next heartbeat.
	hasHeldBatchQuery bool
}

// Server serves the participants that are connected to one node. It is safe for concurrent use.
type Server struct {
	options      Options
	violationLog rate.Sometimes

	mutex     sync.Mutex
	companies map[string]*company
	units     *rate.Limiter
	deliverer
	fetchQueue
	idleQueries
	heldBatchQueries
}

// NewServer returns a Server without sessions.
func NewServer(options Options) *Server {
	s := &Server{
		options: options, violationLog: rate.Sometimes{Interval: 10 * time.Second}, companies: map[string]*company{},
		units: rate.NewLimiter(totalUnitRate, totalUnitBurst),
	}
	s.deliveryTimer = options.Scheduler.NewTimer(s.deliverEntries)
	s.fetchTimer = options.Scheduler.NewTimer(s.serveFetch)
	s.idleTimer, s.queries = options.Scheduler.NewTimer(s.answerIdleQueries), map[*Session]idleQuery{}
	s.heldBatchTimer = options.Scheduler.NewTimer(s.answerHeldBatchQueries)
	s.deferredHeartbeats = map[*Session]receivedHeartbeat{}
	return s
}

// OpenSession starts to serve a connection that the CA of the company called name has authenticated.
func (s *Server) OpenSession(name string, connection Connection) *Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.companies[name] == nil {
		s.companies[name] = &company{
			name: name, units: rate.NewLimiter(companyUnitRate, companyUnitBurst), deliveryState: newDeliveryState(),
		}
	}
	return &Session{server: s, company: s.companies[name], connection: connection, window: newDeliveryWindow()}
}

// Close reports the end of the connection.
func (s *Session) Close() {
	server := s.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	isSelf := func(other *Session) bool { return other == s }
	server.subscribers = slices.DeleteFunc(server.subscribers, isSelf)
	server.viewSubscribers = slices.DeleteFunc(server.viewSubscribers, isSelf)
	delete(server.queries, s)
	delete(server.deferredHeartbeats, s)
}

// GetMaxFrameBytes returns the size above which the driver must refuse a frame without reading it.
func (s *Session) GetMaxFrameBytes() int {
	if s.server.options.GetView().Keyring.Config.HasFormerMember(s.company.name) {
		return maxDemotedFrameBytes
	}
	return maxFrameBytes
}

// Receive handles a frame, and returns how long the driver must wait before it passes the connection's next one.
func (s *Session) Receive(frame []byte) (delay time.Duration) {
	server, view := s.server, s.server.options.GetView()
	now := server.options.Scheduler.GetTime()
	messages, err := wire.DecodeFrame(frame)
	delay, isAdmitted := s.chargeUnits(now, max(1, len(messages))+len(frame)/messageUnitBytes)
	if !isAdmitted || view.IsAbandoned || view.Keyring.Config.Participants.Find(s.company.name) == nil {
		return delay
	}
	for index := 0; index < len(messages) && err == nil; index++ {
		err = s.dispatch(view, messages[index])
	}
	if err == nil {
		return delay
	}
	server.violationLog.Do(func() {
		server.options.Logger.Warn("participant broke the protocol", "peer", s.company.name, "error", err)
	})
	server.mutex.Lock()
	defer server.mutex.Unlock()
	s.company.suspendedUntil = now.Add(suspensionDuration)
	return max(delay, suspensionDuration)
}

// chargeUnits admits no frame of a company that is suspended, or has evaded its delays through new connections.
func (s *Session) chargeUnits(now time.Time, unitCount int) (delay time.Duration, isAdmitted bool) {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	if now.Before(s.company.suspendedUntil) || s.company.units.TokensAt(now) < -companyUnitBurst {
		return time.Second, false
	}
	// A queue for the total rate would delay every company alike. Its debt instead multiplies the charge, which lowers
	// each company's rate until their sum fits, and delays only those above that rate.
	reserveUnits(s.server.units, now, unitCount)
	multiplier := 1 + max(0, -s.server.units.TokensAt(now))/totalUnitBurst
	return reserveUnits(s.company.units, now, int(math.Round(multiplier*float64(unitCount)))), true
}

// reserveUnits returns the time until limiter has repaid unitCount, which may exceed its burst.
func reserveUnits(limiter *rate.Limiter, now time.Time, unitCount int) (delay time.Duration) {
	for ; unitCount > 0; unitCount -= limiter.Burst() {
		delay = limiter.ReserveN(now, min(unitCount, limiter.Burst())).DelayFrom(now)
	}
	return delay
}

func (s *Session) dispatch(view View, message wire.Message) error {
	switch message.Kind {
	case wire.KindHeartbeat:
		return s.receiveHeartbeat(view, message)
	case wire.KindHeldBatchQuery:
		s.hasHeldBatchQuery = s.server.options.FetchHeldBatches != nil
	case wire.KindBatch:
		return s.receiveBatch(view, message.Body)
	case wire.KindSubscription:
		return s.receiveSubscription(message)
	case wire.KindIdleQuery:
		return s.receiveIdleQuery(message)
	case wire.KindFetchRequest:
		return s.receiveFetchRequest(view, message)
	case wire.KindViewSubscription:
		return s.receiveViewSubscription(message)
	case wire.KindEntryRequest:
		return s.receiveEntryRequest(message)
	}
	return nil
}

func (s *Session) send(messages ...wire.Message) { s.connection.Send(wire.EncodeFrame(messages)) }

// findCertificate returns the highest certificate of epoch.
func (s *Server) findCertificate(view View, epoch uint64) (certificate ledger.Certificate, found bool) {
	if view.Certificate.Epoch == epoch {
		return view.Certificate, view.Certificate.Slot > 0
	}
	return s.options.Chain.GetEpochCertificate(epoch)
}

type receivedHeartbeat struct {
	wire.Heartbeat
	epoch uint64
}

func (s *Session) receiveHeartbeat(view View, message wire.Message) error {
	heartbeat, err := wire.DecodeHeartbeat(message.Body)
	switch received := (receivedHeartbeat{heartbeat, message.Epoch}); {
	case err != nil:
	case s.hasHeldBatchQuery:
		s.deferHeartbeat(received)
	default:
		s.answerHeartbeat(view, received)
	}
	s.hasHeldBatchQuery = false
	return err
}

// answerHeartbeat starts its frame with messages.
func (s *Session) answerHeartbeat(view View, received receivedHeartbeat, messages ...wire.Message) {
	config, slot := view.Keyring.Config, view.Certificate.Slot
	heartbeat := wire.Heartbeat{AppliedSlot: slot, CertifiedSlot: slot}
	messages = append(messages,
		wire.Message{Kind: wire.KindEcho, Epoch: config.Epoch, Body: received.Nonce[:]},
		wire.Message{Kind: wire.KindHeartbeat, Epoch: config.Epoch, Body: heartbeat.Encode()})
	if len(config.Recoveries) > 0 {
		messages = append(messages,
			wire.Message{Kind: wire.KindRecoveries, Epoch: config.Epoch, Body: wire.EncodeRecoveries(config.Recoveries)})
	}
	if certificate, found := s.server.findCertificate(view, received.epoch); found &&
		(certificate.IsRecovery || certificate.Slot > received.CertifiedSlot) {
		messages = append(messages,
			wire.Message{Kind: wire.KindCertificate, Epoch: received.epoch, Body: ledger.AppendCertificate(nil, certificate)})
	}
	if config.Participants.Find(s.company.name).IsViewMember() {
		messages = append(messages, wire.Message{Kind: wire.KindViewScope, Epoch: received.epoch})
	}
	s.send(messages...)
}

// receiveBatch takes an invalid signature or a later format for no violation, because the node may not have the
// sender's new key or rule version yet.
func (s *Session) receiveBatch(view View, body []byte) error {
	reader := codec.NewReader(body)
	batch := ledger.ReadAttachment(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	if batch.Origin != s.company.name {
		return fmt.Errorf("batch has origin %+.40q, expected %s", batch.Origin, s.company.name)
	}
	config := view.Keyring.Config
	if batch.CheckRuleVersion(config) == nil &&
		config.Participants.Verify(view.Keyring.ID, batch.Origin, batch.ComputeStatement(config), batch.Signature) {
		attachment := wire.Attachment{RowVersion: config.GetParticipant(batch.Origin).Version, Batch: batch}
		s.server.options.Forward(attachment.Encode())
	}
	return nil
}
