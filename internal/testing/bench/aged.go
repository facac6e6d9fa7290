package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
)

const (
	// Of the aged mix's puts, these fractions create a key and touch a preloaded one. The others update a recent key.
	newKeyFraction = 0.5
	oldKeyFraction = 0.01
	// uniformContainerFraction of its handoffs and reads ignore popularity.
	uniformContainerFraction = 0.5

	preloadedValue = `{"v":0}`
)

// agedKeys numbers one company's keys in the aged mix. Only that company's generator uses it.
type agedKeys struct {
	// Serials below preloadedCount exist before the first run.
	preloadedCount uint64
	// nextSerial has random high bits, so that it names a key that no earlier process has written.
	nextSerial uint64
	// nextRank is the entry of the record model that the next new key replaces.
	nextRank int32
}

// startAgedPut chooses the key of put and counts it as in flight.
func (g *generator) startAgedPut(put *Operation) {
	keys, records := &g.agedKeys[g.company], g.records[g.company]
	trackedCount := int32(len(records.records))
	choice := g.random.Float64()
	switch {
	case choice < newKeyFraction:
		put.rank, put.serial = keys.nextRank, keys.nextSerial
		keys.nextSerial++
		keys.nextRank = (keys.nextRank + 1) % trackedCount
		records.startCreation(put)
	case choice < newKeyFraction+oldKeyFraction:
		// The model starts with the last trackedCount preloaded keys, so these writes compete with none of its own.
		put.rank, put.serial = untrackedRank, g.random.Uint64N(keys.preloadedCount-uint64(trackedCount))
		read := g.newOperation(KindReadRecord, seriesRead, put.intendedTime)
		read.Key = g.data.formatKey(put.serial)
		g.send(read)
	default:
		put.rank = g.keyRanks.drawRank(g.random) % trackedCount
		records.startPut(put, g.owedConditionCount > 0)
	}
}

// preloadRecords writes each sender's share of Config.RecordCount records, less those that an earlier process has
// noted as written, and then fills the window of request ids.
func (r *Runner) preloadRecords(ctx context.Context) (writeCount int, err error) {
	existingCounts := make([]uint64, len(r.shares))
	err = r.sendCountRequests(ctx, KindReadRecord, func(read *Operation) (err error) {
		if read.result.Status == StatusOK {
			existingCounts[read.Company], err = strconv.ParseUint(string(read.result.Value), 10, 64)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	for _, company := range r.senders {
		recordCount := max(existingCounts[company], uint64(r.shares[company]*float64(r.config.RecordCount)), 2)
		r.agedKeys[company].preloadedCount = recordCount
		r.records[company].trackLatest(recordCount)
	}
	checkCommitted := func(put *Operation) error {
		writeCount++
		if put.result.Status != StatusOK {
			return fmt.Errorf("put of %s was rejected: %s", put.Key, put.result.Reason)
		}
		return nil
	}
	puts := func(yield func(*Operation) bool) { r.yieldPreloadedPuts(existingCounts, yield) }
	if err := r.sendBulk(ctx, puts, checkCommitted); err != nil {
		return writeCount, err
	}
	err = r.sendCountRequests(ctx, KindPut, checkCommitted)
	return writeCount, err
}

// yieldPreloadedPuts interleaves the senders in proportion to their shares.
func (r *Runner) yieldPreloadedPuts(nextSerials []uint64, yield func(*Operation) bool) {
	const roundPutCount = 1000
	value := []byte(preloadedValue)
	for isComplete := false; !isComplete; {
		isComplete = true
		for _, company := range r.senders {
			recordCount, share := r.agedKeys[company].preloadedCount, r.shares[company]
			endSerial := min(recordCount, nextSerials[company]+uint64(math.Ceil(share*roundPutCount)))
			for serial := nextSerials[company]; serial < endSerial; serial++ {
				put := &Operation{Request: Request{Kind: KindPut, Company: company, Key: r.data.formatKey(serial), Value: value}}
				if float64(recordCount-serial) <= share*float64(r.config.RequestIDCount) {
					put.ID = r.config.NewRequestID()
				}
				if !yield(put) {
					return
				}
			}
			nextSerials[company] = endSerial
			isComplete = isComplete && endSerial == recordCount
		}
	}
}

// sendCountRequests reads or writes the record in which each sender notes its number of preloaded records.
func (r *Runner) sendCountRequests(ctx context.Context, kind Kind, check func(*Operation) error) error {
	var operations []*Operation
	for _, company := range r.senders {
		value := strconv.AppendUint(nil, r.agedKeys[company].preloadedCount, 10)
		request := Request{Kind: kind, Company: company, Key: r.data.keyPrefix + "count", Value: value}
		operations = append(operations, &Operation{Request: request})
	}
	return r.sendBulk(ctx, slices.Values(operations), check)
}
