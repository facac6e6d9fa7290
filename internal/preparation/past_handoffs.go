package preparation

import (
	"context"
	"hash/maphash"
	"slices"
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

// maxSearchedOutboxBytes bounds the time for which one request searches the outbox.
const maxSearchedOutboxBytes = 512 << 10

// submittedContainers counts the operations that this node has submitted and not seen committed, by the hash of their
// containers. The zero value is ready.
type submittedContainers struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

func hashContainer(number string) uint64 { return maphash.String(reportSeed, number) }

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

func (s *submittedContainers) containsAny(numbers map[string]bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number := range numbers {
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

// mayBeHolderMove reports whether exclusive custody settles the readers and the staleness of operation. Before rule
// version 4, the contract does not check a movement's readers against a new prefix owner.
func mayBeHolderMove(operation *custody.Operation, config *consortium.Config) bool {
	switch operation.Kind {
	case custody.KindHandoff, custody.KindAccept:
		return operation.Company != "" && config.HasRuleVersion(consortium.RuleVersion3)
	case custody.KindMovement:
		return !operation.IsLateMovement() && config.HasRuleVersion(consortium.RuleVersion4)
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

// prepareWithoutConfirmation returns the completed items of r, if no entry that the node has not seen can make one of
// its holder's moves stale or a repetition or change its readers, and the known ones make none stale.
func (p *Preparer) prepareWithoutConfirmation(r *backgroundRequest) (items []item, isPrepared bool) {
	ctx, cancel := context.WithTimeout(p.Lifetime, minReadTimeout)
	defer cancel()
	// An agreement has no container, and can let another company move any of them.
	numbers := map[string]bool{"": true}
	for index := range r.items {
		if r.items[index].isHolderMove {
			numbers[r.items[index].operation.Container] = true
		}
	}
	// An operation passes from p.submitted through the outbox to the state, so the checks have that order.
	if !p.useLease(time.Now()) || p.submitted.containsAny(numbers) || hasDependentMovement(r.items) {
		return nil, false
	}
	err := p.Service.Query(ctx, service.Consistency{IsLinearizable: true}, func(query *replica.Query) (err error) {
		if !mayOutboxContain(query, numbers) {
			isPrepared, err = p.hasExclusiveCustody(query, r)
		}
		return err
	})
	if err != nil || !isPrepared {
		return nil, false
	}
	held := p.acquireSlot()
	defer held.Unlock()
	items, err = p.readState(ctx, r, held)
	config := p.Service.GetProgress().Keyring.Config
	return items, err == nil && !slices.ContainsFunc(items, func(next item) bool { return next.needsConfirmation(config) })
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

// mayOutboxContain is false if no operation in the company's outbox has one of numbers as its container.
func mayOutboxContain(query *replica.Query, numbers map[string]bool) bool {
	bodies, isListed := query.ListOutboxBodies(maxSearchedOutboxBytes)
	numberBuffer := make([]byte, 0, custody.NumberLength)
	for _, body := range bodies {
		for reader := codec.NewReader(body); reader.Len() > 0; {
			name, payload := ledger.ReadTransaction(reader)
			if string(name) == custody.Name && numbers[custody.PeekContainer(payload, numberBuffer)] {
				return true
			}
		}
	}
	return !isListed
}

// hasExclusiveCustody reports whether custody.HasExclusiveCustody is true for each holder's move of r.
func (p *Preparer) hasExclusiveCustody(query *replica.Query, r *backgroundRequest) (bool, error) {
	state, company := query.GetState(custody.Name), p.Opener.Company
	proposals, err := custody.LoadOwnProposals(state, query.GetScan(custody.Name), company, p.ownProposals.Load())
	agreements := p.reportAgreements.Load().Refresh(state, query.GetProgress().Keyring.Config, company)
	if err != nil || query.Err() != nil {
		return false, err
	}
	p.ownProposals.Store(proposals)
	p.reportAgreements.Store(agreements)
	isExclusive := !agreements.HasAgreement
	for index := 0; isExclusive && index < len(r.items); index++ {
		if next := &r.items[index]; next.isHolderMove {
			query.GroupReads(func() { isExclusive = custody.HasExclusiveCustody(state, company, proposals, &next.operation) })
		}
	}
	return isExclusive, nil
}
