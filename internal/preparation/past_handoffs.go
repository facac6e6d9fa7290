package preparation

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

// maxSearchedOutboxBytes bounds the time for which one check searches the outbox.
const maxSearchedOutboxBytes = 512 << 10

// submittedContainers counts the operations that this node has submitted and not seen committed, by the hash of their
// containers. The zero value is ready.
type submittedContainers struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

var containerSeed = maphash.MakeSeed()

func hashContainer(number string) uint64 { return maphash.String(containerSeed, number) }

func (s *submittedContainers) addCounts(hashes []uint64, delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[uint64]int{}
	}
	for _, hash := range hashes {
		if s.counts[hash] += delta; s.counts[hash] == 0 {
			delete(s.counts, hash)
		}
	}
}

func (s *submittedContainers) containsAny(numbers []string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, number := range numbers {
		if s.counts[hashContainer(number)] > 0 {
			return true
		}
	}
	return false
}

// submitAndTrack is Service.Submit for the request of items, whose containers it counts in p.submitted.
func (p *Preparer) submitAndTrack(
	request service.Request, items []item, timeout time.Duration, done func(service.Response, error),
) error {
	hashes := make([]uint64, len(items))
	for index := range items {
		hashes[index] = hashContainer(items[index].operation.Container)
	}
	p.submitted.addCounts(hashes, 1)
	err := p.Service.Submit(request, timeout, func(response service.Response, err error) {
		if err != nil || response.IsPending {
			// From then on, the confirmation of any valid lease covers the request.
			time.AfterFunc(groupkey.KeyLease, func() { p.submitted.addCounts(hashes, -1) })
		} else {
			p.submitted.addCounts(hashes, -1)
		}
		done(response, err)
	})
	if err != nil {
		p.submitted.addCounts(hashes, -1)
	}
	return err
}

// mayBeHolderMove reports whether exclusive custody settles the readers and the staleness of operation.
func mayBeHolderMove(operation *custody.Operation) bool {
	switch operation.Kind {
	case custody.KindHandoff, custody.KindAccept:
		return operation.Company != ""
	case custody.KindMovement:
		return !operation.IsLateMovement()
	default:
		return false
	}
}

// hasDependentMovement reports whether a movement follows another kind of operation on its container. An unseen hold or
// agreement can decide whether that one ends the custody.
func hasDependentMovement(items []item) bool {
	changedNumbers := map[string]bool{}
	for index := range items {
		if operation := &items[index].operation; operation.Kind != custody.KindMovement {
			changedNumbers[operation.Container] = true
		} else if items[index].isHolderMove && changedNumbers[operation.Container] {
			return true
		}
	}
	return false
}

// listExclusiveNumbers returns the containers that no unseen operation of the company may concern.
func (r *backgroundRequest) listExclusiveNumbers() []string {
	numbers := []string{""} // An agreement has no container, and can let another company move any of them.
	for index := range r.items {
		if r.items[index].isHolderMove {
			numbers = append(numbers, r.items[index].operation.Container)
		}
	}
	return numbers
}

// checkExclusiveCustody queues each of the parked turns for a worker if no entry that the node has not seen can make
// one of its holder's moves stale or a repetition, or change its readers. The others need a confirmation.
func (p *Preparer) checkExclusiveCustody(parked []*turn) {
	turns := slices.DeleteFunc(parked, func(next *turn) bool { return !p.queue.claim(next) })
	// An operation passes from p.submitted through the outbox to the state, so the checks have that order.
	hasLease, candidates := p.confirmations.hasLease(time.Now()), map[*turn][]string{}
	for _, next := range turns {
		numbers := next.listExclusiveNumbers()
		if hasLease && !p.submitted.containsAny(numbers) && !hasDependentMovement(next.items) {
			candidates[next] = numbers
		}
	}
	isExclusive := p.findExclusiveTurns(candidates)
	for _, next := range turns {
		if next.hasExclusiveCustody = isExclusive[next]; next.hasExclusiveCustody {
			p.routeTurns(p.queueForWorker(next))
		} else {
			next.needsPresentState = true
			p.routeTurns([]*turn{next})
		}
	}
}

