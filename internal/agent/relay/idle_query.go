package relay

import (
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

type idleQuery struct{ id, epoch uint64 }

// idleQueries is the part of a Server that answers wire.KindIdleQuery. All queries that wait share one call of
// Options.FetchIdleSlot.
type idleQueries struct {
	idleTimer timing.Timer
	// queries holds the last unanswered one of each session.
	queries            map[*Session]idleQuery
	isFetchingIdleSlot bool
}

func (s *Session) receiveIdleQuery(message wire.Message) error {
	server := s.server
	idle, err := wire.DecodeIdleSlot(message.Body)
	if err != nil || server.options.FetchIdleSlot == nil {
		return err
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.queries[s] = idleQuery{idle.QueryID, message.Epoch}
	server.idleTimer.Arm(server.options.Scheduler.GetTime())
	return nil
}

func (s *Server) answerIdleQueries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleTimer.Disarm(); s.isFetchingIdleSlot {
		return
	}
	for s.isFetchingIdleSlot = true; len(s.queries) > 0; {
		queries := s.queries
		s.queries = map[*Session]idleQuery{}
		s.mutex.Unlock()
		if idle, isKnown := s.options.FetchIdleSlot(); isKnown {
			for session, query := range queries {
				idle.QueryID = query.id
				session.send(wire.Message{Kind: wire.KindIdleSlot, Epoch: query.epoch, Body: idle.Encode()})
			}
		}
		s.mutex.Lock()
	}
	s.isFetchingIdleSlot = false
}
