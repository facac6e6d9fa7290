package relay

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	memberview "github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// IdleViewInterval separates the deliveries without a record, which show a view member that it lacks none.
	IdleViewInterval = 5 * time.Second
	// A live delivery has at most maxLiveRecordCount records, of the last maxLiveEntryCount entries. Any other can wait
	// for the disk or the archive, and so is a fetch.
	maxLiveRecordCount = 256
	maxLiveEntryCount  = 256 << 10
	// These are the viewlog.Limits.ChunkBytes of a live delivery, of one whose records the company has been sent before,
	// and of a fetch.
	liveChunkBytes, repeatedChunkBytes = 64 << 10, 4 << 10
	fetchedChunkBytes                  = wire.FullParticipantFetchBytes / 2
	// entryReadChargeBytes is charged for each entry that is read to decide a wire.EntryRequest.
	entryReadChargeBytes = 1 << 10
)

// viewState limits the deliveries to one view member.
type viewState struct {
	// deliveredRecordCount is the highest sum of the sizes of its logs that it has been sent.
	deliveredRecordCount uint64
	// expeditedBatchEnd is the last viewlog.Backlog.BatchEnd for which it has been sent a delivery at once.
	expeditedBatchEnd uint64
}

func (s *viewState) isRepeated(request memberview.Request) bool {
	return request.OwnSize+request.PublicSize < s.deliveredRecordCount
}

// viewSubscription is a wire.ViewSubscription with the epoch of its message.
type viewSubscription struct {
	wire.ViewSubscription
	session *Session
	epoch   uint64
}

// needsEpochEnd reports whether the member cannot verify a trailer under certificate or any later one.
func (s *viewSubscription) needsEpochEnd(certificate *ledger.Certificate) bool {
	return s.epoch < certificate.Epoch || s.epoch == certificate.Epoch && certificate.IsRecovery
}

// respond sends delivery, which may be nil, and returns the size of its message.
func (s *viewSubscription) respond(delivery *memberview.Delivery) (byteCount int) {
	body := wire.ViewDelivery{ID: s.ID, Delivery: delivery}.Encode()
	s.session.send(wire.Message{Kind: wire.KindViewDelivery, Epoch: s.epoch, Body: body})
	if delivery != nil {
		server, member := s.session.server, s.session.company
		server.mutex.Lock()
		defer server.mutex.Unlock()
		member.deliveredRecordCount = max(member.deliveredRecordCount,
			delivery.Own.Start+delivery.Public.Start+uint64(len(delivery.Own.Records)+len(delivery.Public.Records)))
		if len(delivery.EpochEnds) == 0 && delivery.Image == nil {
			s.session.isCatchingUp = isPartial(delivery)
			s.session.nextIdleViewTime = server.options.Scheduler.GetTime().Add(IdleViewInterval)
		}
	}
	return len(body)
}

// isPartial reports whether delivery lacks the last records of a log.
func isPartial(delivery *memberview.Delivery) bool {
	return len(delivery.Own.Proof)+len(delivery.Public.Proof) > 0
}

// enqueue makes the subscription a fetch.
func (s *viewSubscription) enqueue() {
	if !s.session.server.enqueueFetch(queuedFetch{session: s.session, kind: wire.KindViewSubscription, view: *s}) {
		s.respond(nil)
	}
}

func (s *Session) receiveViewSubscription(message wire.Message) error {
	subscription, err := wire.DecodeViewSubscription(message.Body)
	if err != nil {
		return err
	}
	server := s.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if s.viewSubscription.session == nil {
		server.viewSubscribers = append(server.viewSubscribers, s)
	}
	s.viewSubscription = viewSubscription{subscription, s, message.Epoch}
	server.deliveryTimer.Arm(server.options.Scheduler.GetTime())
	return nil
}

// viewAction is what happens to a subscription now.
type viewAction int

const (
	keepSubscription viewAction = iota
	refuseSubscription
	enqueueSubscription
	deliverLive
)

type dueView struct {
	viewSubscription
	action     viewAction
	chunkBytes int
}

// deliverViews answers the view subscriptions that are due. It needs the use of the deliverer, but not the mutex.
func (s *Server) deliverViews(view View) {
	if view.IsAbandoned {
		return
	}
	s.logReadError(s.options.ReadViews(s.options.Context, view.Certificate, func(reader *viewlog.Reader) error {
		for _, due := range s.takeDueViews(view.Keyring.Config, reader) {
			if due.action == refuseSubscription {
				due.respond(nil)
			} else if due.action == enqueueSubscription || !s.sendLiveDelivery(view.Keyring.Config, reader, &due) {
				due.enqueue()
			}
		}
		return nil
	}))
}

