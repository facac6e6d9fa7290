package relay

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxQueuedFetchCount limits one company's unanswered requests, and maxReadCount the node's concurrent reads.
	maxQueuedFetchCount = 2
	maxReadCount        = 4
	// All fetches from one node take one part in fetchShareDivisor of the link rate, and at most maxFetchedBytesPerSecond.
	fetchShareDivisor        = 8
	maxFetchedBytesPerSecond = 16 << 20
	// fetchOverheadBytes is charged for the proof of each response.
	fetchOverheadBytes = 32 << 10
	// repeatedFetchWeight multiplies the usage of a response with entries before some that the company has been sent.
	repeatedFetchWeight = 16
	fetchBurst          = 100 * time.Millisecond
)

var errSlotEnded = errors.New("the slot has ended")

type queuedFetch struct {
	wire.FetchRequest
	session *Session
	epoch   uint64
}

// fetchState holds the fetches of one company.
type fetchState struct {
	fetches   []queuedFetch
	isReading bool
	// usage is the weighted size of its responses, but at least the Server's servedUsage when a request last arrived.
	usage int64
}

// fetchQueue is the part of a Server that reads older entries. It is a weighted fair queue, so an occasional request
// passes those of any number of flooding companies.
type fetchQueue struct {
	fetching   []*company
	fetchTimer timing.Timer
	readCount  int
	// servedUsage is the highest usage at which a company has been served.
	servedUsage int64
	// paidTime is when the rate of all fetches has covered the responses so far.
	paidTime time.Time
	// removalEnds caches findRemovalEnd by the version of the row.
	removalEnds sync.Map
}

func (s *Session) receiveFetchRequest(view View, message wire.Message) error {
	request, err := wire.DecodeFetchRequest(message.Body)
	if err != nil {
		return err
	}
	fetch := queuedFetch{request, s, message.Epoch}
	if request.TreeSize > view.Certificate.Size || !s.server.enqueueFetch(fetch) {
		fetch.respond(wire.FetchResponse{})
	}
	return nil
}

func (f queuedFetch) respond(response wire.FetchResponse) (byteCount int) {
	response.Start, response.TreeSize = f.Start, f.TreeSize
	body := response.Encode()
	f.session.send(wire.Message{Kind: wire.KindFetchResponse, Epoch: f.epoch, Body: body})
	return len(body)
}

func (s *Server) enqueueFetch(fetch queuedFetch) (isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requester := fetch.session.company
	if slices.Contains(requester.fetches, fetch) {
		return true
	}
	if len(requester.fetches) == maxQueuedFetchCount ||
		fetch.session.connection.GetQueuedBytes() > wire.FullParticipantFetchBytes {
		return false
	}
	if requester.fetches = append(requester.fetches, fetch); len(requester.fetches) == 1 {
		s.fetching, requester.usage = append(s.fetching, requester), max(requester.usage, s.servedUsage)
	}
	s.scheduleFetch()
	return true
}

func (s *Server) scheduleFetch() {
	if len(s.fetching) > 0 {
		now := s.options.Scheduler.GetTime()
		s.fetchTimer.Arm(now.Add(max(s.paidTime.Sub(now), fetchBurst) - fetchBurst))
	}
}

// takeFetch returns the next fetch, if one may start now.
func (s *Server) takeFetch(now time.Time) (fetch queuedFetch, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetchTimer.Disarm()
	var next *company
	for _, requester := range s.fetching {
		if !requester.isReading && (next == nil || requester.usage < next.usage) {
			next = requester
		}
	}
	if next == nil || s.readCount == maxReadCount {
		return queuedFetch{}, false
	}
	defer s.scheduleFetch()
	if s.paidTime.Sub(now) > fetchBurst {
		return queuedFetch{}, false
	}
	fetch = next.fetches[0]
	next.fetches, next.isReading = slices.Delete(next.fetches, 0, 1), true
	s.servedUsage = max(s.servedUsage, next.usage)
	s.fetching = slices.DeleteFunc(s.fetching, func(requester *company) bool { return len(requester.fetches) == 0 })
	s.readCount++
	return fetch, true
}

func (s *Server) serveFetch() {
	now := s.options.Scheduler.GetTime()
	fetch, found := s.takeFetch(now)
	if !found {
		return
	}
	config := s.options.GetView().Keyring.Config
	response, err := s.readEntries(config.Participants.Find(fetch.session.company.name), fetch.FetchRequest)
	s.logReadError(err)
	byteCount := fetchOverheadBytes + fetch.respond(response)
	bytesPerSecond := min(config.GetLinkBytesPerSecond()/fetchShareDivisor, maxFetchedBytesPerSecond)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.paidTime = now.Add(max(s.paidTime.Sub(now), 0) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
	requester := fetch.session.company
	if fetch.Start < requester.deliveredSize {
		byteCount *= repeatedFetchWeight
	}
	requester.usage += int64(byteCount)
	requester.deliveredSize = max(requester.deliveredSize, fetch.Start+uint64(len(response.Entries)))
	s.readCount, requester.isReading = s.readCount-1, false
	s.scheduleFetch()
}

// readEntries gives a removed participant no entry after the slot of its removal.
func (s *Server) readEntries(row *consortium.Participant, request wire.FetchRequest) (wire.FetchResponse, error) {
	if row.Status == consortium.ParticipantRemoved && request.End > row.Version {
		end, err := s.findRemovalEnd(row)
		if request.End = min(request.End, end); err != nil || request.Start >= request.End {
			return wire.FetchResponse{}, err
		}
	}
	return agent.ReadFetchResponse(s.options.Context, s.options.Chain, request, wire.FullParticipantFetchBytes)
}

// findRemovalEnd returns the size of the chain after the slot that has removed row. It returns 0 if that slot has
// no certificate yet.
func (s *Server) findRemovalEnd(row *consortium.Participant) (end uint64, err error) {
	if cached, found := s.removalEnds.Load(row.Version); found {
		return cached.(uint64), nil
	}
	if end = s.options.GetView().Certificate.Size; end <= row.Version {
		return 0, nil
	}
	err = s.options.Chain.Read(s.options.Context, row.Version, end, func(index uint64, entry []byte) error {
		if ledger.EntryKind(entry[0]) != ledger.KindSlotHeader {
			return nil
		}
		end = index
		return errSlotEnded
	})
	if err != nil && !errors.Is(err, errSlotEnded) {
		return 0, err
	}
	s.removalEnds.Store(row.Version, end)
	return end, nil
}
