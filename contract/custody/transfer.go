package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
)

// DefaultOfferLifetime applies to an offer or a request with no OfferExpiry.
const DefaultOfferLifetime = 7 * 24 * time.Hour

// getOfferExpiry returns the expiry of the offer or request that the operation makes at commitTime.
func (o *Operation) getOfferExpiry(commitTime int64) int64 {
	return cmp.Or(o.OfferExpiry, commitTime+DefaultOfferLifetime.Milliseconds())
}

// checkNotOffered rejects while the container has an open offer.
func (e *execution) checkNotOffered() contract.Outcome {
	if offer := &e.container.Offer; offer.IsOpen(e.getClock()) {
		return contract.Reject(CodeOfferOpen, "%s is on offer to %s until %s",
			e.container.Number, offer.Receiver, formatTime(offer.GetExpiry(e.getClock())))
	}
	return contract.Outcome{}
}

// checkTransferable rejects unless the holder can give the container to receiver now, in a move with event.
func (e *execution) checkTransferable(receiver string, event publicEvent) contract.Outcome {
	if outcome := e.checkNotOffered(); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.checkNotStale(event.time); !outcome.IsCommitted() {
		return outcome
	}
	return e.checkHoldsAt(e.container.Holder, !event.isArrival(), receiver)
}

func (e *execution) handOff() contract.Outcome {
	receiver, event := e.operation.Company, e.operation.getPublicEvent()
	if outcome := e.checkCounterparty(receiver); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.checkTransferable(receiver, event); !outcome.IsCommitted() {
		return outcome
	}
	isAgreed := e.loadCachedAgreement(receiver)
	if !isAgreed {
		if index := e.findRequest(receiver); index >= 0 && e.container.Requests[index].IsOpen(e.getClock()) {
			return e.accept(e.container.Requests[index])
		}
	}
	if outcome := e.checkNotRepeated(receiver); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.checkTransfer(event, !isAgreed); !outcome.IsCommitted() {
		return outcome
	}
	if isAgreed {
		e.recordLiveReports(receiver, publicEvent{})
		e.changeHolder(receiver, event)
		return e.commit(ActionTransferred)
	}
	offer, outcome := e.newOffer(receiver)
	if !outcome.IsCommitted() {
		return outcome
	}
	e.clearOffer()
	e.container.Offer = offer
	e.advanceVersion()
	e.storeOffer()
	return e.commit(ActionOffered)
}

func (e *execution) receive() contract.Outcome {
	container, event := &e.container, e.operation.getPublicEvent()
	switch giver := e.operation.Company; {
	case container.Holder == e.Origin:
		return contract.Reject(CodeSameCompany, "%s is held by %s already", container.Number, e.Origin)
	case giver != "" && giver != container.Holder:
		return e.rejectNonHolder(giver)
	case container.Offer.Receiver == e.Origin && container.Offer.IsOpen(e.getClock()):
		return e.accept(container.Offer)
	}
	if outcome := e.checkCounterparty(container.Holder); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.checkTransferable(e.Origin, event); !outcome.IsCommitted() {
		return outcome
	}
	e.output.Counterparty = container.Holder
	isAgreed := isAgreedAt(e.State, appendPairKey(e.scratch, reportAgreementPrefix, container.Holder, e.Origin))
	if outcome := e.checkNotRepeated(e.Origin); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.checkTransfer(event, !isAgreed); !outcome.IsCommitted() {
		return outcome
	}
	if isAgreed {
		e.recordLiveReports(e.Origin, publicEvent{})
		e.changeHolder(e.Origin, event)
		return e.commit(ActionReceived)
	}
	request, outcome := e.newOffer(e.Origin)
	if outcome.IsCommitted() {
		outcome = e.useProposalAllowance()
	}
	if !outcome.IsCommitted() {
		return outcome
	}
	if index := e.findRequest(e.Origin); index >= 0 {
		container.Requests = slices.Delete(container.Requests, index, index+1)
	}
	e.storeRequests(append(container.Requests, request))
	return e.commit(ActionRequested)
}

// newOffer returns the offer or request that the operation becomes without a standing agreement.
func (e *execution) newOffer(receiver string) (Offer, contract.Outcome) {
	expiry := e.operation.getOfferExpiry(e.Time)
	switch {
	case e.operation.IsImmediate:
		return Offer{}, contract.Reject(CodeNoAgreement, "no standing agreement lets %s move %s from %s to %s at once",
			e.Origin, e.container.Number, e.container.Holder, receiver)
	case expiry < e.Time:
		return Offer{}, contract.Reject(CodeExpired, "the offer expiry %s passed before the commit time %s",
			formatTime(expiry), formatTime(e.Time))
	}
	offer := Offer{Index: e.Index, Receiver: receiver, Expiry: expiry, event: e.operation.getPublicEvent()}
	offer.event.isComparable = e.isVersion3 && e.hasComparableReport()
	offer.hasExplicitExpiry = e.isVersion4 && e.operation.OfferExpiry != 0
	e.output.HasExplicitExpiry = offer.hasExplicitExpiry
	return offer, contract.Outcome{}
}