func (s *Server) takeDueViews(config *consortium.Config, reader *viewlog.Reader) (dueViews []dueView) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.options.Scheduler.GetTime()
	s.viewSubscribers = slices.DeleteFunc(s.viewSubscribers, func(session *Session) bool {
		action := s.selectViewAction(now, config.Participants.Find(session.company.name), reader, session)
		if action == keepSubscription {
			return false
		}
		due := dueView{session.viewSubscription, action, liveChunkBytes}
		if session.company.isRepeated(due.Request) {
			due.chunkBytes = repeatedChunkBytes
		}
		dueViews, session.viewSubscription = append(dueViews, due), viewSubscription{}
		return true
	})
	return dueViews
}

// selectViewAction charges the member for a live delivery, and arms the timer for a subscription that only time delays.
func (s *Server) selectViewAction(
	now time.Time, row *consortium.Participant, reader *viewlog.Reader, session *Session,
) viewAction {
	subscription, member := &session.viewSubscription, session.company
	switch {
	case !row.HasViewScope():
		return refuseSubscription
	case subscription.epoch > reader.Certificate.Epoch:
		return keepSubscription
	case subscription.needsEpochEnd(&reader.Certificate):
		if row.IsActive() && member.deliveries.AllowN(now, 1) {
			return deliverLive
		}
		return enqueueSubscription
	}
	backlog, err := reader.GetBacklog(row.ID, subscription.Request)
	hasHadDelivery := !session.nextIdleViewTime.IsZero()
	switch {
	case err != nil:
		return keepSubscription
	case subscription.NeedsImage || backlog.RecordCount > maxLiveRecordCount || !row.IsActive() ||
		session.isCatchingUp && backlog.RecordCount > 0:
		return enqueueSubscription
	case backlog.RecordCount == 0 && reader.Certificate.Size == subscription.SharedSize && hasHadDelivery:
		return keepSubscription
	}
	delay := time.Duration((1 - member.deliveries.TokensAt(now)) * float64(agent.DeliveryInterval))
	if backlog.RecordCount == 0 {
		delay = max(delay, session.nextIdleViewTime.Sub(now))
	} else if backlog.BatchEnd > max(subscription.OwnSize, member.expeditedBatchEnd) {
		delay = 0
	}
	if delay > 0 || session.connection.GetQueuedBytes() > maxQueuedBytes {
		s.deliveryTimer.Arm(now.Add(max(delay, deliveryCheckInterval)))
		return keepSubscription
	}
	member.deliveries.AllowN(now, 1)
	member.expeditedBatchEnd = max(member.expeditedBatchEnd, backlog.BatchEnd)
	return deliverLive
}

// sendLiveDelivery reports whether the delivery is complete within the limits of a live one, and sends it if so.
func (s *Server) sendLiveDelivery(config *consortium.Config, reader *viewlog.Reader, due *dueView) (isSent bool) {
	size := reader.Certificate.Size
	limits := viewlog.Limits{
		StartIndex: size - min(size, maxLiveEntryCount), EndIndex: math.MaxUint64, IsLocal: true, ChunkBytes: due.chunkBytes,
	}
	id := config.GetMemberID(due.session.company.name)
	delivery, err := s.buildViewDelivery(reader, id, &due.viewSubscription, limits)
	if isSent = err == nil && !isPartial(delivery); isSent {
		due.respond(delivery)
	}
	return isSent
}

func (s *Server) buildViewDelivery(
	reader *viewlog.Reader, id consortium.MemberID, subscription *viewSubscription, limits viewlog.Limits,
) (*memberview.Delivery, error) {
	if !subscription.needsEpochEnd(&reader.Certificate) {
		return reader.BuildDelivery(id, subscription.Request, limits)
	}
	var ends []memberview.CertifiedEntry
	for byteCount := 0; byteCount < limits.ChunkBytes && len(ends) < memberview.MaxEpochEndCount; {
		certificate, found := s.options.Chain.GetEpochCertificate(subscription.epoch + uint64(len(ends)))
		if !found || certificate.Size > min(reader.Certificate.Size, limits.EndIndex) ||
			certificate.Size <= limits.StartIndex {
			break
		}
		end, err := reader.ProveEntry(certificate.Size-1, certificate)
		if err != nil {
			return nil, err
		}
		ends, byteCount = append(ends, end), byteCount+len(end.Entry)
	}
	if len(ends) == 0 {
		return nil, viewlog.ErrOutsideLimits
	}
	return &memberview.Delivery{EpochEnds: ends}, nil
}

