package service

import "time"

// RequestGroup holds back its requests until ReleaseGroup. They then reach the log together, and so share a batch.
type RequestGroup struct {
	// isReleased is guarded by the mutex of the Service.
	isReleased bool
}

// isHeld is false for a nil group.
func (g *RequestGroup) isHeld() bool { return g != nil && !g.isReleased }

// ReleaseGroup sends the submitted requests of group.
func (s *Service) ReleaseGroup(group *RequestGroup) {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	group.isReleased, s.core.dispatcher.blockedCount = true, 0
	s.sendDispatch(s.getTime())
}

// GetLogDelay returns how long the oldest request that this node has sent to the leader has waited for the company log.
// A private write through this node takes at least that long.
func (s *Service) GetLogDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, open := range s.core.deliveries.open {
		if open.callCount > 0 {
			return s.getTime().Sub(open.sendTime)
		}
	}
	return 0
}
