package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// Few keys and containers make concurrent operations meet.
	keyCount       = 4
	containerCount = 8
	// meanThinkTime is the mean time between one worker's operations.
	meanThinkTime = 20 * time.Millisecond
	// duplicateProbability is the chance that a write goes to two nodes at once.
	duplicateProbability = 0.1
	// lookupProbability is the chance that a finished request is looked up on another node.
	lookupProbability = 0.1

	healthyPollInterval = 100 * time.Millisecond
	failedPollInterval  = 5 * time.Millisecond
)

// worker is a sequential client of one company.
type worker struct {
	*recorder
	company string
	random  *rand.Rand
	// versionByKey holds the versions that it has last seen.
	versionByKey map[string]uint64
}

func (r *recorder) newWorker(company string, number uint64) *worker {
	return &worker{
		recorder: r, company: company, random: rand.New(rand.NewPCG(r.options.Seed, number)),
		versionByKey: map[string]uint64{},
	}
}

// runUntil calls step until stop is closed or ctx ends. A step in progress finishes under ctx.
func (w *worker) runUntil(ctx context.Context, stop <-chan struct{}, step func(*worker, context.Context)) {
	for {
		select {
		case <-stop:
			return
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(w.random.ExpFloat64() * float64(meanThinkTime))):
			step(w, ctx)
		}
	}
}

func drawItem[Item any](random *rand.Rand, items []Item) Item { return items[random.IntN(len(items))] }

func (w *worker) drawEndpoint() *endpoint {
	return drawItem(w.random, w.nodeSets[w.company].listEndpoints())
}

func (w *worker) stepPrivate(ctx context.Context) {
	key := w.formatKey(w.company, w.random.IntN(keyCount))
	var answer Operation
	switch choice := w.random.Float64(); {
	case choice < 0.3:
		answer = w.write(ctx, Operation{Kind: KindPut, Key: key})
	case choice < 0.5:
		answer = w.write(ctx, Operation{Kind: KindPut, Key: key, ExpectedVersion: new(w.versionByKey[key])})
	case choice > 0.8 && w.hasRuleVersion2:
		key = w.formatPrivatePrefix(w.company) + "counter"
		w.write(ctx, Operation{Kind: KindIncrement, Key: key, By: drawItem(w.random, []int64{-2, -1, 1, 2})})
		answer = w.perform(ctx, w.drawEndpoint(), Operation{Kind: KindGetRecord, Key: key, IsLinearizable: true})
	case choice < 0.55:
		key = w.formatKey(drawItem(w.random, w.companies), w.random.IntN(keyCount))
		fallthrough
	default:
		answer = w.perform(ctx, w.drawEndpoint(),
			Operation{Kind: KindGetRecord, Key: key, IsLinearizable: w.random.IntN(2) == 0})
	}
	if answer.Status == StatusOK {
		w.versionByKey[key] = answer.Version
	}
	if answer.NodePosition != "" && w.random.IntN(10) == 0 {
		for range 2 {
			w.perform(ctx, w.drawEndpoint(), Operation{Kind: KindGetEntry, Key: answer.NodePosition})
		}
	}
}

// stepShared reads a container and hands it off. Some handoffs and most accepts
// come from a company that has no right to send them.
func (w *worker) stepShared(ctx context.Context) {
	container := w.formatContainer(w.random.IntN(containerCount))
	read := w.perform(ctx, w.drawEndpoint(),
		Operation{Kind: KindGetContainer, Key: container, IsLinearizable: w.random.IntN(2) == 0})
	write := Operation{Kind: KindHandoff, Key: container, Receiver: drawItem(w.random, w.companies)}
	switch {
	case read.Status == StatusNotFound:
		write.Kind, write.Receiver = KindRegister, ""
	case w.hasRuleVersion2 && w.random.IntN(8) == 0:
		write.Kind = w.drawVersion2Kind(container, read.Holder)
		if write.Kind != KindAccept {
			write.Receiver = ""
		}
	case read.Holder == w.company:
	case w.random.IntN(5) > 0:
		return
	case w.random.IntN(2) == 0:
		write.Kind, write.Receiver = KindAccept, ""
	}
	if w.hasRuleVersion2 {
		write.EventType, write.readers = drawItem(w.random, []string{"", "DISC", "DISC", "LOAD"}), w.members
	}
	answer := w.write(ctx, write)
	if (write.Kind == KindRelease && answer.Status == StatusOK) ||
		(write.Kind == KindHold && answer.Status != StatusOK) {
		w.openHolds.Delete([2]string{w.company, container})
	}
	if answer.Status.isFinal() {
		w.readFromAllCompanies(ctx, answer.Position)
	}
}

