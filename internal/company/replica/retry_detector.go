package replica

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// RetryDetector finds the unapplied log entries that may hold a retry of a request whose id the replica has lost. A
// request is no such retry if its id is known or is dated after every stored one, or if the chains have one of its
// transactions only under known ids, or not at all. The replica must not be used during its calls.
type RetryDetector struct {
	replica    *Replica
	seed       maphash.Seed
	candidates []retryCandidate
	// isInChain has a key for each fingerprint of candidates.
	isInChain map[uint64]bool
	// copyIndex, unless 0, is that of the first added entry that copies stored ids to the requestJournal.
	copyIndex uint64
}

type retryCandidate struct {
	logIndex uint64
	// chainEntryCount bounds the private entries that the records of its log entry append.
	chainEntryCount uint64
	scope           contract.Scope
	fingerprints    []uint64
}

// NewRetryDetector returns a RetryDetector for the entries that follow the applied ones.
func (r *Replica) NewRetryDetector() *RetryDetector {
	return &RetryDetector{replica: r, seed: maphash.MakeSeed(), isInChain: map[uint64]bool{}}
}

// AddEntry takes the arguments of a later Replica.Apply.
func (d *RetryDetector) AddEntry(index uint64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var entry logEntry
	if err := entry.decodeAndParse(data); err != nil {
		return err
	}
	if d.replica.requests.journal.isCopyDue(entry.stamp) {
		d.copyIndex = cmp.Or(d.copyIndex, index)
	}
	var chainEntryCount uint64
	for position := range entry.parsed {
		parsed := &entry.parsed[position]
		if parsed.kind == recordActivation && !d.replica.requests.journal.isStarted() &&
			readRules(codec.NewReader(parsed.data)).Version >= ruleVersion6 {
			d.copyIndex = cmp.Or(d.copyIndex, index)
		}
		if parsed.kind == recordDeferred {
			deferred, err := decodeDeferredRequest(parsed.data)
			if err != nil {
				return err
			}
			parsed.request = deferred.Request
		}
		chainEntryCount += uint64(max(1, parsed.request.Count))
	}
	for _, parsed := range entry.parsed {
		if parsed.request.Count > 0 && d.mayBeLostID(parsed.request.Key) {
			d.candidates = append(d.candidates,
				retryCandidate{index, chainEntryCount, parsed.request.Scope, d.addFingerprints(&parsed.request)})
		}
	}
	return d.replica.writer.Err()
}

// CopiesIDs reports whether the added entry at index is the first to copy stored ids to the private chain. Without some
// of them, the later private entries would get other indexes.
func (d *RetryDetector) CopiesIDs(index uint64) bool { return index == d.copyIndex }

func (d *RetryDetector) mayBeLostID(key RequestKey) bool {
	requests := &d.replica.requests
	if _, isKnown := requests.find(key); isKnown {
		return false
	}
	idTime := key.GetTime()
	return requests.hasVersion1Rows() || idTime <= requests.clock.lastEarlyTime || slices.ContainsFunc(
		requests.clock.datedBuckets, func(bucket datedBucket) bool { return idTime <= bucket.lastTime })
}

func (d *RetryDetector) addFingerprints(request *Request) (fingerprints []uint64) {
	for reader := codec.NewReader(request.Body); reader.Len() > 0; {
		name, payload := ledger.ReadTransaction(reader)
		fingerprint := d.computeFingerprint(ledger.Transaction{Contract: string(name), Payload: payload})
		fingerprints, d.isInChain[fingerprint] = append(fingerprints, fingerprint), false
		if request.Scope == contract.Shared {
			break // The others can be linked writes that never ran.
		}
	}
	return fingerprints
}

func (d *RetryDetector) computeFingerprint(transaction ledger.Transaction) uint64 {
	return maphash.Bytes(d.seed, encodeRepeatedFields(transaction))
}

// encodeRepeatedFields omits the fields that a node can prepare differently for each attempt.
func encodeRepeatedFields(transaction ledger.Transaction) []byte {
	switch payload := transaction.Payload; {
	case transaction.Contract == custody.Name:
		if operation, err := custody.DecodeOperation(payload); err == nil {
			transaction.Payload = append([]byte{byte(operation.Kind)}, operation.Container...)
		}
	case transaction.Contract == records.Name && records.HasIncrement(payload):
		if operation, err := records.DecodeOperation(payload); err == nil {
			for index := range operation.Increments {
				increment := &operation.Increments[index]
				increment.BaseVersion, increment.BaseValue, increment.BaseEncoding = 0, nil, records.EncodingAutomatic
			}
			transaction.Payload, _ = operation.Encode() // After an error it matches more transactions.
		}
	}
	return ledger.AppendTransaction(nil, transaction)
}

// FindPossibleRetries maps the index of each added entry that may hold a retry to the most private entries that its
// records append. A chain that it cannot read whole rules out no request.
func (d *RetryDetector) FindPossibleRetries(ctx context.Context) (map[uint64]uint64, error) {
	r := d.replica
	possibleRetries := map[uint64]uint64{}
	known := newRequestIndexes(ledgerSizes{}, maxLedgerSizes)
	if len(d.candidates) > 0 {
		if err := known.addStoredRequests(r.writer.State); err != nil {
			return nil, err
		}
	}
	for scope, source := range map[contract.Scope]*chain.Chain{
		contract.Private: r.storage.Private, contract.Shared: r.storage.Shared,
	} {
		if !slices.ContainsFunc(d.candidates, func(candidate retryCandidate) bool { return candidate.scope == scope }) {
			continue
		}
		isComplete := d.scanChain(ctx, source, known.getSet(scope)) == nil &&
			(scope == contract.Private || source.GetSize() >= r.marked.Checkpoint.Size)
		for _, candidate := range d.candidates {
			isNew := isComplete &&
				slices.ContainsFunc(candidate.fingerprints, func(fingerprint uint64) bool { return !d.isInChain[fingerprint] })
			if candidate.scope == scope && !isNew {
				possibleRetries[candidate.logIndex] = candidate.chainEntryCount
			}
		}
	}
	return possibleRetries, ctx.Err()
}

func (d *RetryDetector) scanChain(ctx context.Context, source *chain.Chain, skipped indexSet) error {
	start := source.GetFirstStoredIndex()
	return source.Read(ctx, start, source.GetSize(), func(index uint64, data []byte) error {
		if skipped.contains(index) {
			return nil
		}
		entry, err := ledger.DecodeEntry(data)
		if err != nil || entry.Kind == ledger.KindShared && entry.Origin != d.replica.options.Company {
			return err
		}
		fingerprint := d.computeFingerprint(entry.Transaction)
		if _, isSought := d.isInChain[fingerprint]; isSought {
			d.isInChain[fingerprint] = true
		}
		return nil
	})
}
