package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minSleep bounds a generator's wakeups a second. The delay that it causes counts as latency.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds the time until a generator notices a cancellation.
	maxSleep = 100 * time.Millisecond
	// lagSampleInterval is the number of overdue arrivals for each further sample of the lag.
	// Without those, a generator that never catches up would record almost none.
	lagSampleInterval = 256
	// maxOwedConditionCount bounds the conditional puts that wait for a record with a known version.
	maxOwedConditionCount = 1000
	sealCount             = 10_000_000
)

// pair is a write with its retry or its rival. The model takes both results together.
type pair struct {
	first, second *Operation
	isRace        bool
	// isSequential delays second until first has finished.
	isSequential  bool
	finishedCount atomic.Int32
}

// generator sends one company's traffic for one run.
type generator struct {
	*Runner
	company    int
	random     *rand.Rand
	startTime  time.Time
	statistics *companyStatistics
	inFlight   sync.WaitGroup
	// onFinish is finishOperation, bound once.
	onFinish           func(*Operation)
	owedConditionCount int
	// source is the state of random. As an allocation of its own, it would share a cache line with
	// those of other generators.
	source rand.PCG
	// putValue and staleValue are reused for each put, so that they stay in the processor's cache.
	putValue, staleValue []byte
}

func (r *Runner) newGenerator(company int, duration time.Duration) *generator {
	g := &generator{
		Runner: r, company: company, statistics: newCompanyStatistics(r.config.Companies[company], &r.config, duration),
	}
	g.source.Seed(r.config.Seed, r.runCount*maxCompanyCount+uint64(company))
	g.random, g.onFinish = rand.New(&g.source), g.finishOperation
	return g
}

// generate sends Poisson arrivals of writeRate writes a second, and their
// reads, until endTime. It never waits for an answer.
func (g *generator) generate(ctx context.Context, writeRate float64, endTime time.Duration) {
	config := &g.config
	// These are multiples of writeRate. writeFraction is 1 unless computeHandoffShares has limited a share.
	handoffFraction := config.HandoffFraction * (g.handoffShares[g.company] / g.shares[g.company])
	writeFraction := 1 + (handoffFraction - config.HandoffFraction)
	arrivalFraction := writeFraction + handoffFraction*config.ReadsPerHandoff
	meanGap := float64(time.Second) / (writeRate * arrivalFraction)
	burstTime := config.Warmup + config.BurstInterval/2
	arrivalTime := g.random.ExpFloat64() * meanGap
	for ctx.Err() == nil {
		now := time.Since(g.startTime)
		if lag := now - time.Duration(arrivalTime); lag >= 0 {
			g.statistics.recordSendLag(lag)
		}
		for arrivalCount := 0; arrivalTime < float64(min(now, endTime)); arrivalTime += g.random.ExpFloat64() * meanGap {
			if arrivalCount++; arrivalCount%lagSampleInterval == 0 {
				g.statistics.recordSendLag(time.Since(g.startTime) - time.Duration(arrivalTime))
			}
			switch choice, intendedTime := g.random.Float64()*arrivalFraction, time.Duration(arrivalTime); {
			case choice < handoffFraction:
				g.sendHandoff(seriesShared, intendedTime)
			case choice < writeFraction:
				g.sendPut(intendedTime)
			default:
				g.sendRead(intendedTime)
			}
		}
		for ; burstTime < min(now, endTime); burstTime += config.BurstInterval {
			g.sendBurst(burstTime)
		}
		if now >= endTime {
			return
		}
		nextTime := min(time.Duration(min(arrivalTime, float64(endTime))), burstTime)
		time.Sleep(min(max(nextTime, now+minSleep)-time.Since(g.startTime), maxSleep))
	}
}

func (g *generator) newOperation(kind Kind, series series, intendedTime time.Duration) *Operation {
	return &Operation{
		Request: Request{Kind: kind, Company: g.company}, onFinish: g.onFinish, series: series, intendedTime: intendedTime,
	}
}

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) sendPut(intendedTime time.Duration) {
	put := g.newOperation(KindPut, seriesPrivate, intendedTime)
	g.putValue = g.data.generateValue(g.putValue[:0], g.random)
	if g.drawBool(g.config.ConditionalFraction) {
		g.owedConditionCount = min(g.owedConditionCount+1, maxOwedConditionCount)
	}
	if g.config.isAged() {
		g.startAgedPut(put)
	} else {
		put.rank = g.keyRanks.drawRank(g.random)
		g.records[g.company].startPut(put, g.owedConditionCount > 0)
	}
	put.Key, put.Value = g.data.formatKey(put.serial), g.putValue
	if put.ExpectedVersion != 0 {
		g.owedConditionCount--
	}
	if put.minimumVersion > 1 && g.drawBool(g.config.StaleFraction) {
		stale := g.newOperation(KindPut, seriesNone, intendedTime)
		g.staleValue = g.data.generateValue(g.staleValue[:0], g.random)
		stale.Key, stale.Value, stale.ExpectedVersion, stale.isStale = put.Key, g.staleValue, put.minimumVersion-1, true
		g.send(stale)
	}
	g.sendWithRetry(put)
}

func (g *generator) drawContainerRank() int32 {
	if g.config.isAged() && g.drawBool(uniformContainerFraction) {
		return g.random.Int32N(int32(g.config.ContainerCount))
	}
	return g.containerRanks.drawRank(g.random)
}

