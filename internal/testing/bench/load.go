package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxBulkInFlightCount bounds the unanswered operations of Load and Verify.
	maxBulkInFlightCount = 40_000
	// They repeat a refused operation after refusalBackoff, until all have been refused for refusalTimeout.
	refusalBackoff = 100 * time.Millisecond
	refusalTimeout = 10 * time.Second
	// maxHoldingFactor times a company's share of the containers is what Load lets it keep.
	maxHoldingFactor = 1.25
)

// sendBulk sends operations in a closed loop, and passes each final answer to
// check, one at a time. It stops at the first failure or error of check.
func (r *Runner) sendBulk(ctx context.Context, operations iter.Seq[*Operation], check func(*Operation) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	var inFlight sync.WaitGroup
	slots := make(chan struct{}, maxBulkInFlightCount)
	var lastAnswerTime atomic.Int64
	lastAnswerTime.Store(time.Now().UnixNano())
	onFinish := func(operation *Operation) {
		// An overloaded target refuses operations, which a closed loop must send again.
		if operation.result.Status != StatusRefused {
			lastAnswerTime.Store(time.Now().UnixNano())
		} else if time.Since(time.Unix(0, lastAnswerTime.Load())) < refusalTimeout && ctx.Err() == nil {
			time.AfterFunc(refusalBackoff, func() { r.target.Send(operation) })
			return
		}
		mutex.Lock()
		if !operation.result.Status.isFinal() {
			cancel(fmt.Errorf("%s: %s: %s", r.config.Companies[operation.Company], operation.Key, operation.result.Reason))
		} else if err := check(operation); err != nil {
			cancel(err)
		}
		mutex.Unlock()
		<-slots
		inFlight.Done()
	}
	for operation := range operations {
		if slots <- struct{}{}; ctx.Err() != nil {
			break
		}
		inFlight.Add(1)
		operation.onFinish = onFinish
		r.target.Send(operation)
	}
	inFlight.Wait()
	return context.Cause(ctx)
}

// Load writes what the workload expects to exist, and returns the number of writes that this took.
// Faults must not be on yet.
func (r *Runner) Load(ctx context.Context) (writeCount int, err error) {
	var recordCount, containerCount int
	group, ctx := errgroup.WithContext(ctx)
	if r.config.isAged() {
		group.Go(func() (err error) {
			if recordCount, err = r.preloadRecords(ctx); err != nil {
				return fmt.Errorf("preload the records: %w", err)
			}
			return nil
		})
	}
	group.Go(func() (err error) {
		containerCount, err = r.loadContainers(ctx)
		return err
	})
	err = group.Wait()
	return recordCount + containerCount, err
}

// loadContainers registers the workload's missing containers, and hands off those that a faulty company holds or
// that exceed their holder's share.
func (r *Runner) loadContainers(ctx context.Context) (writeCount int, err error) {
	if !r.config.hasSharedTraffic() {
		return 0, nil
	}
	model := &r.containers
	model.containers = make([]containerState, r.config.ContainerCount)
	for rank := range model.containers {
		model.containers[rank] = newContainerState(&Result{})
	}
	if r.config.isAged() {
		if err := r.reservePrefixes(ctx); err != nil {
			return 0, err
		}
	}
	if err := r.flushOutboxes(ctx); err != nil {
		return 0, fmt.Errorf("register the first container: %w", err)
	}
	if model.isNewFleet {
		// Most are probably missing, so only those whose registration is rejected need a read.
		err := r.sendBulk(ctx, r.planPlacement(), func(write *Operation) error {
			writeCount++
			model.loadIndex = max(model.loadIndex, write.result.Index)
			if write.result.Status == StatusOK {
				model.containers[write.rank] = newContainerState(&write.result)
			}
			return nil
		})
		if err != nil {
			return writeCount, fmt.Errorf("register the containers: %w", err)
		}
	}
	if err := r.readContainers(ctx); err != nil {
		return 0, fmt.Errorf("read the containers: %w", err)
	}
	checkPlacement := func(write *Operation) error {
		if write.result.Status != StatusOK || write.result.Holder != write.Receiver {
			return fmt.Errorf("%s did not reach %s; all companies need standing agreements, and no other generator may use "+
				"namespace %d: %s",
				write.Key, r.config.Companies[write.Receiver], r.config.Namespace, write.result.Reason)
		}
		writeCount++
		model.loadIndex = max(model.loadIndex, write.result.Index)
		model.containers[write.rank] = newContainerState(&write.result)
		return nil
	}
	if !model.isNewFleet {
		waitForNextEventTime(ctx)
	}
	registeredCount := writeCount
	err = r.sendBulk(ctx, r.planPlacement(), checkPlacement)
	if err == nil && (r.config.isAged() || len(r.config.Participants) > 0) && !model.isNewFleet {
		// The voters and the owners of the prefixes still hold the containers that they have just registered.
		err = r.sendBulk(ctx, r.planPlacement(), checkPlacement)
	}
	if err != nil {
		return writeCount, fmt.Errorf("distribute the containers: %w", err)
	}
	if writeCount > registeredCount {
		waitForNextEventTime(ctx)
	}
	model.idle = make([]idleContainers, len(r.config.Companies))
	classCount := getClass(int32(r.config.ContainerCount)) + 1
	for company := range model.idle {
		model.idle[company] = idleContainers{liveRanks: make([][]int32, classCount), lateRanks: make([][]int32, classCount)}
	}
	for rank := range model.containers {
		if container := &model.containers[rank]; container.holders[0] == NoCompany {
			container.version = 0
		} else {
			container.lastIndex = model.loadIndex
			model.addIdleLocked(int32(rank))
		}
	}
	return writeCount,
		r.sendToEachSender(ctx, Request{Kind: KindReadContainer, MinimumIndex: model.loadIndex, IsUnobserved: true})
}

