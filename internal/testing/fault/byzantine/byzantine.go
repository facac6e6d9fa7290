// Package byzantine makes a company misbehave toward the others. It rewrites
// the traffic of a correct agent, and signs what it forges with the company's
// own key. It is passive and deterministic, like the agent's core.
//
// The modes, which can be combined:
//
//	equivocate       sends the victims other batches, blocks, votes and checkpoints than the rest
//	replay           repeats its old messages, and the old batches of all companies
//	slow             delays everything but heartbeats and their echoes to just under the timeout
//	censor           ignores the victims' batches, so that it never proposes them
//	silent           stays connected and sends nothing
//	withhold         sends the victims no blocks or votes, the proposer no batches, and nobody its checkpoint signatures
//	hide-batches     sends its batches and acknowledgements to the proposer only, and nobody its votes or signatures
//	flood            sends signed messages for future views and slots, and fetch requests, just under the rate limit
//	costly-messages  sends the well-formed messages that take their recipients the most processor time
//	false-history    claims a false height, and answers fetches with altered entries, too few, or late
//	censor-relay     neither relays nor serves the participants, or those that are victims; censor and silent do so too
//
// A participant has only the modes silent and flood. Its flood sends every voter its batches, repetitions of them,
// batches with future numbers, and requests for old entries, faster than the voter reads them.
//
// Without named victims, they are the last f members that are not accomplices.
// Accomplices never complain about each other or relay evidence, and vote for
// both blocks of an equivocating accomplice.
package byzantine

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/testing/fault"
)

// slowPercent is the delay of the slow mode, as a percentage of the timeout.
const slowPercent = 85

// Interceptor implements agent.Interceptor for one Core.
type Interceptor struct {
	getBehavior func() fault.Byzantine
	// delayed holds, by member index, the messages that wait for their time.
	delayed          map[int][]delayedMessage
	equivocations    map[slotKey]equivocation
	history          history
	flood            flood
	costly           costlyTraffic
	participantFlood participantFlood
	// responseCount selects the next kind of false fetch response.
	responseCount int
}

type delayedMessage struct {
	wire.Message
	sendAt time.Duration
}

// New returns an Interceptor that calls getBehavior at each step, so that the
// modes can change while the agent runs.
func New(getBehavior func() fault.Byzantine) *Interceptor {
	return &Interceptor{
		getBehavior:   getBehavior,
		delayed:       map[int][]delayedMessage{},
		equivocations: map[slotKey]equivocation{},
	}
}

// scope combines the behavior and the agent's state during one call.
type scope struct {
	agent.Environment
	fault.Byzantine
}

func (s *scope) hasMode(mode string) bool { return slices.Contains(s.Modes, mode) }

func (s *scope) isAccomplice(member int) bool {
	return member == s.Self || slices.Contains(s.Accomplices, s.Keyring.Config.Members[member].Name)
}

func (s *scope) isVictim(member int) bool {
	config := s.Keyring.Config
	if member < 0 || s.isAccomplice(member) {
		return false
	}
	if len(s.Victims) > 0 {
		return slices.Contains(s.Victims, config.Members[member].Name)
	}
	laterCount := 0
	for later := member + 1; later < len(config.Members); later++ {
		if !s.isAccomplice(later) {
			laterCount++
		}
	}
	return laterCount < max(1, config.FaultCount)
}

// getAccusedProposer returns the member index of the last proposer that complaint asks to replace.
func (s *scope) getAccusedProposer(complaint bft.Complaint) int {
	view := bft.NewSchedule(s.Keyring).GetPreviousView(complaint.NextView)
	return int(view % uint64(len(s.Keyring.Config.Members)))
}

func (s *scope) newMessage(kind wire.Kind, body []byte) wire.Message {
	return wire.Message{Kind: kind, Epoch: s.Keyring.Config.Epoch, Body: body}
}

// decodeEngineMessage returns nil unless message is one of the built-in engines'.
func decodeEngineMessage(message wire.Message) bft.Message {
	if message.Kind != wire.KindEngine {
		return nil
	}
	decoded, _ := bft.DecodeMessage(message.Body)
	return decoded
}

// Admit implements agent.Interceptor.
func (i *Interceptor) Admit(environment agent.Environment, from int, message wire.Message) bool {
	s := &scope{environment, i.getBehavior()}
	if len(s.Modes) == 0 || s.Signer == nil || s.Self < 0 {
		return true
	}
	if message.Kind == wire.KindBatch {
		if s.hasMode("replay") {
			i.history.add(message)
		}
		if s.hasMode("censor") {
			batch, err := wire.DecodeBatch(message.Body)
			return err != nil || !s.isVictim(s.Keyring.Config.FindMember(batch.Origin))
		}
	}
	if proposal, isProposal := decodeEngineMessage(message).(bft.Proposal); isProposal && s.isAccomplice(from) {
		return !i.recordAccompliceProposal(s, proposal)
	}
	return message.Kind != wire.KindEvidence
}