// findExclusiveTurns takes the listExclusiveNumbers of each candidate. It finds none after a failure.
func (p *Preparer) findExclusiveTurns(candidates map[*turn][]string) map[*turn]bool {
	if len(candidates) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.Lifetime, minReadTimeout)
	defer cancel()
	isExclusive, isInOutbox := map[*turn]bool{}, map[string]bool{}
	for _, numbers := range candidates {
		for _, number := range numbers {
			isInOutbox[number] = false
		}
	}
	err := p.Service.Query(ctx, service.Consistency{IsLinearizable: true}, func(query *replica.Query) error {
		if !searchOutbox(query, isInOutbox) {
			return nil
		}
		state, company := query.GetState(custody.Name), p.Opener.Company
		proposals, hasAgreement, err := p.loadCustodyExceptions(query)
		if err != nil || hasAgreement {
			return err
		}
		for next, numbers := range candidates {
			isHeld := !slices.ContainsFunc(numbers, func(number string) bool { return isInOutbox[number] })
			for index := 0; isHeld && index < len(next.items); index++ {
				if move := &next.items[index]; move.isHolderMove {
					query.GroupReads(func() { isHeld = custody.HasExclusiveCustody(state, company, proposals, &move.operation) })
				}
			}
			isExclusive[next] = isHeld
		}
		return nil
	})
	if err != nil {
		return nil
	}
	return isExclusive
}

// needsConfirmedState reports whether exclusive custody and a lease do not settle one of the completed items.
func (p *Preparer) needsConfirmedState(items []item) bool {
	config := p.Service.GetProgress().Keyring.Config
	return slices.ContainsFunc(items, func(next item) bool { return next.needsConfirmation(config) })
}

// needsConfirmation reports whether exclusive custody and a lease do not settle the completed item.
func (i *item) needsConfirmation(config *consortium.Config) bool {
	// A former holder can lower the bound alone, so a rejection or a late movement needs the confirmed state.
	if i.isRejectionExpected || i.operation.EarliestTime > i.operation.Event.Time.UnixMilli ||
		i.operation.IsLateMovement() {
		return true
	}
	// The giver reads a movement, and may have left the consortium since.
	return namesInactiveCompany(&custody.Operation{Readers: i.readers}, config)
}

// searchOutbox sets each element of isInOutbox that is the container of an operation in the company's outbox. It
// returns false if the outbox is too large for that.
func searchOutbox(query *replica.Query, isInOutbox map[string]bool) (isSearched bool) {
	bodies, isListed := query.ListOutboxBodies(maxSearchedOutboxBytes)
	numberBuffer := make([]byte, 0, custody.NumberLength)
	for _, body := range bodies {
		for reader := codec.NewReader(body); reader.Len() > 0; {
			if name, payload := ledger.ReadTransaction(reader); string(name) == custody.Name {
				number := custody.PeekContainer(payload, numberBuffer)
				if _, isSought := isInOutbox[number]; isSought {
					isInOutbox[strings.Clone(number)] = true
				}
			}
		}
	}
	return isListed
}

// loadCustodyExceptions returns the company's open proposals, and whether another company may report its transfers.
func (p *Preparer) loadCustodyExceptions(query *replica.Query) (_ *custody.OwnProposals, hasAgreement bool, _ error) {
	state, company := query.GetState(custody.Name), p.Opener.Company
	proposals, err := custody.LoadOwnProposals(state, query.GetScan(custody.Name), company, p.ownProposals.Load())
	agreements := p.reportAgreements.Load().Refresh(state, query.GetProgress().Keyring.Config, company)
	if err = cmp.Or(err, query.Err()); err != nil {
		return nil, false, err
	}
	p.ownProposals.Store(proposals)
	p.reportAgreements.Store(agreements)
	return proposals, agreements.HasAgreement, nil
}
