package node

import (
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/relay"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// relayLeaderTimeout is how long a node without a leader keeps its participants. It exceeds an ordinary election.
const relayLeaderTimeout = 2 * time.Second

// participation holds both ends of the participants' protocol, because governance can change the company's role.
type participation struct {
	listener *transport.ParticipantListener
	server   *relay.Server
	dialer   *transport.RelayDialer

	// mutex guards the next fields, and orders the activations of the link.
	mutex sync.Mutex
	// usesOnlyRelays reports that the link has no peers but those of listLinkCallers.
	usesOnlyRelays bool
	// activateLink is nil unless the node leads. It closes the connections of an earlier call.
	activateLink func()
}

func (n *node) getConsortiumConfig() *consortium.Config {
	return n.service.GetProgress().Keyring.Config
}

// openParticipation takes the options of the link.
func (n *node) openParticipation(options transport.Options) {
	n.participation.dialer = transport.NewRelayDialer(n.ctx, options)
	n.participation.listener = n.link.ListenForParticipants(n.getConsortiumConfig,
		func(company string, connection *transport.ParticipantConnection) transport.ParticipantSession {
			session := n.participation.server.OpenSession(company, connection)
			if n.faults != nil {
				return n.faults.WrapSession(company, session)
			}
			return session
		})
	n.participation.listener.CheckAvailable = func() error {
		view := n.service.GetView()
		return cmp.Or(view.CheckAvailable(), view.CheckLeader(time.Now(), relayLeaderTimeout))
	}
	n.mesh.Handle(channelAttachment, func(_ string, attachment []byte) { n.passAttachmentToAgent(attachment) })
	n.mesh.HandleStream(heldBatchesService, n.serveHeldBatches)
}

// startParticipation precedes the start of the link.
func (n *node) startParticipation() {
	n.participation.server = relay.NewServer(relay.Options{
		Context: n.ctx, Chain: replica.SharedChain{Replica: n.replica}, Forward: n.forwardAttachment,
		Scheduler: timing.SystemScheduler, Logger: n.Logger, FetchIdleSlot: n.fetchIdleSlotForParticipants,
		FetchHeldBatches: n.fetchHeldBatches,
		GetView: func() relay.View {
			progress := n.service.GetProgress()
			return relay.View{
				Keyring: progress.Keyring, Certificate: progress.Certificate, IsAbandoned: progress.AbandonedIndex != 0,
			}
		},
	})
	n.group.Go(n.followParticipants)
	n.group.Go(n.limitParticipantMemory)
}

// followParticipants reports each new certificate to the relay.Server, and each change of the rows to the listener.
func (n *node) followParticipants() error {
	for followed := n.service.GetProgress(); n.ctx.Err() == nil; {
		if config := followed.Keyring.Config; config.Participants == nil || !config.IsVoter(n.Config.Company) {
			timing.Sleep(n.ctx, epochCheckInterval) // A node without participants is not woken for each log entry.
		}
		progress, err := n.service.WaitForProgress(n.ctx, func(progress *replica.Progress) bool {
			return progress.Certificate.Size != followed.Certificate.Size || progress.Keyring != followed.Keyring
		})
		if err != nil {
			timing.Sleep(n.ctx, epochCheckInterval)
			continue
		}
		if n.participation.server.HandleCertificate(); progress.Keyring != followed.Keyring {
			n.participation.listener.CloseOutdatedConnections()
		}
		followed = progress
	}
	return nil
}

// forwardAttachment implements relay.Options.Forward.
func (n *node) forwardAttachment(attachment []byte) {
	if leader := n.getLeader(); leader == n.Config.Name {
		n.passAttachmentToAgent(attachment)
	} else {
		n.mesh.Send(leader, channelAttachment, attachment)
	}
}

func (n *node) passAttachmentToAgent(encoded []byte) {
	attachment, err := wire.DecodeAttachment(encoded)
	if runner := n.agent.Load(); runner != nil && err == nil {
		runner.AddAttachment(attachment)
	}
}

// connectToMembers makes the link dial members, unless the company is a participant, and the dialer, unless it is one
// of them. A company that the ledger does not name yet may become either, and so tries both.
func (n *node) connectToMembers(members []consortium.Member) {
	config := n.getConsortiumConfig()
	var voters []consortium.Member
	for _, member := range members {
		if member.Name == n.Config.Company {
			voters = nil
			break
		}
		voters = append(voters, member)
	}
	p := &n.participation
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialer.SetVoters(voters)
	usedOnlyRelays := p.usesOnlyRelays
	if p.usesOnlyRelays = voters != nil && agent.IsParticipant(config, n.Config.Company); p.usesOnlyRelays {
		members = listLinkCallers(config, n.Config.Company, voters)
	}
	if n.link.SetMembers(members); p.usesOnlyRelays != usedOnlyRelays && p.activateLink != nil {
		p.activateLink()
	}
}

// sendToCompany implements agent.RunnerOptions.Send. A removed voter that returns as a participant has both
// connections, and its link gets no entry after the removal.
func (n *node) sendToCompany(peer string, class link.Class, frame []byte) {
	company, isCaller := strings.CutSuffix(peer, linkCallerSuffix)
	if isCaller || !n.participation.dialer.Send(company, frame) {
		n.link.Send(company, class, frame)
	}
}

// dialCompanyStream opens a stream to a service of any node of a voter.
func (n *node) dialCompanyStream(ctx context.Context, company, service string) (net.Conn, error) {
	if agent.IsParticipant(n.getConsortiumConfig(), n.Config.Company) {
		return n.participation.dialer.DialStream(ctx, company, service)
	}
	return n.link.DialStream(ctx, company, "", service)
}

// handleCompanyStream serves a stream service to the other voters and to the participants.
func (n *node) handleCompanyStream(service string, handler func(company string, stream net.Conn)) {
	n.link.HandleStream(service, handler)
	n.participation.listener.HandleStream(service, handler)
}

// activateConnections passes the events of the link and of the dialer to runner.
func (n *node) activateConnections(term uint64, runner *agent.Runner) {
	var mutex sync.Mutex
	linked, dialed := map[string]bool{}, map[string]bool{}
	p := &n.participation
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activateLink = func() {
		if p.usesOnlyRelays {
			n.link.Activate(term, linkCallerHandler{runner})
		} else {
			n.link.Activate(term, pathHandler{runner, &mutex, linked, dialed})
		}
	}
	p.activateLink()
	p.dialer.SetHandler(pathHandler{runner, &mutex, dialed, linked})
}

func (n *node) deactivateConnections() {
	p := &n.participation
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activateLink = nil
	n.link.Deactivate()
	p.dialer.SetHandler(nil)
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