func (g *generator) sendHandoff(series series, intendedTime time.Duration) {
	handoff := g.newOperation(KindHandoff, series, intendedTime)
	handoff.rank, handoff.Seal = g.drawContainerRank(), g.random.Uint32N(sealCount)
	handoff.Company = g.containers.reserveSender(g.company)
	if handoff.Company == NoCompany {
		handoff.result = Result{
			Status: StatusRefused, Reason: "every container has a handoff in flight; raise the container count",
		}
		g.statistics.recordAnswer(handoff, time.Since(g.startTime), false)
		return
	}
	handoff.Receiver = drawWeighted(g.random, g.receiverWeights, handoff.Company)
	rivalReceiver := NoCompany
	if g.drawBool(g.config.RaceFraction) {
		rivalReceiver = drawWeighted(g.random, g.receiverWeights, handoff.Company)
	}
	isLate := g.config.IsEveryHandoffLate || g.config.isAged() && g.drawBool(1.0/lateInterval)
	g.containers.startHandoff(handoff, rivalReceiver, isLate, g.random)
	handoff.Key = g.data.formatContainer(handoff.rank)
	if g.drawBool(g.config.ConditionalFraction) {
		handoff.ExpectedVersion = handoff.minimumVersion
	}
	if rivalReceiver == NoCompany {
		g.sendWithRetry(handoff)
		return
	}
	rival := *handoff
	rival.Receiver, rival.Seal, rival.ID = rivalReceiver, g.random.Uint32N(sealCount), g.config.NewRequestID()
	g.sendPair(&pair{first: handoff, second: &rival, isRace: true})
}

// sendBurst sends a burst if it is this company's turn. All generators draw the same company.
func (g *generator) sendBurst(intendedTime time.Duration) {
	if drawWeighted(rand.New(rand.NewPCG(g.config.Seed, uint64(intendedTime))), g.shares, NoCompany) == g.company {
		for range g.config.BurstSize {
			g.sendHandoff(seriesBurst, intendedTime)
		}
	}
}

func (g *generator) sendRead(intendedTime time.Duration) {
	read := g.newOperation(KindReadContainer, seriesRead, intendedTime)
	read.rank = g.drawContainerRank()
	read.Key = g.data.formatContainer(read.rank)
	g.containers.startRead(read)
	g.send(read)
}

func (g *generator) sendWithRetry(write *Operation) {
	if !g.drawBool(g.config.RetryFraction) {
		g.send(write)
		return
	}
	write.ID, write.Value = g.config.NewRequestID(), slices.Clone(write.Value)
	retry := *write
	g.sendPair(&pair{first: write, second: &retry, isSequential: g.drawBool(0.5)})
}

func (g *generator) sendPair(writes *pair) {
	writes.first.pair, writes.second.pair, writes.second.series = writes, writes, seriesNone
	g.send(writes.first)
	if !writes.isSequential {
		g.send(writes.second)
	}
}

func (g *generator) send(operation *Operation) {
	if operation.Kind != KindReadContainer {
		operation.requestHash = hashRequest(&operation.Request)
	}
	g.inFlight.Add(1)
	g.target.Send(operation)
}

func (g *generator) finishOperation(operation *Operation) {
	defer g.inFlight.Done()
	writes := operation.pair
	if operation.series != seriesNone {
		// A race commits one handoff, whichever of the two wins.
		isCommitted := operation.result.Status == StatusOK ||
			writes != nil && writes.isRace && operation.result.Status == StatusRejected
		g.statisticsByCompany[operation.Company].recordAnswer(operation, time.Since(g.startTime), isCommitted)
	}
	switch {
	case writes == nil:
		g.checkAnswer(operation)
	case writes.finishedCount.Add(1) == 1:
		if writes.isSequential {
			g.send(writes.second)
		}
	case writes.isRace:
		g.sharedLog.addWrite(writes.first)
		g.sharedLog.addWrite(writes.second)
		g.containers.finishHandoffs(writes.first, writes.second)
	default:
		g.checkAnswer(g.mergeRetry(writes.first, writes.second))
	}
}

// mergeRetry returns the attempt whose result says most about the write.
func (g *generator) mergeRetry(write, retry *Operation) *Operation {
	first, second := &write.result, &retry.result
	if first.Status.isFinal() && second.Status.isFinal() &&
		(first.Status != second.Status || first.Index != second.Index || first.Version != second.Version) {
		g.violations.addViolation("%s: request %s gave index %d and version %d, but its retry gave index %d and version %d",
			g.config.Companies[write.Company], write.ID, first.Index, first.Version, second.Index, second.Version)
	}
	if first.Status.isFinal() || second.Status == StatusRefused {
		return write
	}
	return retry
}

func (g *generator) checkAnswer(operation *Operation) {
	switch operation.Kind {
	case KindPut:
		g.privateLogs[g.company].addWrite(operation)
		g.records[g.company].finishPut(operation)
	case KindHandoff:
		g.sharedLog.addWrite(operation)
		g.containers.finishHandoffs(operation)
	case KindReadRecord:
		if operation.result.Status == StatusRejected {
			g.violations.addViolation("%s: the preloaded record %s was not found", g.config.Companies[g.company], operation.Key)
		}
	default:
		g.containers.finishRead(operation)
	}
}
