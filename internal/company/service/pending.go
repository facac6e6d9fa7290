package service

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxPendingBytes bounds the unanswered requests of each scope, so that
	// stalled shared writes leave room for private ones.
	maxPendingBytes = 32 << 20
	// pendingOverheadBytes is charged for each request's bookkeeping.
	pendingOverheadBytes = 512
	// A request that seems lost is sent again after resendInterval.
	resendInterval = 2 * time.Second
	// checkInterval is the resolution of deadlines.
	checkInterval = 50 * time.Millisecond
)

// pendingRequest is one unanswered Submit call.
type pendingRequest struct {
	key    replica.RequestKey
	digest replica.RequestDigest
	scope  contract.Scope
	record []byte
	// firstSendTime is that of the oldest copy, and sendTime that of the newest.
	firstSendTime, sendTime time.Time
	deadline                time.Time
	done                    func(Response, error)
	// event is the latest state that the log showed; its Phase is 0 before.
	event      replica.RequestEvent
	isAnswered bool
}

// pendingRequests indexes the unanswered calls. Several can share a key.
type pendingRequests struct {
	mutex sync.Mutex
	byKey map[replica.RequestKey][]*pendingRequest
	// uncertified holds the applied shared requests that await a certificate.
	uncertified  []*pendingRequest
	bytesByScope [contract.Shared + 1]int
	// lastShown describes the request of each scope that the log showed last.
	lastShown    [contract.Shared + 1]struct{ firstSendTime, showTime time.Time }
	isTimerArmed bool
}

// isLost reports whether request is due to be sent again. The leader proposes
// each scope in order, so a request is only queued while earlier ones still
// appear and no later one has. A second copy would lengthen that queue, until
// an overloaded leader committed little but copies.
func (p *pendingRequests) isLost(request *pendingRequest, now time.Time) bool {
	last := p.lastShown[request.scope]
	return request.event.Phase == 0 && now.Sub(request.sendTime) >= resendInterval &&
		(last.firstSendTime.After(request.sendTime) || now.Sub(last.showTime) >= resendInterval)
}

func (p *pendingRequests) init() { p.byKey = map[replica.RequestKey][]*pendingRequest{} }

// remove takes request out of the index. The caller then answers it.
func (p *pendingRequests) remove(request *pendingRequest) {
	request.isAnswered = true
	p.bytesByScope[request.scope] -= len(request.record) + pendingOverheadBytes
	if siblings := p.byKey[request.key]; len(siblings) == 1 {
		delete(p.byKey, request.key)
	} else {
		p.byKey[request.key] = slices.DeleteFunc(slices.Clone(siblings), func(other *pendingRequest) bool { return other == request })
	}
}

// IsAwaited reports whether a client of this node waits for the request id.
func (s *Service) IsAwaited(key replica.RequestKey) bool {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	return len(s.pending.byKey[key]) > 0
}

// GetPendingBytes returns the size of the unanswered requests of scope.
func (s *Service) GetPendingBytes(scope contract.Scope) int {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	return s.pending.bytesByScope[scope]
}

func (s *Service) addRequest(request *pendingRequest) error {
	p := &s.pending
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if byteCount := p.bytesByScope[request.scope]; byteCount >= maxPendingBytes {
		return fmt.Errorf("%w: %d bytes of requests are in flight, limit %d", ErrOverloaded, byteCount, maxPendingBytes)
	}
	p.bytesByScope[request.scope] += len(request.record) + pendingOverheadBytes
	p.byKey[request.key] = append(p.byKey[request.key], request)
	if !p.isTimerArmed {
		p.isTimerArmed = true
		time.AfterFunc(checkInterval, s.checkDeadlines)
	}
	return nil
}

