package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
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
	// maxClassExcessBytes limits the credit that a class gains while it has no fetch.
	maxClassExcessBytes = 2 * wire.FullParticipantFetchBytes
	fetchBurst          = 100 * time.Millisecond
	// minFreeEntryCount is also the least charge of a free fetch, for its proof.
	minFreeEntryCount = 128
)

// A fetch is repeated if it starts before an entry that its company has been sent. The two classes have equal shares of
// the rate, so any number of companies that repeat their fetches leave half of it to those that catch up.
const (
	advancingClass = iota
	repeatedClass
	fetchClassCount
)

type queuedFetch struct {
	// kind is that of the request, which is in FetchRequest, view or entry.
	kind wire.Kind
	wire.FetchRequest
	view    viewSubscription
	entry   wire.EntryRequest
	session *Session
	epoch   uint64
	// class and isFree are set by takeFetch. A free fetch is charged to fetchState.freeEntryCount, and to no rate.
	class  int
	isFree bool
}

// fetchState holds the fetches of one company.
type fetchState struct {
	fetches   []queuedFetch
	isReading bool
	// usage is the size of its responses in each class, but at least the Server's servedUsage when it was last served.
	usage [fetchClassCount]int64
	// freeEntryCount is the node's part of the entries that the company would have been delivered up to creditedSize.
	// Without it, participants that fall behind together could fetch more slowly than the chain grows.
	freeEntryCount float64
	creditedSize   uint64
}

// accrueFreeEntries adds the growth of the chain, of which each of n - f voters serves an equal part.
func (c *company) accrueFreeEntries(view View) {
	if size := view.Certificate.Size; size > c.creditedSize {
		part := float64(size-cmp.Or(c.creditedSize, size)) / float64(view.Keyring.Config.GetQuorum())
		c.freeEntryCount, c.creditedSize = min(c.freeEntryCount+part, wire.MaxFetchEntryCount), size
	}
}

// hasFreeFetch ignores the class, because a company that fetches from several voters asks each out of order.
func (c *company) hasFreeFetch() bool {
	return !c.isReading && c.freeEntryCount >= minFreeEntryCount && c.fetches[0].kind == wire.KindFetchRequest
}

// getFetchClass returns the class of the company's next fetch.
func (c *company) getFetchClass() int {
	if next := &c.fetches[0]; next.kind == wire.KindFetchRequest && next.Start < c.deliveredSize ||
		next.kind == wire.KindViewSubscription && c.isRepeated(next.view.Request) {
		return repeatedClass
	}
	return advancingClass
}

// fetchQueue is the part of a Server that reads older entries. Each class is a fair queue, so an occasional request
// passes those of any number of flooding companies.
type fetchQueue struct {
	fetching   []*company
	fetchTimer timing.Timer
	readCount  int
	// servedUsage is the highest usage at which a company has been served in each class.
	servedUsage [fetchClassCount]int64
	// repeatedExcessBytes is by how much the repeated class is ahead, within maxClassExcessBytes.
	repeatedExcessBytes int
	// paidTime is when the rate of all fetches has covered the responses so far.
	paidTime time.Time
	// slotEnds caches findSlotEnd.
	slotEnds sync.Map
}

func (s *Session) receiveFetchRequest(view View, message wire.Message) error {
	request, err := wire.DecodeFetchRequest(message.Body)
	if err != nil {
		return err
	}
	fetch := queuedFetch{kind: message.Kind, FetchRequest: request, session: s, epoch: message.Epoch}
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
		s.fetching = append(s.fetching, requester)
	}
	s.scheduleFetch()
	return true
}

func (s *Server) scheduleFetch() {
	if now := s.options.Scheduler.GetTime(); s.findFreeRequester() != nil {
		s.fetchTimer.Arm(now)
	} else if len(s.fetching) > 0 {
		s.fetchTimer.Arm(now.Add(max(s.paidTime.Sub(now), fetchBurst) - fetchBurst))
	}
}

// findFreeRequester returns a company whose next fetch is free, or nil.
func (s *Server) findFreeRequester() *company {
	view := s.options.GetView()
	for _, requester := range s.fetching {
		if requester.accrueFreeEntries(view); requester.hasFreeFetch() {
			return requester
		}
	}
	return nil
}

// selectRequester returns the company whose fetch is next, or nil.
func (s *Server) selectRequester() *company {
	var first [fetchClassCount]*company
	for _, requester := range s.fetching {
		class := requester.getFetchClass()
		if !requester.isReading && (first[class] == nil || requester.usage[class] < first[class].usage[class]) {
			first[class] = requester
		}
	}
	if s.repeatedExcessBytes < 0 {
		return cmp.Or(first[repeatedClass], first[advancingClass])
	}
	return cmp.Or(first[advancingClass], first[repeatedClass])
}

// takeFetch returns the next fetch, if one may start now.
func (s *Server) takeFetch(now time.Time) (fetch queuedFetch, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetchTimer.Disarm()
	free := s.findFreeRequester()
	next := cmp.Or(free, s.selectRequester())
	if next == nil || s.readCount == maxReadCount {
		return queuedFetch{}, false
	}
	defer s.scheduleFetch()
	if free == nil && s.paidTime.Sub(now) > fetchBurst {
		return queuedFetch{}, false
	}
	class := next.getFetchClass()
	fetch = next.fetches[0]
	fetch.class, fetch.isFree = class, free != nil
	next.fetches, next.isReading = slices.Delete(next.fetches, 0, 1), true
	s.fetching = slices.DeleteFunc(s.fetching, func(requester *company) bool { return len(requester.fetches) == 0 })
	s.readCount++
	if !fetch.isFree {
		next.usage[class] = max(next.usage[class], s.servedUsage[class])
		s.servedUsage[class] = next.usage[class]
		s.chargeRate(now, fetchOverheadBytes) // At the limit of the rate, fetches thus start one by one, in their order.
	}
	return fetch, true
}

func (s *Server) chargeRate(now time.Time, byteCount int) {
	linkRate := s.options.GetView().Keyring.Config.GetLinkBytesPerSecond()
	bytesPerSecond := min(linkRate/fetchShareDivisor, maxFetchedBytesPerSecond)
	s.paidTime = now.Add(max(s.paidTime.Sub(now), 0) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
}

func (s *Server) serveFetch() {
	now := s.options.Scheduler.GetTime()
	fetch, found := s.takeFetch(now)
	if !found {
		return
	}
	var response wire.FetchResponse
	byteCount := fetchOverheadBytes
	switch fetch.kind {
	case wire.KindViewSubscription:
		byteCount += s.serveViewFetch(&fetch.view)
	case wire.KindEntryRequest:
		byteCount += s.serveEntryFetch(fetch)
	default:
		var err error
		response, err = s.readEntries(s.options.GetView().Keyring.Config, fetch.session.company.name, fetch.FetchRequest)
		s.logReadError(err)
		byteCount += fetch.respond(response)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	requester := fetch.session.company
	if fetch.isFree {
		requester.freeEntryCount -= float64(max(len(response.Entries), minFreeEntryCount))
	} else {
		s.chargeRate(now, byteCount-fetchOverheadBytes)
		if requester.usage[fetch.class] += int64(byteCount); fetch.class == advancingClass {
			byteCount = -byteCount
		}
		s.repeatedExcessBytes = min(max(s.repeatedExcessBytes+byteCount, -maxClassExcessBytes), maxClassExcessBytes)
	}
	requester.deliveredSize = max(requester.deliveredSize, fetch.Start+uint64(len(response.Entries)))
	s.readCount, requester.isReading = s.readCount-1, false
	s.scheduleFetch()
}
