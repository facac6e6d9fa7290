package catchup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// EntryRange is the entries [Start, End) of a chain.
type EntryRange struct{ Start, End uint64 }

// LocalRanges has, by storage.ChainID, the entries of which a node's disk may have a copy.
type LocalRanges [len(storage.ChainIDs)][]EntryRange

// GetFullRanges returns the LocalRanges of a node about whose disk nothing is known.
func GetFullRanges() LocalRanges { return LocalRanges{{{0, math.MaxUint64}}, {{0, math.MaxUint64}}} }

// Ledger is all that a node stores of the chains and their state.
type Ledger struct {
	Storage *storage.Storage
	// History has the shared entries that Storage has skipped. It is nil until their copy begins.
	History *chain.Chain
}

type namedChain struct {
	*chain.Chain
	id storage.ChainID
}

func (l Ledger) listChains() ([]namedChain, error) {
	chains := []namedChain{{l.Storage.Private, storage.PrivateChain}, {l.Storage.Shared, storage.SharedChain}}
	skippedSize, _ := l.Storage.Shared.GetSkipped()
	if skippedSize == 0 {
		return chains, nil
	}
	if l.History == nil || l.History.GetSize() < skippedSize {
		return nil, errors.New("the node still fetches the entries before its snapshot")
	}
	return append(chains, namedChain{l.History, storage.SharedChain}), nil
}

// ListLocalRanges returns GetFullRanges unless the ledger is complete, readable and the node's only one.
func (l Ledger) ListLocalRanges() (ranges LocalRanges) {
	chains, err := l.listChains()
	if err != nil || l.Storage.HasDiscarded() {
		return GetFullRanges()
	}
	for _, source := range chains {
		sealedCount := source.GetDurableSegmentCount()
		sizes, err := source.ListLocalSegments()
		if err != nil {
			return GetFullRanges()
		}
		active := EntryRange{End: math.MaxUint64}
		if source.Chain == l.History {
			active.End = source.GetSize()
		}
		if last, err := source.GetSegment(sealedCount - 1); err == nil {
			active.Start = last.End
		}
		list := &ranges[source.id]
		for _, number := range slices.Sorted(maps.Keys(sizes)) {
			segment, err := source.GetSegment(number)
			if err != nil {
				return GetFullRanges()
			}
			*list = appendRange(*list, EntryRange{segment.Start, segment.End})
		}
		*list = appendRange(*list, active)
	}
	return ranges
}

func appendRange(ranges []EntryRange, next EntryRange) []EntryRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == next.Start {
		ranges[last].End = next.End
		return ranges
	}
	return append(ranges, next)
}

// LedgerCheck proves that a ledger and the archive hold all that another node's disk may have.
type LedgerCheck struct {
	// CheckedCount and SegmentCount are the progress of Run.
	CheckedCount, SegmentCount atomic.Int64
}

type checkedSegment struct {
	source namedChain
	number uint64
}

// Run reads the state, each local segment, and each archived one that overlaps otherRanges. It returns nil only if all
// are intact. Damage also goes to the chain's OnDamage, so that a repair can take the other node's copy.
func (c *LedgerCheck) Run(ctx context.Context, checked Ledger, otherRanges LocalRanges) error {
	segments, err := checked.listSegments(otherRanges)
	if err != nil {
		return err
	}
	c.SegmentCount.Store(int64(len(segments)))
	output := background.Meter{Context: ctx, Budget: checked.Storage.GetBudget(), MinShare: transferShare}
	if err := checked.Storage.VerifyState(ctx, output); err != nil {
		return fmt.Errorf("check the state: %w", err)
	}
	var damaged []checkedSegment
	for _, segment := range segments {
		if err := segment.source.CheckStoredSegment(ctx, segment.number, output); errors.Is(err, storage.ErrDamaged) {
			damaged = append(damaged, segment)
		} else if err != nil {
			return err
		}
		c.CheckedCount.Add(1)
	}
	// During a long check, the repairs have usually finished.
	for _, segment := range damaged {
		if err := segment.source.CheckStoredSegment(ctx, segment.number, output); err != nil {
			return err
		}
	}
	return nil
}

// listSegments returns the segments that Run reads. The local ones are first, since they need no archive.
func (l Ledger) listSegments(otherRanges LocalRanges) ([]checkedSegment, error) {
	chains, err := l.listChains()
	if err != nil {
		return nil, err
	}
	var local, archived []checkedSegment
	for _, source := range chains {
		sealedCount := source.GetDurableSegmentCount()
		sizes, err := source.ListLocalSegments()
		if err != nil {
			return nil, err
		}
		for number := uint64(0); ; number++ {
			segment, err := source.GetSegment(number)
			isActive := errors.Is(err, chain.ErrOutOfRange)
			if err != nil && !isActive {
				return nil, err
			}
			overlaps := func(other EntryRange) bool { return other.Start < segment.End && segment.Start < other.End }
			if _, isLocal := sizes[number]; isLocal || number >= sealedCount {
				local = append(local, checkedSegment{source, number})
			} else if slices.ContainsFunc(otherRanges[source.id], overlaps) {
				archived = append(archived, checkedSegment{source, number})
			}
			if isActive {
				break
			}
		}
	}
	return append(local, archived...), nil
}