func newContainerState(result *Result) containerState {
	container := containerState{version: result.Version}
	for index := range container.holders {
		container.holders[index] = NoCompany
	}
	if result.Status == StatusOK {
		container.holders[0] = int16(result.Holder)
	}
	return container
}

// flushOutboxes orders a write of each sender, committed or rejected, after the
// handoffs that an interrupted earlier run left pending.
func (r *Runner) flushOutboxes(ctx context.Context) error {
	return r.sendToEachSender(ctx, Request{Kind: KindRegister})
}

// sendToEachSender sends request for the most popular container from each sender.
func (r *Runner) sendToEachSender(ctx context.Context, request Request) error {
	var operations []*Operation
	for _, company := range r.senders {
		request.Company, request.Key = company, r.data.formatContainer(0)
		operations = append(operations, &Operation{Request: request})
	}
	return r.sendBulk(ctx, slices.Values(operations), func(operation *Operation) error {
		r.containers.loadIndex = max(r.containers.loadIndex, operation.result.Index)
		if operation.Kind == KindRegister && operation.result.Status == StatusOK {
			r.containers.isNewFleet = true
		}
		return nil
	})
}

// newContainerRead returns a read that reflects the shared chain through minimumIndex.
func (r *Runner) newContainerRead(rank int32, minimumIndex uint64) *Operation {
	return &Operation{rank: rank, Request: Request{
		Kind: KindReadContainer, Company: r.senders[int(rank)%len(r.senders)], Key: r.data.formatContainer(rank),
		MinimumIndex: minimumIndex, IsUnobserved: true,
	}}
}

func (r *Runner) readContainers(ctx context.Context) error {
	reads := func(yield func(*Operation) bool) {
		for rank := range int32(r.config.ContainerCount) {
			if r.containers.containers[rank].version == 0 && !yield(r.newContainerRead(rank, r.containers.loadIndex)) {
				return
			}
		}
	}
	usableCount := r.config.ContainerCount
	err := r.sendBulk(ctx, reads, func(read *Operation) error {
		r.containers.containers[read.rank] = newContainerState(&read.result)
		if read.result.Status == StatusOK && read.result.Holder == NoCompany {
			usableCount--
		}
		return nil
	})
	if err == nil && usableCount == 0 {
		err = errors.New("other companies hold all of them; choose another namespace")
	}
	return err
}

// planPlacement yields the writes after which each sender holds about its share. A container with a reserved prefix
// is registered by its owner, and handed off by the next call, so that the owner is a third party to most handoffs.
func (r *Runner) planPlacement() iter.Seq[*Operation] {
	containers, random := r.containers.containers, rand.New(rand.NewPCG(r.config.Seed, 0))
	// deficits counts the containers that each company lacks, and is negative for a surplus.
	deficits := make([]float64, len(r.handoffShares))
	for company, share := range r.handoffShares {
		deficits[company] = share * float64(len(containers))
	}
	var misplacedRanks []int32
	for rank := range containers {
		holder := containers[rank].holders[0]
		if containers[rank].version != 0 && holder == NoCompany {
			continue
		}
		isWithOwner := false
		if containers[rank].version == 1 {
			_, isWithOwner = r.findPrefixOwner(int32(rank))
		}
		if holder != NoCompany && !isWithOwner &&
			deficits[holder] > (1-maxHoldingFactor)*r.handoffShares[holder]*float64(len(containers)) {
			deficits[holder]--
		} else {
			misplacedRanks = append(misplacedRanks, int32(rank))
		}
	}
	for company := range deficits {
		deficits[company] = max(deficits[company], r.handoffShares[company]*1e-6)
	}
	return func(yield func(*Operation) bool) {
		for _, rank := range misplacedRanks {
			holder := int(containers[rank].holders[0])
			receiver := drawWeighted(random, deficits, holder)
			write := &Operation{rank: rank, Request: Request{
				Kind: KindHandoff, Company: holder, Key: r.data.formatContainer(rank), Receiver: receiver,
				Time: r.data.getEventTime(rank),
			}}
			if holder == NoCompany {
				if owner, isReserved := r.findPrefixOwner(rank); isReserved {
					write.Receiver = owner
				} else if r.voterShares[receiver] == 0 {
					write.Receiver = drawWeighted(random, r.voterShares, NoCompany) // A participant may register only a few.
				}
				write.Kind, write.Company = KindRegister, write.Receiver
			}
			if write.Company != NoCompany && !yield(write) {
				return
			}
		}
	}
}
