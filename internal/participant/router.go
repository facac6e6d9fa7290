// Package participant connects a node to the other companies according to its company's role, serves the participants
// of a voter, and limits the memory of a participant's node.
package participant

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/relay"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// relayLeaderTimeout is how long a node without a leader keeps its participants. It exceeds an ordinary election.
const relayLeaderTimeout = 2 * time.Second

// availabilityCheckInterval is how soon a node that has become unavailable closes its participants' connections.
const availabilityCheckInterval = 250 * time.Millisecond

// Options are what a Router reads and calls.
type Options struct {
	Company string
	Service *service.Service
	Chain   replica.SharedChain
	// Link connects the voters, and was created with LinkOptions.
	Link        *transport.Link
	LinkOptions transport.Options
	Agent       AgentProxy
	// FindLastCheckpoint returns the end of the last epoch of a removed or demoted company.
	FindLastCheckpoint func(company string) (ledger.Checkpoint, bool)
	// WrapSession, unless nil, injects faults into each participant's session.
	WrapSession func(company string, session transport.ParticipantSession) transport.ParticipantSession
	Budget      *background.Budget
	Logger      *slog.Logger
}

// AgentProxy reaches the company's agent from any of its nodes. Its methods implement those of relay.Options.
type AgentProxy interface {
	ForwardAttachment(attachment []byte)
	FetchIdleSlot(ctx context.Context) (idle wire.IdleSlot, isKnown bool)
	FetchHeldBatches(ctx context.Context) map[string]wire.HeldBatch
}

// Router carries a node's messages and streams to the other companies: on the link for a voter, and through the voters'
// relays for a participant. It holds both ends of the participants' protocol, because governance can change the role.
type Router struct {
	Options
	listener *transport.ParticipantListener
	server   *relay.Server
	dialer   *transport.RelayDialer
	// gapFillRequests has room for one.
	gapFillRequests chan struct{}

	// mutex guards the next fields, and orders the activations of the link.
	mutex sync.Mutex
	// usesOnlyRelays reports that the link has no peers but those of listLinkCallers.
	usesOnlyRelays bool
	// activateLink is nil unless the node leads. It closes the connections of an earlier call.
	activateLink func()
	// agentRelays is the last argument of SetRelays in this term, or nil. follower selects the relays without it.
	agentRelays []string
	follower    followerRelays
}

// NewRouter must be called before the link runs. Its connections to relays end with ctx.
func NewRouter(ctx context.Context, options Options) *Router {
	r := &Router{Options: options, dialer: transport.NewRelayDialer(ctx, options.LinkOptions)}
	r.gapFillRequests = make(chan struct{}, 1)
	r.server = relay.NewServer(relay.Options{
		Context: ctx, Chain: r.Chain, Forward: r.Agent.ForwardAttachment, Scheduler: timing.SystemScheduler, Logger: r.Logger,
		ReadViews: r.Chain.ReadViews, RequestGapFill: r.requestGapFill,
		FetchIdleSlot:    func() (wire.IdleSlot, bool) { return r.Agent.FetchIdleSlot(ctx) },
		FetchHeldBatches: func() map[string]wire.HeldBatch { return r.Agent.FetchHeldBatches(ctx) },
		GetView: func() relay.View {
			progress := r.Service.GetProgress()
			return relay.View{
				Keyring: progress.Keyring, Certificate: progress.Certificate, IsAbandoned: progress.AbandonedIndex != 0,
			}
		},
	})
	r.listener = r.Link.ListenForParticipants(r.Service.GetConfig, r.openSession)
	r.listener.CheckAvailable = func() error {
		view := r.Service.GetView()
		return cmp.Or(view.CheckAvailable(), view.CheckLeader(time.Now(), relayLeaderTimeout))
	}
	return r
}

func (r *Router) openSession(company string, connection *transport.ParticipantConnection) transport.ParticipantSession {
	session := r.server.OpenSession(company, connection)
	if r.WrapSession != nil {
		return r.WrapSession(company, session)
	}
	return session
}

// Run keeps the connected participants up to date until ctx ends.
func (r *Router) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.followProgress(ctx) })
	tasks.Go(func() { r.fillGaps(ctx) })
	for timing.WaitForTick(ctx, availabilityCheckInterval) {
		r.listener.CloseConnectionsIfUnavailable()
		r.mutex.Lock()
		if r.usesOnlyRelays && r.agentRelays == nil {
			r.selectRelaysLocked()
		}
		r.mutex.Unlock()
	}
	return nil
}

// followProgress reports each new certificate to the relay.Server, and each change of the rows to the listener.
func (r *Router) followProgress(ctx context.Context) {
	for followed := r.Service.GetProgress(); ; {
		// A node without participants is not woken for each log entry. A demoted voter serves only those that lag.
		if config := followed.Keyring.Config; config.Participants == nil {
			r.Service.WaitForKeyringChange(ctx, followed.Keyring, 0)
		} else if !config.IsVoter(r.Company) {
			timing.Sleep(ctx, availabilityCheckInterval)
		}
		progress, err := r.Service.WaitForReplica(ctx, func(progress *replica.Progress) bool {
			return (progress.Certificate.Size != followed.Certificate.Size || progress.Keyring != followed.Keyring) &&
				r.Service.CheckAvailable() == nil
		})
		if err != nil || ctx.Err() != nil {
			return
		}
		if r.server.HandleCertificate(); progress.Keyring != followed.Keyring {
			r.listener.CloseOutdatedConnections()
		}
		followed = progress
	}
}

