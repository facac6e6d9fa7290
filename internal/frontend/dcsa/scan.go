package dcsa

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxScanTime, or a further projection after maxProjectedBytes, end a page of the whole chain, even an empty one.
	maxScanTime       = time.Second
	maxProjectedBytes = 8 << 20
	readEntryCount    = 1000
	// maxReadBackDistance limits how far a projection starts before the entry that it needs.
	maxReadBackDistance = 4096
)

// scan fills one page from the shared chain.
type scan struct {
	*page
	ctx    context.Context
	source *custodyquery.Source
	// sharedSize is the size of the chain at the start. Every later read of a container includes these entries.
	sharedSize uint64
	// clock has the time corrections of those entries.
	clock custody.Clock
	// projections holds the history of each container that the scan has needed.
	projections    map[string]history
	projectedBytes int
}

// history is a projection whose records from firstIndex on are final. projection is nil if it would be too long.
type history struct {
	projection *custody.Projection
	firstIndex uint64
}

func (p *page) fill(ctx context.Context, source *custodyquery.Source) error {
	progress := source.Query.GetProgress()
	p.progress, p.isOwnContainer, p.requiredIndex = &progress, map[string]bool{}, p.required.Index
	defer func() { p.finishCursor(new(source.Query.GetProgress())) }()
	source.RequireGrants()
	s := &scan{p, ctx, source, progress.Applied.Size, custodyquery.GetViewClock(&progress), map[string]history{}, 0}
	if err := p.checkVersion(source); err != nil || p.filter.matchesNothing {
		return err
	}
	if p.filter.container != "" {
		// A history that is too long is found in the whole chain instead, which has no limit.
		if err := s.scanHistory(); !errors.Is(err, custody.ErrHistoryTooLong) {
			return err
		}
		s.projections[p.filter.container] = history{}
	}
	if p.filter.earliest > 0 && p.last.Index == 0 {
		if err := s.skipToEarliest(); err != nil {
			return err
		}
	}
	return s.scanChain()
}

// readProjection returns the history of the container from the entry at firstIndex on.
func (s *scan) readProjection(number string, firstIndex uint64) (*custody.Projection, error) {
	container, _, err := s.source.GetContainer(number)
	if err != nil || container.LastIndex < firstIndex {
		return &custody.Projection{}, err
	}
	defer func(previous contract.EntryFunc) { s.source.ReadEntry = previous }(s.source.ReadEntry)
	defer s.source.ReadAhead(s.ctx, &container)()
	return s.source.ReadProjection(&container, firstIndex)
}

// scanHistory follows one container's links, so its cost does not depend on the chain's size.
func (s *scan) scanHistory() error {
	projection, err := s.readProjection(s.filter.container, s.last.Index+1)
	if err != nil {
		return err
	}
	firstIndex := s.last.Index + 1
	for position := range projection.Records {
		if record := &projection.Records[position]; record.Index > s.last.Index {
			firstIndex = min(firstIndex, record.GetSubjectIndex())
		}
	}
	// A changed event also depends on its earlier corrections.
	if firstIndex <= s.last.Index {
		if projection, err = s.readProjection(s.filter.container, firstIndex); err != nil {
			return err
		}
	}
	for position := 0; position < len(projection.Records) && !s.hasMore; position++ {
		switch record := &projection.Records[position]; {
		case record.Index <= s.last.Index:
		case s.filter.containsTime(record.Time) && s.mayChangeEvents(&record.HistoryEntry):
			s.addEntry(projection, record.Index)
			fallthrough
		default:
			s.finishEntry(record.Index)
		}
	}
	return nil
}

// finishEntry moves the cursor past the entry at index, unless the page has ended within it.
func (s *scan) finishEntry(index uint64) {
	if !s.hasMore {
		s.moveCursor(index, 0)
	}
}

func (s *scan) scanChain() error {
	deadline := time.Now().Add(maxScanTime)
	var entries []ledger.Entry
	for !s.hasMore && s.last.Index+1 < s.sharedSize {
		index := s.last.Index + 1
		if len(entries) == 0 {
			var err error
			if entries, err = s.source.Query.ReadEntries(contract.Shared, index, readEntryCount); len(entries) == 0 {
				return err
			}
		}
		if entries[0].Time > s.filter.latest {
			end := s.findPeriodEnd(index)
			if end == s.sharedSize {
				return nil
			}
			s.moveCursor(end-1, 0)
			entries = nil
			continue
		}
		if err := s.examineEntry(index, &entries[0]); err != nil {
			return err
		}
		entries = entries[1:]
		s.finishEntry(index)
		s.hasMore = s.hasMore || time.Now().After(deadline)
	}
	return nil
}

