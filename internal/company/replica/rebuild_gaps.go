package replica

import (
	"math"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// ledgerSizes is a point in the company's history: the sizes of the private chain and of the marked shared chain.
type ledgerSizes struct{ private, shared uint64 }

var maxLedgerSizes = ledgerSizes{math.MaxUint64, math.MaxUint64}

func (s ledgerSizes) raiseTo(other ledgerSizes) ledgerSizes {
	return ledgerSizes{max(s.private, other.private), max(s.shared, other.shared)}
}

func (s ledgerSizes) lowerTo(other ledgerSizes) ledgerSizes {
	return ledgerSizes{min(s.private, other.private), min(s.shared, other.shared)}
}

// includesRequest reports whether request had its outcome at s.
func (s ledgerSizes) includesRequest(request RequestState) bool {
	size := s.private
	if request.Scope == contract.Shared {
		size = s.shared
	}
	return request.Phase != PhaseQueued && request.FirstIndex+uint64(request.Count) <= size
}

// rowGap describes rows that a source may lack: those with keys from firstKey to lastKey that were written while the
// sizes were between start and end.
type rowGap struct {
	firstKey, lastKey string
	start, end        ledgerSizes
}

var unboundedGap = rowGap{lastKey: "\xff", end: maxLedgerSizes}

// intersectGaps returns the rows that both of two sources may lack.
func intersectGaps(first, second []rowGap) (common []rowGap) {
	for _, a := range first {
		for _, b := range second {
			gap := rowGap{max(a.firstKey, b.firstKey), min(a.lastKey, b.lastKey), a.start.raiseTo(b.start), a.end.lowerTo(b.end)}
			if gap.firstKey <= gap.lastKey && gap.start.private < gap.end.private && gap.start.shared <= gap.end.shared {
				common = append(common, gap)
			}
		}
	}
	return common
}

// gapCollector computes the gaps of one source. A run holds the writes of consecutive flushes, so the requests in the
// runs before and after it bound the time of the rows that it has lost.
type gapCollector struct {
	gaps []rowGap
	// earlierGapCount is the number of gaps in earlier runs, whose requests end at earlierEnd.
	earlierGapCount int
	earlierEnd      ledgerSizes
	// The requests of the current run end at runEnd. runStart is where they start, if hasRequests is set.
	runStart, runEnd ledgerSizes
	hasRequests      bool
}

func (c *gapCollector) addRequest(request RequestState) {
	if request.Phase != PhaseApplied {
		return
	}
	if !c.hasRequests {
		c.runStart, c.hasRequests = maxLedgerSizes, true
	}
	start, end := &c.runStart.private, &c.runEnd.private
	if request.Scope == contract.Shared {
		start, end = &c.runStart.shared, &c.runEnd.shared
	}
	*start, *end = min(*start, request.FirstIndex), max(*end, request.FirstIndex+uint64(request.Count))
}

// addBoundary takes a fragment that is no row.
func (c *gapCollector) addBoundary(fragment lsm.Fragment) {
	if fragment.Kind == lsm.FragmentGap {
		c.gaps = append(c.gaps, rowGap{string(fragment.Key), string(fragment.Value), c.earlierEnd, maxLedgerSizes})
		return
	}
	for index := 0; index < c.earlierGapCount && c.hasRequests; index++ {
		c.gaps[index].end = c.gaps[index].end.lowerTo(c.runStart)
	}
	c.earlierGapCount, c.earlierEnd = len(c.gaps), c.runEnd
	c.hasRequests = false
}