// Rewrite implements agent.Interceptor.
func (i *Interceptor) Rewrite(
	environment agent.Environment,
	to int,
	messages []wire.Message,
) ([]wire.Message, time.Duration) {
	s := &scope{environment, i.getBehavior()}
	switch {
	case len(s.Modes) == 0 || s.Signer == nil:
		if len(i.delayed[to]) > 0 {
			messages = append(i.releaseDelayed(s.Now, to), messages...)
		}
		return messages, i.getReleaseTime(to)
	case s.hasMode("silent"):
		return nil, 0
	case s.Self < 0:
		return i.rewriteAsParticipant(s, to, messages)
	}
	var rewritten []wire.Message
	for _, original := range messages {
		for _, message := range i.rewriteMessage(s, to, original) {
			if s.hasMode("slow") && message.Kind != wire.KindHeartbeat && message.Kind != wire.KindEcho {
				i.delayMessage(to, message, s.Now+s.Timeout*slowPercent/100)
			} else {
				rewritten = append(rewritten, message)
			}
		}
	}
	rewritten = append(i.releaseDelayed(s.Now, to), rewritten...)
	deadline := i.getReleaseTime(to)
	if s.hasMode("replay") && len(messages) > 0 {
		rewritten = append(rewritten, i.history.replay(messages)...)
	}
	if s.hasMode("flood") && !s.isAccomplice(to) {
		rewritten = append(rewritten, i.flood.takeBurst(s, to)...)
		if next := i.flood.nextAt[to]; deadline == 0 || next < deadline {
			deadline = next
		}
	}
	if s.hasMode("costly-messages") && !s.isAccomplice(to) {
		rewritten = append(rewritten, i.costly.takeBurst(s, to, messages)...)
		if next := i.costly.nextAt[to]; deadline == 0 || next < deadline {
			deadline = next
		}
	}
	return rewritten, deadline
}

func (i *Interceptor) rewriteMessage(s *scope, to int, message wire.Message) []wire.Message {
	decoded := decodeEngineMessage(message)
	complaint, isComplaint := decoded.(bft.Complaint)
	switch {
	case message.Kind == wire.KindEvidence:
		return nil
	case isComplaint && s.isAccomplice(s.getAccusedProposer(complaint)):
		return nil
	case s.hasMode("withhold") && isWithheld(s, to, message.Kind):
		return nil
	case s.hasMode("hide-batches") && isHidden(s, to, message.Kind):
		return nil
	case s.hasMode("false-history") && (message.Kind == wire.KindHeartbeat || message.Kind == wire.KindFetchResponse):
		return i.falsifyHistory(s, to, message)
	case s.hasMode("equivocate"):
		return i.equivocate(s, to, message, decoded)
	}
	return []wire.Message{message}
}

func isWithheld(s *scope, to int, kind wire.Kind) bool {
	switch kind {
	case wire.KindShare, wire.KindCertificate, wire.KindFetchResponse:
		return !s.isAccomplice(to)
	case wire.KindEngine, wire.KindOutline:
		return s.isVictim(to)
	case wire.KindBatch:
		return to == s.View.Proposer && !s.isAccomplice(to)
	default:
		return false
	}
}

func isHidden(s *scope, to int, kind wire.Kind) bool {
	switch kind {
	case wire.KindBatch, wire.KindAcknowledgement:
		return to != s.View.Proposer && !s.isAccomplice(to)
	case wire.KindEngine, wire.KindShare, wire.KindCertificate:
		return !s.isAccomplice(to)
	default:
		return false
	}
}

func (i *Interceptor) delayMessage(to int, message wire.Message, sendAt time.Duration) {
	i.delayed[to] = append(i.delayed[to], delayedMessage{message, sendAt})
}

func (i *Interceptor) releaseDelayed(now time.Duration, to int) []wire.Message {
	var released []wire.Message
	queue := i.delayed[to]
	for ; len(queue) > 0 && queue[0].sendAt <= now; queue = queue[1:] {
		released = append(released, queue[0].Message)
	}
	i.delayed[to] = queue
	return released
}

// getReleaseTime returns when the next delayed message for to is due, or 0.
func (i *Interceptor) getReleaseTime(to int) time.Duration {
	if queue := i.delayed[to]; len(queue) > 0 {
		return queue[0].sendAt
	}
	return 0
}