// settleRequests answers the calls that events or a certificate make final.
func (s *Service) settleRequests(events []replica.RequestEvent) {
	p := &s.pending
	var settled []*pendingRequest
	now := time.Now()
	p.mutex.Lock()
	progress := s.GetProgress() // Under the mutex, it covers every request in p.uncertified.
	for _, event := range events {
		for index, request := range p.byKey[event.Key] {
			if request.event.Phase == replica.PhaseApplied {
				continue
			}
			// The event is attributed to the oldest call: a later one's copy may still be queued.
			if last := &p.lastShown[request.scope]; index == 0 && request.event.Phase == 0 {
				last.firstSendTime, last.showTime = request.firstSendTime, now
			}
			request.event = event
			if event.Phase == replica.PhaseExpired || event.Digest != request.digest || s.isFinal(event.RequestState, progress) {
				p.remove(request)
				settled = append(settled, request)
			} else if event.Phase == replica.PhaseApplied {
				p.uncertified = append(p.uncertified, request)
			}
		}
	}
	p.uncertified = slices.DeleteFunc(p.uncertified, func(request *pendingRequest) bool {
		if !request.isAnswered && s.isFinal(request.event.RequestState, progress) {
			p.remove(request)
			settled = append(settled, request)
		}
		return request.isAnswered
	})
	p.mutex.Unlock()
	for _, request := range settled {
		s.answerRequest(request, progress)
	}
}

func (s *Service) answerRequest(request *pendingRequest, progress *replica.Progress) {
	switch event := request.event; {
	case event.Phase == replica.PhaseExpired:
		request.done(Response{}, ErrRequestExpired)
	case event.Digest != request.digest:
		request.done(Response{}, ErrRequestConflict)
	case event.Outcomes != nil:
		request.done(makeResponse(event.RequestState, event.Outcomes, progress), nil)
	default:
		go s.answerFromChain(request)
	}
}

func makeResponse(state replica.RequestState, outcomes []ledger.Outcome, progress *replica.Progress) Response {
	return Response{First: progress.GetPosition(state.Scope, state.FirstIndex), Outcomes: outcomes}
}

// answerFromChain answers a repeated request with its first outcomes.
func (s *Service) answerFromChain(request *pendingRequest) {
	ctx, cancel := context.WithDeadline(context.Background(), request.deadline)
	defer cancel()
	var response Response
	err := s.queryReplica(ctx, func(query *replica.Query) (err error) {
		response, err = readResponse(query, request.event.RequestState)
		return err
	})
	if err != nil {
		response = Response{IsPending: true} // The request was written, so this is no refusal.
	}
	request.done(response, nil)
}

// HandleLeaderChange sends again what the previous leader may have dropped.
func (s *Service) HandleLeaderChange() {
	s.resendRequests(func(request *pendingRequest) bool { return request.event.Phase == 0 })
}

// resendRequests sends the selected requests to the leader in their original order.
func (s *Service) resendRequests(isSelected func(*pendingRequest) bool) {
	var selected []*pendingRequest
	now := time.Now()
	s.pending.mutex.Lock()
	for _, requests := range s.pending.byKey {
		for _, request := range requests {
			if isSelected(request) {
				request.sendTime, selected = now, append(selected, request)
			}
		}
	}
	s.pending.mutex.Unlock()
	slices.SortFunc(selected, func(a, b *pendingRequest) int { return a.deadline.Compare(b.deadline) })
	for _, request := range selected {
		s.options.SendToLeader(request.record)
	}
}

// checkDeadlines runs every checkInterval while a call is unanswered.
func (s *Service) checkDeadlines() {
	now := time.Now()
	s.abandonRequests(func(request *pendingRequest) bool { return !request.deadline.After(now) })
	s.resendRequests(func(request *pendingRequest) bool { return s.pending.isLost(request, now) })
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	if s.pending.isTimerArmed = len(s.pending.byKey) > 0; s.pending.isTimerArmed {
		time.AfterFunc(checkInterval, s.checkDeadlines)
	}
}

// AbandonRequests answers every unanswered call as pending, so that its client
// asks another node.
func (s *Service) AbandonRequests() { s.abandonRequests(func(*pendingRequest) bool { return true }) }

func (s *Service) abandonRequests(isSelected func(*pendingRequest) bool) {
	var abandoned []*pendingRequest
	s.pending.mutex.Lock()
	for _, requests := range s.pending.byKey {
		for _, request := range requests {
			if isSelected(request) {
				s.pending.remove(request)
				abandoned = append(abandoned, request)
			}
		}
	}
	s.pending.mutex.Unlock()
	for _, request := range abandoned {
		request.done(Response{IsPending: true}, nil)
	}
}

// WaitUntilIdle returns once every call is answered, or ctx has ended.
func (s *Service) WaitUntilIdle(ctx context.Context) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for s.GetPendingBytes(contract.Private)+s.GetPendingBytes(contract.Shared) > 0 && ctx.Err() == nil {
		<-ticker.C
	}
}