// answer accepts, declines or cancels the offer or a request.
func (e *execution) answer() contract.Outcome {
	container, offer := &e.container, e.container.Offer
	isCancel := e.operation.Kind == KindCancel
	switch giver := e.operation.Company; {
	case container.flags.has(flagRequests) && (e.Origin == container.Holder) != isCancel && !e.operation.AnswersOffer:
		return e.answerRequest()
	case offer.Index == 0:
		return contract.Reject(CodeNoOffer, "%s is not on offer", container.Number)
	case !isCancel && offer.Receiver != e.Origin:
		return contract.Reject(CodeNoOffer, "%s is not on offer to %s", container.Number, e.Origin)
	case giver != "" && giver != container.Holder:
		return e.rejectNonHolder(giver)
	case !offer.IsOpen(e.getClock()):
		return contract.Reject(CodeExpired, "the offer of %s expired at %s",
			container.Number, formatTime(offer.GetExpiry(e.getClock())))
	case e.operation.Kind == KindAccept:
		return e.accept(offer)
	}
	e.clearOffer()
	e.advanceVersion()
	return e.commitRefusal(offer)
}

func (e *execution) answerRequest() contract.Outcome {
	container, receiver := &e.container, e.operation.Company
	contract.FailOnCorruptState(e.loadRequests())
	if e.operation.Kind == KindCancel {
		receiver = e.Origin
	}
	// Any member can place a request just before the answer, which would otherwise give it the container.
	if receiver == "" {
		return contract.Reject(CodeNoOffer, "%s is held by %s, whose answer must name the company that requests it",
			container.Number, e.Origin)
	}
	clock := e.getClock()
	open := slices.DeleteFunc(container.Requests, func(request Offer) bool { return !request.IsOpen(clock) })
	index := slices.IndexFunc(open, func(request Offer) bool { return request.Receiver == receiver })
	if index < 0 {
		return contract.Reject(CodeNoOffer, "%s has no open request of %s", container.Number, receiver)
	}
	request := open[index]
	if e.operation.Kind == KindAccept {
		if outcome := e.checkNotOffered(); e.isVersion3 && !outcome.IsCommitted() {
			return outcome
		}
		return e.accept(request)
	}
	if e.operation.Kind == KindCancel {
		e.countClosingEntry()
	}
	e.storeRequests(slices.Delete(open, index, index+1))
	return e.commitRefusal(request)
}

// referToOffer names, in the output, the offer or request that the operation answers.
func (e *execution) referToOffer(offer Offer) {
	e.output.Reference, e.output.Counterparty = offer.Index, offer.Receiver
	if e.Origin == offer.Receiver {
		e.output.Counterparty = e.container.Holder
	}
}

func (e *execution) commitRefusal(offer Offer) contract.Outcome {
	e.referToOffer(offer)
	if e.operation.Kind == KindDecline {
		return e.commit(ActionDeclined)
	}
	return e.commit(ActionCancelled)
}

// accept completes an open offer or request, whose other party is the sender.
func (e *execution) accept(offer Offer) contract.Outcome {
	if e.isVersion3 && offer.NeedsProof() && e.container.flags.has(flagHolds) {
		// Without a valid proof, the offer still counts as a departure.
		if proved, _ := e.readProvedEntry(offer.Index); proved.Index == offer.Index {
			offer.event = proved.Operation.getPublicEvent()
		}
	}
	event := e.operation.getPublicEvent().completeWith(offer.event)
	if offer.Receiver != e.Origin && !e.Config.IsActiveMember(offer.Receiver) {
		return rejectNonMember(offer.Receiver)
	}
	if outcome := e.checkNotStale(event.time); !outcome.IsCommitted() {
		return outcome
	}
	isDeparture := !event.isArrival() || offer.event.isDeparture()
	if outcome := e.checkHoldsAt(e.container.Holder, isDeparture, offer.Receiver); !outcome.IsCommitted() {
		return outcome
	}
	// The offer has passed the check for its own time, possibly by an ExpectedVersion.
	if event.time != offer.event.time {
		if outcome := e.checkNotRepeated(offer.Receiver); !outcome.IsCommitted() {
			return outcome
		}
	}
	if e.isMoveChecked() {
		giverEvent := event
		if offer.Receiver == e.Origin && areSeparateEvents(offer.event.eventType, event.eventType) {
			giverEvent = offer.event
		}
		move := extension.Move{
			Cause: extension.CauseTransfer, ProposalIndex: offer.Index, Site: e.container.Holder, IsDeparture: isDeparture,
		}
		if outcome := e.checkDeparture(giverEvent, move); !outcome.IsCommitted() {
			return outcome
		}
	}
	e.recordLiveReports(offer.Receiver, offer.event)
	e.referToOffer(offer)
	e.changeHolder(offer.Receiver, event)
	if !e.operation.HasOutsideParty() {
		e.container.movementIndex = offer.Index
	}
	// Only the history shows which of two separate events is the later move.
	if e.isVersion3 && areSeparateEvents(offer.event.eventType, event.eventType) && offer.event.isDeparture() &&
		offer.Receiver != e.Origin {
		e.container.flags |= flagAmended | flagWasOutside
	}
	return e.commit(ActionAccepted)
}