func (s *scan) examineEntry(index uint64, stored *ledger.Entry) error {
	if stored.Transaction.Contract != custody.Name || !stored.Outcome.IsCommitted() ||
		!s.filter.containsTime(stored.Time) {
		return nil
	}
	entry, err := custody.DecodeEntry(index, stored)
	number := entry.Operation.Container
	if err != nil || (s.filter.container != "" && number != s.filter.container) {
		return err
	}
	if isNeeded, err := s.needsProjection(&entry); err != nil || !isNeeded {
		return err
	}
	subjectIndex := entry.GetSubjectIndex()
	known, isKnown := s.projections[number]
	if !isKnown || (known.projection != nil && known.firstIndex > subjectIndex) {
		if s.hasMore = s.projectedBytes > maxProjectedBytes; s.hasMore {
			return nil
		}
		// Twice the distance lets one projection serve a run of entries that concern ever older ones.
		known.firstIndex = subjectIndex - min(max(subjectIndex, 1)-1, index-subjectIndex, maxReadBackDistance)
		known.projection, err = s.readProjection(number, known.firstIndex)
		if errors.Is(err, custody.ErrHistoryTooLong) {
			known.projection, err = nil, nil
		}
		if s.projections[number] = known; known.projection != nil {
			s.projectedBytes += known.projection.ByteCount
		}
	}
	if known.projection == nil && err == nil {
		// The history as it stood at index may be short enough.
		known.projection, err = s.source.ReadChangeProjection(&entry, 0)
		if errors.Is(err, custody.ErrHistoryTooLong) {
			return s.retractWithdrawnMoves(&entry)
		}
	}
	if err == nil {
		s.addEntry(known.projection, index)
	}
	return err
}

// needsProjection reports whether entry can change the page. Most of the other companies' entries cannot.
func (s *scan) needsProjection(entry *custody.HistoryEntry) (bool, error) {
	if !s.mayChangeEvents(entry) {
		return false, nil
	}
	number := entry.Operation.Container
	if number == s.filter.container {
		return true, nil
	}
	if err := s.loadOwnership(number); err != nil {
		return false, err
	}
	if !entry.IsSelfContained() || entry.Access != custody.AccessConfidential || s.isOwnContainer[number] {
		return true, nil
	}
	err := s.source.Open(entry)
	return entry.Access != custody.AccessConfidential, err
}

// loadOwnership adds the container number to isOwnContainer.
func (s *scan) loadOwnership(number string) error {
	if _, isKnown := s.isOwnContainer[number]; isKnown {
		return nil
	}
	container, _, err := s.source.GetContainer(number)
	if err != nil {
		return err
	}
	company := s.source.Query.GetProgress().Company
	if operator := container.FindAssignedOperator(s.source.GetState()); operator != "" {
		s.isOwnContainer[number] = operator == company
		return nil
	}
	registrant, err := s.source.FindRegistrant(s.source.GetState(), &container)
	s.isOwnContainer[number] = registrant == company || custody.FindPrefixOwner(s.clock.Config, number) == company
	return err
}

// findPeriodEnd returns the end of the run of entries from index on in which commit times never decrease. They do so
// only where governance has corrected the shared time.
func (s *scan) findPeriodEnd(index uint64) uint64 {
	for _, correction := range s.clock.Config.TimeCorrections {
		if lastIndex := s.clock.GetLastCorrectedIndex(correction); lastIndex >= index {
			return min(lastIndex+1, s.sharedSize)
		}
	}
	return s.sharedSize
}

// skipToEarliest moves the cursor to just before the first entry that has reached the filter's earliest time.
func (s *scan) skipToEarliest() error {
	for start := uint64(1); start < s.sharedSize; start = s.last.Index + 1 {
		end := s.findPeriodEnd(start)
		firstIndex, err := s.source.Query.SearchChain(contract.Shared, start, end, func(index uint64) (bool, error) {
			entry, err := s.source.ReadEntry(index)
			if entry.Kind == ledger.KindConfiguration { // It has the time of its predecessor.
				entry, err = s.source.ReadEntry(index - 1)
			}
			return entry.Time >= s.filter.earliest, err
		})
		if err != nil {
			return err
		}
		if s.moveCursor(firstIndex-1, 0); firstIndex < end {
			break
		}
	}
	return nil
}