// ReachesRelays reports whether a participant's node is connected to a voter, and has failed to reach at most f.
func (r *Router) ReachesRelays() bool {
	config := r.Service.GetConfig()
	connected, unreachable := r.dialer.ListVoters()
	unreachable = slices.DeleteFunc(unreachable, func(name string) bool { return !config.IsVoter(name) })
	return slices.ContainsFunc(connected, config.IsVoter) && len(unreachable) <= config.FaultCount
}

// SetRelays implements agent.RunnerOptions.SetRelays.
func (r *Router) SetRelays(voters []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.activateLink != nil {
		r.agentRelays, r.follower = voters, followerRelays{}
		r.selectRelaysLocked()
	}
}

func (r *Router) selectRelaysLocked() {
	switch {
	case !r.usesOnlyRelays:
		r.dialer.SelectVoters(nil)
	case r.agentRelays != nil:
		r.dialer.SelectVoters(r.agentRelays)
	default:
		connected, unreachable := r.dialer.ListVoters()
		r.dialer.SelectVoters(r.follower.selectVoters(time.Now(), r.Service.GetConfig(), connected, unreachable))
	}
}

// GetRefusal returns why the last handshake with company failed, or nil.
func (r *Router) GetRefusal(company string) error {
	return cmp.Or(r.Link.GetRefusal(company), r.dialer.GetRefusal(company))
}

// GetSentBytes counts the TCP payload that the node has sent to other companies.
func (r *Router) GetSentBytes() uint64 {
	return r.Link.GetSentBytes() + r.listener.GetSentBytes() + r.dialer.GetSentBytes()
}

// SetMembers makes the link dial members, unless the company is a participant, and the dialer, unless it is one
// of them. A company that the ledger does not name yet may become either, and so tries both.
func (r *Router) SetMembers(members []consortium.Member) {
	config := r.Service.GetConfig()
	var voters []consortium.Member
	for _, member := range members {
		if member.Name == r.Company {
			voters = nil
			break
		}
		voters = append(voters, member)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usedOnlyRelays := r.usesOnlyRelays
	if r.usesOnlyRelays = voters != nil && agent.IsParticipant(config, r.Company); r.usesOnlyRelays {
		members = listLinkCallers(config, r.Company, voters)
	}
	if voters != nil { // A promoted company must not dial the voters that it is about to drop.
		r.selectRelaysLocked()
	}
	r.dialer.SetVoters(voters)
	if r.Link.SetMembers(members); r.usesOnlyRelays != usedOnlyRelays && r.activateLink != nil {
		r.activateLink()
	}
}

// Send implements agent.RunnerOptions.Send. A removed voter that returns as a participant has both
// connections, and its link gets no entry after the removal.
func (r *Router) Send(peer string, class link.Class, frame []byte) {
	company, isCaller := strings.CutSuffix(peer, linkCallerSuffix)
	if isCaller || !r.dialer.Send(company, frame) {
		r.Link.Send(company, class, frame)
	}
}

// DialStream opens a stream to a service of any node of a voter.
func (r *Router) DialStream(ctx context.Context, company, service string) (net.Conn, error) {
	if agent.IsParticipant(r.Service.GetConfig(), r.Company) {
		return r.dialer.DialStream(ctx, company, service)
	}
	return r.Link.DialStream(ctx, company, "", service)
}

// HandleStream serves a stream service to the other voters and to the participants.
func (r *Router) HandleStream(service string, handler func(company string, stream net.Conn)) {
	r.Link.HandleStream(service, handler)
	r.listener.HandleStream(service, handler)
}

// Activate passes the events of the link and of the dialer to runner.
func (r *Router) Activate(term uint64, runner *agent.Runner) {
	var mutex sync.Mutex
	linked, dialed := map[string]bool{}, map[string]bool{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activateLink = func() {
		if r.usesOnlyRelays {
			r.Link.Activate(term, linkCallerHandler{runner})
		} else {
			r.Link.Activate(term, pathHandler{runner, &mutex, linked, dialed})
		}
	}
	r.activateLink()
	r.dialer.SetHandler(pathHandler{runner, &mutex, dialed, linked})
}

// Deactivate ends the effect of Activate.
func (r *Router) Deactivate() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activateLink, r.agentRelays = nil, nil
	r.Link.Deactivate()
	r.dialer.SetHandler(nil)
}

// pathHandler handles one of two paths to the same companies. A company is disconnected only if both paths are.
type pathHandler struct {
	transport.LinkHandler
	mutex                         *sync.Mutex
	isConnected, isOtherConnected map[string]bool
}

func (h pathHandler) HandleConnect(company string)    { h.setConnected(company, true) }
func (h pathHandler) HandleDisconnect(company string) { h.setConnected(company, false) }

func (h pathHandler) setConnected(company string, isConnected bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isConnected[company] = isConnected; isConnected || h.isOtherConnected[company] {
		h.LinkHandler.HandleConnect(company)
	} else {
		h.LinkHandler.HandleDisconnect(company)
	}
}
