package relay

import (
	"maps"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// heldBatchInterval separates the calls of Options.FetchHeldBatches.
const heldBatchInterval = 100 * time.Millisecond

// heldBatchQueries is the part of a Server that answers wire.KindHeldBatchQuery. It defers the heartbeat after the
// query, whose answer lets the participant sign. So the participant need not know whether a relay's release has it.
type heldBatchQueries struct {
	heldBatchTimer timing.Timer
	// deferredHeartbeats holds the last unanswered one of each session.
	deferredHeartbeats    map[*Session]receivedHeartbeat
	isFetchingHeldBatches bool
	nextHeldBatchTime     time.Time
}

func (s *Session) deferHeartbeat(received receivedHeartbeat) {
	server := s.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.deferredHeartbeats[s] = received
	server.scheduleHeldBatchFetch()
}

func (s *Server) scheduleHeldBatchFetch() {
	if now := s.options.Scheduler.GetTime(); !s.isFetchingHeldBatches && len(s.deferredHeartbeats) > 0 {
		s.isFetchingHeldBatches = true
		s.heldBatchTimer.Arm(now.Add(max(s.nextHeldBatchTime.Sub(now), 0)))
	}
}

// answerHeldBatchQueries keeps the heartbeats for another attempt while the agent does not answer.
func (s *Server) answerHeldBatchQueries() {
	s.mutex.Lock()
	s.heldBatchTimer.Disarm()
	heartbeats := maps.Clone(s.deferredHeartbeats)
	s.mutex.Unlock()
	heldBatches := s.options.FetchHeldBatches()
	if heldBatches == nil {
		clear(heartbeats)
	}
	for session, received := range heartbeats {
		var messages []wire.Message
		if held, isHeld := heldBatches[session.company.name]; isHeld {
			messages = append(messages,
				wire.Message{Kind: wire.KindHeldBatch, Epoch: received.epoch, Body: wire.AppendHeldBatch(nil, held)})
		}
		session.answerHeartbeat(s.options.GetView(), received, messages...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.deferredHeartbeats,
		func(session *Session, received receivedHeartbeat) bool { return heartbeats[session] == received })
	s.isFetchingHeldBatches, s.nextHeldBatchTime = false, s.options.Scheduler.GetTime().Add(heldBatchInterval)
	if s.options.Context.Err() == nil {
		s.scheduleHeldBatchFetch()
	}
}