// changeHolder moves custody to receiver. The caller has checked the consent of both parties.
func (e *execution) changeHolder(receiver string, event publicEvent) {
	container, operator := &e.container, e.endCustody()
	e.clearOffer()
	if container.flags.has(flagRequests) {
		e.storeRequests(nil)
		e.renewAllowance(receiver)
	}
	isReturn := receiver == container.PreviousHolder && container.Holder != ""
	if e.isVersion3 {
		isReturn = isReturn && !container.IsAfterReversal()
		e.renewUsedAllowance(container.Holder)
		e.recordReturn(receiver)
	}
	if container.isInTable && !e.isReceiverNameStored {
		e.storeMemberName(receiver)
	}
	if e.ids = (holderIDs{holder: e.agreedReceiverID, previous: e.ids.holder}); e.ids.holder == 0 {
		e.ids.holder = e.Config.GetMemberID(receiver)
	}
	previousTime := convertToMilli(container.latestSecond)
	container.earliestSecond = convertToSecond(computeEarliestTime(event.time, e.Time, previousTime, isReturn))
	if event.time != 0 {
		container.latestSecond = convertToSecond(getEffectiveTime(event.time, e.Time))
	}
	container.flags.set(flagOutside, event.hasOutsideParty)
	container.flags.set(flagWasOutside, e.mayLeaveOutside(event))
	container.flags.set(flagAmended, event.isUnknown)
	container.OutsideParty = e.operation.Event.OutsideParty
	container.PreviousHolder = container.Holder
	container.Holder = receiver
	container.setAssignedOperator(operator)
	e.output.PreviousHolderIndex = container.HolderIndex
	container.HolderIndex, container.TransferIndex = e.Index, e.Index
	container.movementIndex = e.Index
	e.advanceVersion()
}

func (e *execution) storeOffer() {
	container := &e.container
	container.flags |= flagOffer
	listKey := e.reserve(appendPairKey(e.scratch, offerListPrefix, container.Offer.Receiver, container.Number))
	if !e.isVersion2 {
		offered := *container
		offered.LastIndex = e.Index
		e.State.Put(listKey, appendVersion1Row(e.scratch, &offered))
		return
	}
	e.State.Put(listKey, markerRow)
	key := e.reserve(appendKey(e.scratch, offerPrefix, container.Number))
	e.State.Put(key, appendOffer(append(e.scratch, rowFormat2), container.Offer))
}

func (e *execution) clearOffer() {
	container := &e.container
	if container.Offer.Index == 0 {
		return
	}
	e.State.Delete(appendPairKey(e.scratch, offerListPrefix, container.Offer.Receiver, container.Number))
	if container.isInTable {
		e.State.Delete(appendKey(e.scratch, offerPrefix, container.Number))
	}
	container.Offer = Offer{}
	container.flags &^= flagOffer
}

// findRequest returns the index of the request of receiver in Container.Requests, or -1.
func (e *execution) findRequest(receiver string) int {
	contract.FailOnCorruptState(e.loadRequests())
	return slices.IndexFunc(e.container.Requests, func(request Offer) bool { return request.Receiver == receiver })
}

func (e *execution) storeRequests(requests []Offer) {
	container := &e.container
	container.Requests = requests
	container.flags.set(flagRequests, len(requests) > 0)
	storeList(e, appendPairKey(e.scratch, requestsPrefix, container.Holder, container.Number), requests, appendOffer)
}

// storeList sets key, which was appended to e.scratch, to rowFormat2 and items. It deletes key if there are none.
func storeList[Item any](e *execution, key []byte, items []Item, appendItem func([]byte, Item) []byte) {
	if len(items) == 0 {
		e.State.Delete(key)
		return
	}
	key = e.reserve(key)
	e.State.Put(key, codec.AppendList(append(e.scratch, rowFormat2), items, appendItem))
}

// appendOffer appends the fields in order. A negated Expiry stands for hasExplicitExpiry.
func appendOffer(buffer []byte, offer Offer) []byte {
	if offer.hasExplicitExpiry {
		offer.Expiry = -offer.Expiry
	}
	buffer = codec.AppendString(codec.AppendUint(buffer, offer.Index), offer.Receiver)
	return appendPublicEvent(codec.AppendInt(buffer, offer.Expiry), offer.event)
}

func readOffer(reader *codec.Reader) Offer {
	index, receiver, expiry := reader.ReadUint(), readText(reader), reader.ReadInt()
	return Offer{index, receiver, max(expiry, -expiry), readPublicEvent(reader), expiry < 0}
}