// readView calls read for the view member called name, with the index from which it gets no entry.
func (s *Server) readView(
	name string, read func(reader *viewlog.Reader, id consortium.MemberID, end uint64) error,
) error {
	view := s.options.GetView()
	row := view.Keyring.Config.Participants.Find(name)
	if !row.HasViewScope() {
		return viewlog.ErrOutsideView
	}
	end, err := s.findViewEnd(row)
	if err == nil {
		err = s.options.ReadViews(s.options.Context, view.Certificate,
			func(reader *viewlog.Reader) error { return read(reader, row.ID, end) })
	}
	switch {
	case errors.Is(err, viewlog.ErrMissingPage):
		s.options.RequestGapFill()
	case !errors.Is(err, viewlog.ErrUnavailable) && !errors.Is(err, viewlog.ErrOutsideView) &&
		!errors.Is(err, viewlog.ErrOutsideLimits):
		s.logReadError(err)
	}
	return err
}

// serveViewFetch answers a subscription that was queued, and returns the size of the answer.
func (s *Server) serveViewFetch(subscription *viewSubscription) (byteCount int) {
	var delivery *memberview.Delivery
	err := s.readView(subscription.session.company.name,
		func(reader *viewlog.Reader, id consortium.MemberID, end uint64) (err error) {
			delivery, err = s.buildViewDelivery(reader, id, subscription,
				viewlog.Limits{EndIndex: end, ChunkBytes: fetchedChunkBytes})
			if err == nil && end != math.MaxUint64 && delivery.Image == nil &&
				len(delivery.EpochEnds)+len(delivery.Own.Records)+len(delivery.Public.Records) == 0 {
				return viewlog.ErrOutsideView // A removed member has all its records.
			}
			return err
		})
	if err != nil {
		delivery = nil
	}
	return subscription.respond(delivery)
}

func (s *Session) receiveEntryRequest(message wire.Message) error {
	request, err := wire.DecodeEntryRequest(message.Body)
	fetch := queuedFetch{session: s, epoch: message.Epoch, kind: wire.KindEntryRequest, entry: request}
	if err == nil && !s.server.enqueueFetch(fetch) {
		fetch.respondWithEntry(nil)
	}
	return err
}

func (f queuedFetch) respondWithEntry(entry *memberview.CertifiedEntry) (byteCount int) {
	body := wire.EntryResponse{Index: f.entry.Index, Entry: entry}.Encode()
	f.session.send(wire.Message{Kind: wire.KindEntryResponse, Epoch: f.epoch, Body: body})
	return len(body)
}

// serveEntryFetch answers a wire.EntryRequest, and returns its charge in bytes.
func (s *Server) serveEntryFetch(fetch queuedFetch) (byteCount int) {
	var proven memberview.CertifiedEntry
	index, referrerIndex := fetch.entry.Index, fetch.entry.ReferrerIndex
	err := s.readView(fetch.session.company.name, func(reader *viewlog.Reader, id consortium.MemberID, end uint64) error {
		if max(index, referrerIndex) >= min(end, reader.Certificate.Size) {
			return viewlog.ErrOutsideView
		}
		mayFetch, err := reader.IsReferenced(id, index, referrerIndex)
		if err == nil && !mayFetch {
			readEntry := func(index uint64) (ledger.Entry, error) {
				byteCount += entryReadChargeBytes
				return reader.ReadEntry(index)
			}
			mayFetch, err = groupkey.MayFetchEntry(s.options.GetView().Keyring.Config, readEntry, id, index, referrerIndex)
		}
		if err != nil || !mayFetch {
			return cmp.Or(err, viewlog.ErrOutsideView)
		}
		proven, err = reader.ProveEntry(index, reader.Certificate)
		return err
	})
	if err != nil {
		return byteCount + fetch.respondWithEntry(nil)
	}
	return byteCount + fetch.respondWithEntry(&proven)
}