// drawVersion2Kind returns an operation whose rules belong to rule version 2, for a container of holder.
func (w *worker) drawVersion2Kind(container, holder string) Kind {
	switch {
	case holder == w.company:
		return drawItem(w.random, []Kind{KindMovement, KindAccept})
	case slices.Contains(w.customs, w.company):
		if _, isHeld := w.openHolds.LoadOrStore([2]string{w.company, container}, true); isHeld {
			return KindRelease
		}
		return KindHold
	}
	return drawItem(w.random, []Kind{KindReceive, KindReceive, KindMovement, KindHold})
}

// readFromAllCompanies asks each company, without waiting for it to catch up,
// whether it has committed the entry at position.
func (w *worker) readFromAllCompanies(ctx context.Context, position string) {
	var reads sync.WaitGroup
	for _, company := range w.companies {
		node := drawItem(w.random, w.nodeSets[company].listEndpoints())
		reads.Go(func() { w.perform(ctx, node, Operation{Kind: KindGetEntry, Key: position, IsLinearizable: true}) })
	}
	reads.Wait()
}

// write sends a new request until its outcome is final. It gives up only if
// every attempt was refused, or if ctx ends.
func (w *worker) write(ctx context.Context, write Operation) Operation {
	write.RequestID, write.Token = client.NewRequestID(), w.formatToken(w.company, write.Kind.isSharedWrite())
	for mayBeWritten := false; ; {
		nodes := []*endpoint{w.drawEndpoint()}
		if w.random.Float64() < duplicateProbability {
			nodes = append(nodes, w.drawEndpoint())
		}
		answers := make([]Operation, len(nodes))
		var attempts sync.WaitGroup
		for index, node := range nodes {
			attempts.Go(func() { answers[index] = w.perform(ctx, node, write) })
		}
		attempts.Wait()
		for _, answer := range answers {
			mayBeWritten = mayBeWritten || answer.Status != StatusRefused
			if answer.Status.isFinal() {
				if w.random.Float64() < lookupProbability {
					w.perform(ctx, w.drawEndpoint(), Operation{Kind: KindGetRequest, RequestID: write.RequestID})
				}
				return answer
			}
		}
		if !mayBeWritten || !timing.Sleep(ctx, meanThinkTime) {
			return answers[0]
		}
	}
}

// pollNodes runs pollNode for each node that is in the profile or joins it, until ctx ends.
func (r *recorder) pollNodes(ctx context.Context, nodes *nodeSet) {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	for added := nodes.listEndpoints(); ; {
		for _, node := range added {
			pollers.Go(func() { r.pollNode(ctx, node) })
		}
		if !timing.Sleep(ctx, healthyPollInterval) {
			return
		}
		// A failure leaves the endpoints unchanged. If it lasts, writeLedgers reports it.
		added, _ = nodes.refreshEndpoints()
	}
}

// pollNode reads from node until ctx ends or its connection is closed. While the
// node fails it retries quickly, without recording the failures, so that the history
// holds the very first answer after a restart: a random client would miss a short stale period.
func (r *recorder) pollNode(ctx context.Context, node *endpoint) {
	for interval := time.Duration(0); timing.Sleep(ctx, interval) && node.connection.GetState() != connectivity.Shutdown; {
		read := r.callNode(ctx, node, Operation{Kind: KindGetRecord, Key: r.formatKey(node.company, 0)})
		if interval = failedPollInterval; read.NodePosition != "" {
			interval = healthyPollInterval
			r.output.writeLine(line{Operation: &read})
		}
	}
}

// formatPrivatePrefix returns the text that starts each of company's keys and values.
func (r *recorder) formatPrivatePrefix(company string) string { return r.privateMarker + company + "/" }

func (r *recorder) formatKey(company string, index int) string {
	return fmt.Sprintf("%skey%d", r.formatPrivatePrefix(company), index)
}

func (r *recorder) formatContainer(index int) string { return fmt.Sprintf("%dH%s", index, r.runID) }

func (r *recorder) formatToken(company string, isShared bool) string {
	if isShared {
		return fmt.Sprintf("%s%d", r.sharedMarker, r.tokenCount.Add(1))
	}
	return fmt.Sprintf("%s%d", r.formatPrivatePrefix(company), r.tokenCount.Add(1))
}
