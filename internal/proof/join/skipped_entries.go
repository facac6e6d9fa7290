package join

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// SkippedEntries reads the shared chain before a snapshot from other companies, for a company that skips it. One
// goroutine uses it at a time.
type SkippedEntries struct {
	session
	company string
	genesis *consortium.Config
	target  ledger.Checkpoint
	// cached is the last range that getEntry has fetched.
	cached chain.Range
}

// NewSkippedEntries returns a reader of the entries before target, which is the checkpoint of a verified snapshot.
func NewSkippedEntries(
	sources Sources, company string, genesis *consortium.Config, target ledger.Checkpoint,
) *SkippedEntries {
	return &SkippedEntries{session: session{sources: sources}, company: company, genesis: genesis, target: target}
}

// Close closes the reader's stream.
func (s *SkippedEntries) Close() { s.closeStream() }

// FetchRange returns the first entries of [start, end).
func (s *SkippedEntries) FetchRange(ctx context.Context, start, end uint64) (chain.Range, error) {
	return s.fetchRange(ctx, start, min(end, start+maxRangeEntryCount), s.target.Size, s.target.Root)
}

// getEntry returns the entry at index, and reads ahead up to end.
func (s *SkippedEntries) getEntry(ctx context.Context, index, end uint64) (ledger.Entry, error) {
	if index < s.cached.Start || index >= s.cached.Start+uint64(len(s.cached.Entries)) {
		fetched, err := s.FetchRange(ctx, index, end)
		if err != nil {
			return ledger.Entry{}, err
		}
		s.cached = fetched
	}
	return ledger.DecodeEntry(s.cached.Entries[index-s.cached.Start])
}

// BatchLocation describes one of the company's batches in the shared chain.
type BatchLocation struct {
	ledger.BatchHeader
	Epoch uint64
	// HeaderIndex is the index of its slot's header, and FirstIndex that of its first transaction.
	HeaderIndex, FirstIndex uint64
}

// scanHeaders returns the company's first batch with a matching number whose slot starts in [start, end).
func (s *SkippedEntries) scanHeaders(
	ctx context.Context, start, end uint64, isMatch func(number uint64) bool,
) (location BatchLocation, found bool, err error) {
	for index := start; index < end; {
		entry, err := s.getEntry(ctx, index, end)
		if err != nil {
			return location, false, err
		}
		location = BatchLocation{Epoch: entry.Epoch, HeaderIndex: index}
		index++
		for _, header := range entry.Batches {
			if header.Origin == s.company && isMatch(header.Number) {
				location.BatchHeader, location.FirstIndex = header, index
				return location, true, nil
			}
			index += uint64(header.TransactionCount)
		}
	}
	return location, false, nil
}

// FindBatch returns the company's batch with number, whose slot starts at start or later. It searches from both ends,
// because a batch is ordered when it is sent: just before the company went offline, or after it came back.
func (s *SkippedEntries) FindBatch(ctx context.Context, start, number uint64) (BatchLocation, error) {
	isMatch := func(candidate uint64) bool { return candidate == number }
	for end, isForward := s.target.Size, true; start < end; isForward = !isForward {
		count, scanStart := min(end-start, maxRangeEntryCount), start
		if isForward {
			start += count
		} else {
			end -= count
			scanStart = end
		}
		if location, found, err := s.scanHeaders(ctx, scanStart, scanStart+count, isMatch); found || err != nil {
			return location, err
		}
	}
	return BatchLocation{}, fmt.Errorf("the skipped entries lack batch %d of %s", number, s.company)
}

// BuildSettlementRecord returns the record for the batch at location. epochEnds holds the last certificate of each
// epoch before it.
func (s *SkippedEntries) BuildSettlementRecord(
	ctx context.Context, location BatchLocation, epochEnds []ledger.Certificate,
) ([]byte, error) {
	batch := ledger.Batch{BatchHeader: location.BatchHeader}
	own := sharedlane.OwnBatch{Number: batch.Number, FirstIndex: location.FirstIndex}
	for offset := range uint64(batch.TransactionCount) {
		entry, err := s.getEntry(ctx, own.FirstIndex+offset, own.FirstIndex+uint64(batch.TransactionCount))
		if err != nil {
			return nil, err
		}
		batch.Body = ledger.AppendTransaction(batch.Body, entry.Transaction)
		if !entry.Outcome.IsCommitted() {
			own.RejectedOffsets = append(own.RejectedOffsets, offset)
		}
	}
	own.ContentDigest = sharedlane.ComputeContentDigest(&batch)
	key, err := s.fetchSigningKey(ctx, epochEnds[:location.Epoch])
	return replica.EncodeSettlementRecord(own, key), err
}

// fetchSigningKey returns the company's key in the epoch after those of epochEnds, or nil if it does not vote in that.
func (s *SkippedEntries) fetchSigningKey(
	ctx context.Context, epochEnds []ledger.Certificate,
) (key ed25519.PublicKey, err error) {
	config := s.genesis
	if len(epochEnds) > 0 {
		defer func(cached chain.Range) { s.cached = cached }(s.cached)
		size := epochEnds[len(epochEnds)-1].Size
		entry, err := s.getEntry(ctx, size-1, size)
		if err == nil {
			config, err = consortium.ParseConfig(entry.Config)
		}
		if err != nil {
			return nil, err
		}
	}
	if member := config.GetMember(s.company); member != nil {
		key = member.SigningKey
	}
	return key, nil
}

// BuildSkipRecord returns the record that moves the company from its last woven slot to position, which is that of
// offer. It fails if the snapshot's chain does not continue the company's.
func (s *SkippedEntries) BuildSkipRecord(
	ctx context.Context, woven ledger.Checkpoint, offer *Offer, position sharedlane.Position,
) ([]byte, error) {
	if woven.Size >= s.target.Size {
		return nil, fmt.Errorf("the company has %d shared entries, and the snapshot only %d", woven.Size, s.target.Size)
	}
	edge, err := s.FetchRange(ctx, woven.Size, woven.Size)
	if err != nil {
		return nil, err
	}
	if edge.ComputeStartRoot() != woven.Root {
		return nil, fmt.Errorf("%w at size %d", replica.ErrDiverged, woven.Size)
	}
	record := replica.SkipRecord{
		WovenSlot: woven.Slot, WovenSize: woven.Size, Claim: offer.Claim, Position: position,
		EpochCertificates: offer.listEpochCertificates(position.Config.Epoch),
	}
	record.UnknownBatches, err = s.findBatchOfNewKey(ctx, woven, record.EpochCertificates)
	return record.Encode(), err
}

// findBatchOfNewKey returns the first batch that the company's latest key has signed, if it got that key after woven.
// The company's log has not reached that key, so such a batch shows that its disks were rolled back.
func (s *SkippedEntries) findBatchOfNewKey(
	ctx context.Context, woven ledger.Checkpoint, epochEnds []ledger.Certificate,
) ([]replica.UnknownBatch, error) {
	latestKey, err := s.fetchSigningKey(ctx, epochEnds)
	for epoch := uint64(len(epochEnds)); err == nil && latestKey != nil && epoch > woven.Epoch; epoch-- {
		var previousKey ed25519.PublicKey
		if previousKey, err = s.fetchSigningKey(ctx, epochEnds[:epoch-1]); err != nil || latestKey.Equal(previousKey) {
			continue
		}
		location, found, err := s.scanHeaders(ctx, epochEnds[epoch-1].Size, s.target.Size, func(uint64) bool { return true })
		if !found {
			return nil, err
		}
		return []replica.UnknownBatch{{Number: location.Number, SigningKey: latestKey}}, nil
	}
	return nil, err
}
